// Shows the recovery phrase, and has the user confirm a written copy of it.

import { callVault } from "./api.js";
import { createField, showDialog } from "./controls.js";
import { createElement, createNotice, createParagraph } from "./dom.js";

/** @param {string} phrase */
function showPhrase(phrase) {
  const words = phrase.split(" ").map((word) => createElement("li", {}, word));
  return showDialog({
    title: "Write down your recovery phrase",
    content: [
      createParagraph(
        "If you lose this device or its passphrase, only these 24 words restore your records and " +
          "your inbox. Write them on paper, and keep it away from this device.",
      ),
      createElement("ol", "phrase", ...words),
      createNotice("warning", "Anyone who has these words can read and delete all your records."),
    ],
    submitLabel: "I have written it down",
    cancelLabel: "Later",
  });
}

/** @param {string} method */
function askForPhrase(method) {
  const phrase = createElement("textarea", { rows: 4, required: true });
  const hint = "Type all 24 words from your paper. After this, Tiwa never shows them again.";
  return showDialog({
    title: "Confirm your recovery phrase",
    content: [createField("Recovery phrase", phrase, hint)],
    submitLabel: "Confirm",
    cancelLabel: "Back",
    onSubmit: () => callVault(method, { phrase: phrase.value }),
  });
}

/** Returns whether the phrase is confirmed, now or earlier. */
export async function confirmPhrase() {
  return confirmCopy(await callVault("get_unconfirmed_phrase"), "confirm_phrase");
}

/**
 * @param {string | null} phrase `null` if it is already confirmed.
 * @param {string} method Checks the user's copy.
 */
export async function confirmCopy(phrase, method) {
  if (phrase === null) return true;
  while (await showPhrase(phrase)) {
    if (await askForPhrase(method)) return true;
  }
  return false;
}
