// Reminders, and what the owner does after a compromise: a new passphrase, or a new phrase.

import { callVault } from "./api.js";
import { runWithConsent } from "./consent.js";
import { createButton, createField, showDialog, showMessage } from "./controls.js";
import {
  createActions,
  createCard,
  createDynamicContent,
  createElement,
  createHint,
  createNotice,
  createParagraph,
} from "./dom.js";
import { formatFailure } from "./format.js";
import { confirmCopy } from "./phrase.js";
import { refreshRecords, refreshReleases } from "./refresh.js";
import { phraseChange, profile, runActiveTask } from "./store.js";

function createPassphraseInput() {
  return createElement("input", { type: "password", required: true });
}

async function changePassphrase() {
  const [current, next, repeated] = Array.from({ length: 3 }, createPassphraseInput);
  const isChanged = await showDialog({
    title: "Change the passphrase",
    content: [
      createField("Current passphrase", current),
      createField("New passphrase", next, "Use five or more unrelated words."),
      createField("Repeat the passphrase", repeated),
    ],
    submitLabel: "Change",
    onSubmit() {
      if (next.value !== repeated.value) {
        throw new Error("the two passphrases differ; type both again");
      }
      return callVault("change_passphrase", {
        passphrase: current.value,
        new_passphrase: next.value,
      });
    },
  });
  const warning = "A copy of this device's files still opens with the old one.";
  if (isChanged) await showMessage("The passphrase is changed", warning);
}

/** @param {"switch_phrase" | "finish_phrase_change"} method */
function moveRecords(method) {
  return runWithConsent("A record that would move", (accepted_warnings) =>
    runActiveTask(() => callVault(method, { accepted_warnings })),
  );
}

async function replacePhrase() {
  const passphrase = createPassphraseInput();
  /** @type {string | null} */
  let phrase = null;
  const isPrepared = await showDialog({
    title: "Move to a new recovery phrase?",
    content: [
      createParagraph(
        "This copies every record and release to a new phrase, and deletes the old ones. It takes " +
          "as many storage tokens as saving them did. Your address and fingerprint change, and " +
          "your other devices need the new phrase.",
      ),
      createField("Current passphrase", passphrase),
    ],
    submitLabel: "Continue",
    onSubmit: async () =>
      (phrase = await callVault("prepare_phrase", { passphrase: passphrase.value })),
  });
  if (isPrepared && (await confirmCopy(phrase, "confirm_next_phrase"))) {
    await moveRecords("switch_phrase");
  }
}

function createMoveNotices() {
  const { progress, summary, failure } = phraseChange.value ?? {};
  if (progress) return [createNotice("neutral", `Moving to the new recovery phrase. ${progress}`)];
  if (summary) {
    const button = createButton("Dismiss", () => callVault("dismiss_phrase_change"), "quiet");
    return [createNotice("success", summary.join(" "), button)];
  }
  if (failure) {
    const button = createButton("Continue the move", () => moveRecords("finish_phrase_change"));
    return [createNotice("danger", formatFailure(failure), button)];
  }
  const text = "The move to a new recovery phrase is unfinished.";
  const button = createButton("Continue the move", replacePhrase);
  return [profile.value.has_next_phrase && createNotice("warning", text, button)];
}

export function createPhraseChangeNotice() {
  phraseChange.subscribe(() => {
    if (!phraseChange.value?.summary) return;
    refreshRecords("cached");
    refreshReleases();
  });
  return createDynamicContent([phraseChange, profile], createMoveNotices);
}

export function createReminderCard() {
  const isOn = profile.value.has_reminders;
  return createCard(
    "Reminders",
    createHint(
      `${isOn ? "On" : "Off"}. A background service can warn you of a deadline while Tiwa is ` +
        "closed. It has no key. Without your passphrase, whoever has this device then sees how " +
        "many releases you have and when they are due, but no name or recipient.",
    ),
    createActions(
      createButton(isOn ? "Turn off reminders" : "Turn on reminders", () =>
        callVault("set_reminders", { is_enabled: !isOn }),
      ),
    ),
  );
}

export function createCompromiseCard() {
  return createCard(
    "After a compromise",
    createHint(
      "If someone may have seen only your passphrase, change it. If they may have your recovery " +
        "phrase, or this device's files and passphrase, also move to a new phrase.",
    ),
    createActions(
      createButton("Change the passphrase", changePassphrase),
      createButton("Move to a new phrase", replacePhrase),
    ),
  );
}
