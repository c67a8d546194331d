// The dialogs that lock a release, and those that need its release code.

import { callVault } from "./api.js";
import { parseLocalTime } from "./clock.js";
import { createChoice, createField, showDialog } from "./controls.js";
import { createElement, createHint, createNotice, createParagraph } from "./dom.js";
import { formatName } from "./format.js";
import { refreshAfterChange } from "./refresh.js";

function createCodeInput() {
  return createElement("textarea", { rows: 3, required: true });
}

function createTimeInput() {
  return createElement("input", { type: "datetime-local", required: true });
}

export function createLockFields() {
  const isLocked = createElement("input", { type: "checkbox" });
  const time = createTimeInput();
  const timeField = createField(
    "Final deadline",
    time,
    "It fires then, even if you check in. In this device's time zone.",
  );
  const applyMode = () => (timeField.hidden = time.disabled = !isLocked.checked);
  isLocked.onchange = applyMode;
  applyMode();
  const element = createElement(
    "fieldset",
    {},
    createElement("legend", {}, "If you are arrested"),
    createHint(
      "Without a lock, whoever gets this device and its passphrase, or your recovery phrase, can " +
        "cancel the release, send it to someone else, or postpone it for ever.",
    ),
    createChoice("Lock the release", isLocked),
    createHint(
      "They can then only postpone it until a final deadline. It releases the content as it is " +
        "now. Only a release code stops it, so if you lose that code, it WILL fire.",
    ),
    timeField,
  );
  return {
    element,
    getFinalDeadline: () => (isLocked.checked ? parseLocalTime(time.value).toISOString() : null),
  };
}

/**
 * Shows the code, and submits the owner's copy of it. Returns whether that succeeded.
 * @param {string} code
 * @param {(copy: string) => Promise<unknown>} submitCopy
 */
export async function confirmReleaseCode(code, submitCopy) {
  const copy = createCodeInput();
  const words = code.split(" ").map((word) => createElement("li", {}, word));
  const codeDialog = {
    title: "Write down the release code",
    content: [
      createParagraph(
        "Write these 12 words on paper, or give them to someone whom you trust. Keep them away " +
          "from this device and from your recovery phrase.",
      ),
      createElement("ol", "phrase", ...words),
      createNotice("warning", "Tiwa does not store them, and nothing else stops this release."),
    ],
    submitLabel: "I have written it down",
    cancelLabel: "Back",
  };
  const copyDialog = {
    title: "Confirm the release code",
    content: [createField("Release code", copy, "Type all 12 words from your copy.")],
    submitLabel: "Set the locked release",
    cancelLabel: "Back",
    onSubmit: () => submitCopy(copy.value),
  };
  while (await showDialog(codeDialog)) {
    if (await showDialog(copyDialog)) return true;
  }
  return false;
}

/** @param {string} name */
export function cancelLockedRelease(name) {
  const code = createCodeInput();
  return showDialog({
    title: "Cancel this locked release?",
    content: [
      createParagraph(`Nobody will receive this copy of “${formatName(name)}”.`),
      createField("Release code", code, "The 12 words from when you set the release."),
    ],
    submitLabel: "Cancel the release",
    cancelLabel: "Keep the release",
    isDestructive: true,
    onSubmit: () =>
      callVault("cancel_locked_release", { name, code: code.value }).finally(() =>
        refreshAfterChange(name),
      ),
  });
}

/** @param {string} name */
export function extendLockedRelease(name) {
  const [code, time] = [createCodeInput(), createTimeInput()];
  return showDialog({
    title: "Move the final deadline",
    content: [
      createField("Final deadline", time, "It can only move later. This also checks in."),
      createField("Release code", code, "The 12 words from when you set the release."),
    ],
    submitLabel: "Move the final deadline",
    onSubmit: () =>
      callVault("extend_locked_release", {
        name,
        code: code.value,
        final_deadline: parseLocalTime(time.value).toISOString(),
      }).finally(() => refreshAfterChange(name)),
  });
}
