// Invitations, age identities, the network and wiping.

import { callDevice, callVault } from "./api.js";
import { createButton, createChoice, createField, readTextFile, showDialog } from "./controls.js";
import {
  createActions,
  createCard,
  createDefinitions,
  createDynamicContent,
  createElement,
  createHeader,
  createHint,
  createKeyText,
  createList,
  createNotice,
  createParagraph,
  createRow,
} from "./dom.js";
import { formatCount, formatFailure } from "./format.js";
import { refreshRecords, refreshReleases } from "./refresh.js";
import { createCompromiseCard, createReminderCard } from "./security.js";
import { activeTaskCount, hasUnconfirmedPhrase, invitationFailure, profile } from "./store.js";

/** @param {"quiet" | "destructive"} className */
export function createWipeButton(className) {
  const wipeDevice = () =>
    showDialog({
      title: "Wipe this device?",
      content: [
        createParagraph(
          "This erases your keys, contacts and settings from this device. Your records stay on " +
            "the network, and deadlines keep running. Downloaded files are not erased.",
        ),
        createNotice(
          "warning",
          "Without your recovery phrase, you could never again read your records or check in.",
        ),
        hasUnconfirmedPhrase.value &&
          createNotice(
            "danger",
            "You have not confirmed a copy of the phrase, so this device may hold the ONLY key.",
          ),
        activeTaskCount.value > 0 &&
          createNotice(
            "danger",
            `Unfinished transfers and changes that would be lost: ${activeTaskCount.value}.`,
          ),
      ],
      submitLabel: hasUnconfirmedPhrase.value ? "Wipe the only key" : "Wipe",
      isDestructive: true,
      onSubmit: () => callDevice("wipe"),
    });
  return createButton("Wipe this device", wipeDevice, className);
}

/**
 * Creates a button that asks for a text file and passes its content to `method`.
 * @param {{title: string, label: string, hint: string, method: string}} options
 */
function createImportButton({ title, label, hint, method }) {
  return createButton(title, () => {
    const input = createElement("input", { type: "file", required: true });
    return showDialog({
      title,
      content: [createField(label, input, hint)],
      submitLabel: "Import",
      onSubmit: async () => callVault(method, { text: await readTextFile(input) }),
    });
  });
}

function addInvitation() {
  const code = createElement("input", { required: true });
  return showDialog({
    title: "Add an invitation",
    content: [createField("Invitation code", code, "From your partner group.")],
    submitLabel: "Add",
    onSubmit: () => callVault("add_invitation", { code: code.value }),
  });
}

/** Returns a notice if the device has no tokens, or fetching them failed at set-up. */
export function createTokenNotice() {
  const { tokens } = profile.value;
  if (!tokens?.is_required || (tokens.available_count > 0 && !invitationFailure.value)) return null;
  const text = invitationFailure.value
    ? `The tokens of your invitation were not all fetched. ${formatFailure(invitationFailure.value)}`
    : "Saving a new record needs storage tokens, and this device has none.";
  return createNotice("warning", text, ...createTokenButtons());
}

function createTokenButtons() {
  return [
    createButton("Add an invitation", addInvitation),
    createButton("Fetch tokens", () => callVault("refill_tokens")),
  ];
}

function createTokenCard() {
  if (!profile.value.tokens?.is_required) return null;
  const { available_count, unclaimed_count } = profile.value.tokens;
  return createCard(
    "Storage allowance",
    createHint("Saving a new record uses tokens. Reading, checking in and receiving use none."),
    createDefinitions({
      "On this device": formatCount(available_count, "token"),
      "Not yet fetched": formatCount(unclaimed_count, "token"),
    }),
    createActions(...createTokenButtons()),
  );
}

/**
 * @param {string} address
 * @param {number} index
 */
function createIdentityRow(address, index) {
  const removeIdentity = () =>
    showDialog({
      title: "Remove this age key?",
      content: [createParagraph("Your inbox would no longer find releases to its address.")],
      submitLabel: "Remove",
      isDestructive: true,
      onSubmit: () => callVault("remove_identity", { address }),
    });
  return createRow({
    icon: "lock",
    title: `Key ${index + 1}`,
    details: [createKeyText(address)],
    buttons: [createButton("Remove", removeIdentity, "destructive")],
  });
}

function createIdentityCard() {
  return createCard(
    "Existing age keys",
    createHint("If you use the encryption tool age, your inbox can watch its addresses too."),
    createList("Age keys", profile.value.identity_addresses.map(createIdentityRow)),
    createActions(
      createImportButton({
        title: "Add an age key",
        label: "Identity file",
        hint: "As age-keygen writes it. Keep the file: your recovery phrase does not restore it.",
        method: "add_identities",
      }),
    ),
  );
}

function repairCatalog() {
  const acknowledgement = createElement("input", { type: "checkbox" });
  return showDialog({
    title: "Repair the list of records?",
    content: [
      createParagraph(
        "Use this only if Tiwa says that the list of names is unconfirmed or has lost entries. " +
          "It keeps the names that survive, without waiting for missing peers.",
      ),
      createNotice(
        "warning",
        "Repair on each of your devices. A check-in misses a release whose name is not listed.",
      ),
      createChoice(
        "I accept that a release of a lost name would fire. Stop warning me.",
        acknowledgement,
      ),
    ],
    submitLabel: "Repair",
    async onSubmit() {
      await callVault("repair_catalog", { acknowledge_loss: acknowledgement.checked });
      await Promise.all([refreshRecords(), refreshReleases()]);
    },
  });
}

function createNetworkCard() {
  const { network_id, proxy } = profile.value;
  const route = proxy ? `Through the SOCKS5 proxy ${proxy}` : "Direct";
  return createCard(
    "Network",
    createDefinitions({
      "Network ID": createKeyText(network_id),
      Connection: `${route}. To change it, lock Tiwa and open “Connection options”.`,
    }),
    createActions(
      createImportButton({
        title: "Update the network file",
        label: "Network file",
        hint: "A newer network.toml of the same network, if Tiwa can no longer connect.",
        method: "update_network",
      }),
      createButton("Repair the list of records", repairCatalog),
    ),
  );
}

function createDeviceCard() {
  return createCard(
    "This device",
    createDefinitions({ Downloads: profile.value.output_directory }),
    createActions(createWipeButton("destructive")),
  );
}

export function createSettingsView() {
  const builders = [
    createTokenCard,
    createReminderCard,
    createIdentityCard,
    createNetworkCard,
    createCompromiseCard,
    createDeviceCard,
  ];
  return [
    createHeader("Settings", "These apply to this device only."),
    createDynamicContent([profile], () => builders.map((createSection) => createSection())),
  ];
}
