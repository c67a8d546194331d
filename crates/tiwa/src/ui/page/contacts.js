// This user's address and fingerprint, and those of the contacts.

import { callVault } from "./api.js";
import { createButton, createField, showDialog } from "./controls.js";
import {
  createActions,
  createCard,
  createDefinitions,
  createDynamicContent,
  createElement,
  createEmptyState,
  createHeader,
  createHint,
  createKeyText,
  createList,
  createNotice,
  createParagraph,
  createRow,
} from "./dom.js";
import { showInstructions } from "./instructions.js";
import { rehearseRelease } from "./release-dialogs.js";
import { profile } from "./store.js";

/** @import { Contact } from "./types.js" */

/** @param {Partial<Contact>} contact With a `name`, the contact to replace. */
export function editContact(contact) {
  const name = createElement("input", { required: true, value: contact.name ?? "" });
  const address = createElement("input", { value: contact.address ?? "" });
  const fingerprint = createElement("input", { value: contact.fingerprint ?? "" });
  const addressHint = contact.address
    ? "Releases that are already set keep the old address until you choose Change on each."
    : "Needed to release records to this person. It starts with age1.";
  return showDialog({
    title: contact.name ? "Edit the contact" : "New contact",
    content: [
      createField("Name", name),
      createField("Address", address, addressHint),
      createField("Fingerprint", fingerprint, "Needed to recognize releases from this person."),
      createNotice(
        "warning",
        "A message can be forged. Compare every character of both values with this person, " +
          "face to face or in a call.",
      ),
    ],
    submitLabel: "Save the contact",
    onSubmit: () =>
      callVault("save_contact", {
        replaced_name: contact.name,
        name: name.value,
        address: address.value.trim() || null,
        fingerprint: fingerprint.value.trim() || null,
      }),
  });
}

/** @param {string} name */
function removeContact(name) {
  return showDialog({
    title: "Remove this contact?",
    content: [createParagraph(`Releases to ${name} stay set until you change or cancel them.`)],
    submitLabel: "Remove",
    isDestructive: true,
    onSubmit: () => callVault("remove_contact", { name }),
  });
}

/** @param {Omit<Contact, "name">} keys */
function createKeyDefinitions({ address, fingerprint }) {
  return createDefinitions({
    Address: address && createKeyText(address),
    Fingerprint: fingerprint && createKeyText(fingerprint),
  });
}

/** @param {Contact} contact */
function createContactRow(contact) {
  const { name, address } = contact;
  return createRow({
    icon: "contact",
    title: name,
    details: [createKeyDefinitions(contact)],
    buttons: [
      address && createButton("Instructions", () => showInstructions(address)),
      address && createButton("Rehearse", () => rehearseRelease([address], false)),
      createButton("Edit", () => editContact(contact)),
      createButton("Remove", () => removeContact(name), "destructive"),
    ],
  });
}

export function createOwnKeysCard() {
  const { address, fingerprint } = profile.value;
  const confirmation = createElement("p", { className: "hint", role: "status" });
  const copyButtons = Object.entries({ address, fingerprint }).map(([label, key]) =>
    createButton(`Copy ${label}`, async () => {
      await navigator.clipboard.writeText(key);
      confirmation.textContent = `Copied your ${label}.`;
    }),
  );
  return createCard(
    "Your address and fingerprint",
    createHint(
      "Others release records to your address, and recognize your releases by your fingerprint.",
    ),
    createKeyDefinitions(profile.value),
    createActions(...copyButtons, confirmation),
  );
}

export function createContactsView() {
  const content = createDynamicContent([profile], () => {
    const { contacts } = profile.value;
    return [
      createList("Contacts", contacts.map(createContactRow)),
      contacts.length === 0 && createEmptyState("contact", "You have no contacts."),
    ];
  });
  const header = createHeader(
    "Contacts",
    "Stored encrypted, on this device only.",
    createButton("Instructions for a recipient", () => showInstructions(null)),
    createButton("New contact", () => editContact({}), "primary"),
  );
  return [header, content, createOwnKeysCard()];
}
