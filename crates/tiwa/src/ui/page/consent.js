// Asks for consent to the effects that the server refuses to have without it.

import { showDialog } from "./controls.js";
import { createNotice } from "./dom.js";
import { formatFailure, formatName } from "./format.js";

/**
 * Repeats `sendRequest` with the warnings that the user accepts, and fails if the user declines.
 * @template T
 * @param {string} name The record.
 * @param {(accepted_warnings: string[]) => Promise<T & {unaccepted_warnings?: string[]}>} sendRequest
 * @returns {Promise<T>}
 */
export async function runWithConsent(name, sendRequest) {
  /** @type {string[]} */
  const acceptedWarnings = [];
  for (;;) {
    const response = await sendRequest(acceptedWarnings);
    const warnings = response?.unaccepted_warnings;
    if (!warnings) return response;
    const isAccepted = await showDialog({
      title: `Continue with “${formatName(name)}”?`,
      content: warnings.map((message) =>
        createNotice("warning", formatFailure({ kind: "error", message })),
      ),
      submitLabel: "Continue",
      isDestructive: true,
    });
    if (!isAccepted) throw new Error("you declined, so nothing was changed");
    acceptedWarnings.push(...warnings);
  }
}
