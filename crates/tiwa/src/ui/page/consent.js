// Asks for consent to the effects that the server refuses to have without it.

import { createChoice, showDialog } from "./controls.js";
import { createElement, createNotice } from "./dom.js";
import { formatFailure, formatName } from "./format.js";

/**
 * @param {string} name
 * @param {string[]} warnings
 * @param {Map<string, boolean>} [batchAnswers]
 */
async function askForConsent(name, warnings, batchAnswers) {
  const key = JSON.stringify(warnings);
  if (batchAnswers?.has(key)) return batchAnswers.get(key);
  const isForBatch = createElement("input", { type: "checkbox" });
  const isAccepted = await showDialog({
    title: `Continue with “${formatName(name)}”?`,
    content: [
      ...warnings.map((message) =>
        createNotice("warning", formatFailure({ kind: "error", message })),
      ),
      batchAnswers &&
        createChoice("Use my answer for the other items with this warning", isForBatch),
    ],
    submitLabel: "Continue",
    isDestructive: true,
  });
  if (isForBatch.checked) batchAnswers?.set(key, isAccepted);
  return isAccepted;
}

/**
 * Repeats `sendRequest` with the warnings that the user accepts, and fails if the user declines.
 * @template T
 * @param {string} name The record.
 * @param {(accepted_warnings: string[]) => Promise<T & {unaccepted_warnings?: string[]}>} sendRequest
 * @param {Map<string, boolean>} [batchAnswers] Shared by the items of one selection.
 * @returns {Promise<T>}
 */
export async function runWithConsent(name, sendRequest, batchAnswers) {
  /** @type {string[]} */
  const acceptedWarnings = [];
  for (;;) {
    const response = await sendRequest(acceptedWarnings);
    const warnings = response?.unaccepted_warnings;
    if (!warnings) return response;
    if (!(await askForConsent(name, warnings, batchAnswers))) {
      throw new Error("you declined, so nothing was changed");
    }
    acceptedWarnings.push(...warnings);
  }
}
