// The sheet that an owner prints for a recipient. It names no person, record or deadline.

import { createButton, createChoice, showDialog } from "./controls.js";
import {
  createActions,
  createDefinitions,
  createElement,
  createKeyText,
  createParagraph,
} from "./dom.js";
import { profile } from "./store.js";

const STEPS_BY_HEADING = {
  "Now, once": [
    "Install Tiwa, and get the file network.toml, from the sender or their organization.",
    "Open Tiwa from your applications menu. Choose that file and a passphrase.",
    "Write down your 24-word recovery phrase. Keep it apart from this sheet and your computer.",
    "Under Settings, check that the network ID is the one on this sheet.",
    "Under Contacts, find your address and give it to the sender. If you gave them an existing " +
      "age key instead, add its identity file under Settings.",
    "If this sheet has the sender's fingerprint, save it under Contacts.",
    "Ask the sender for a rehearsal, and tell them when it appears in your Inbox.",
  ],
  "Regularly, and whenever you cannot reach the sender": [
    "Open Tiwa, unlock it and look at the Inbox. A release waits there however late you look.",
    "Check that it says “verified by fingerprint”, unless you agreed on an anonymous release.",
    "Choose Download. The downloaded files are not encrypted.",
    "A release means that the sender missed a deadline. Act as the two of you have agreed.",
  ],
  "If you lose your computer or your passphrase": [
    "Set up Tiwa again, choose “I have used Tiwa before”, and type your recovery phrase.",
    "Add the sender's fingerprint, and any age identity file, again.",
  ],
};

/** @param {string | null} address The recipient's, if it is known. */
export function showInstructions(address) {
  const { fingerprint, network_id } = profile.value;
  const hasFingerprint = createElement("input", { type: "checkbox", checked: true });
  const keys = createElement("div");
  const updateKeys = () =>
    keys.replaceChildren(
      createDefinitions({
        "Sender's fingerprint": hasFingerprint.checked && createKeyText(fingerprint),
        "Your address": address && createKeyText(address),
        "Network ID": createKeyText(network_id),
      }),
    );
  hasFingerprint.onchange = updateKeys;
  updateKeys();
  const sections = Object.entries(STEPS_BY_HEADING).map(([heading, steps]) => {
    const list = createElement("ol", {}, ...steps.map((step) => createElement("li", {}, step)));
    return createElement("section", {}, createElement("h3", {}, heading), list);
  });
  return showDialog({
    title: "How to receive a release with Tiwa",
    content: [
      createActions(
        createChoice("Include my fingerprint", hasFingerprint),
        createButton("Print", () => window.print(), "primary"),
      ),
      createParagraph(
        "The person who gave you this sheet keeps records in Tiwa. If they stop checking in, " +
          "Tiwa releases those records to you. Until then you cannot read them.",
      ),
      keys,
      ...sections,
    ],
    submitLabel: "Close",
    cancelLabel: null,
  });
}
