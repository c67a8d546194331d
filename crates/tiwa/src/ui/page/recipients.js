// The fields that select the recipients of a release.

import { createChoice, createField } from "./controls.js";
import { createElement, createNotice } from "./dom.js";
import { formatRecipients } from "./format.js";
import { profile } from "./store.js";

/**
 * Returns the current address of the contact that formerly had `address`.
 * @param {string} address
 */
function findReplacement(address) {
  const { contacts, former_addresses } = profile.value;
  return contacts.find((contact) => contact.name === former_addresses[address])?.address;
}

/** @param {string[]} currentAddresses */
export function createRecipientFields(currentAddresses) {
  const selectedAddresses = currentAddresses.map((address) => findReplacement(address) ?? address);
  const replaced = formatRecipients(currentAddresses.filter(findReplacement), profile.value);
  const choices = profile.value.contacts.flatMap(({ name, address }) => {
    if (!address) return [];
    const checked = selectedAddresses.includes(address);
    return [{ name, input: createElement("input", { type: "checkbox", value: address, checked }) }];
  });
  const otherAddresses = selectedAddresses.filter((address) =>
    choices.every(({ input }) => input.value !== address),
  );
  const others = createElement("textarea", { rows: 2, value: otherAddresses.join("\n") });
  return {
    element: createElement(
      "fieldset",
      {},
      createElement("legend", {}, "Recipients"),
      replaced &&
        createNotice("warning", `This release goes to ${replaced}. This change removes that.`),
      ...choices.map(({ name, input }) => createChoice(name, input)),
      createField("Addresses that are not in your contacts", others, "One on each line."),
    ),
    getAddresses: () => [
      ...choices.filter(({ input }) => input.checked).map(({ input }) => input.value),
      // A line break inside an address comes from line wrapping, and the server ignores it.
      ...others.value.split(/[,;]|\s(?=age1)/i).flatMap((text) => text.trim() || []),
    ],
  };
}
