// The queue of uploads and downloads, with their progress and outcomes.

import { callVault, createLimiter, toFailure } from "./api.js";
import { createButton } from "./controls.js";
import { createElement, createHint, createList, createRow, restoreFocus } from "./dom.js";
import { formatFailure, formatName, formatSize } from "./format.js";
import { runActiveTask, transferProgress } from "./store.js";

/** @import { ContentSummary, Progress } from "./types.js" */

const STATE_SUFFIXES = {
  running: "",
  paused: ", paused for a check-in",
  retrying: ", waiting for the connection",
};

const limiters = { upload: createLimiter(1), download: createLimiter(1) };
/** @type {Map<string, (progress: Progress) => void>} By transfer ID. */
const progressHandlers = new Map();

export const transferList = createList("Transfers", []);

transferProgress.subscribe(() => {
  for (const [id, progress] of Object.entries(transferProgress.value)) {
    progressHandlers.get(id)?.(progress);
  }
});

/**
 * @param {HTMLElement} row
 * @param {HTMLElement[]} replacements
 */
function replaceRow(row, ...replacements) {
  const focusedElement = document.activeElement;
  row.replaceWith(...replacements);
  restoreFocus(focusedElement);
}

/**
 * Runs one transfer in each direction at a time. A failure stays listed until it is dismissed, and
 * a success until the next one.
 * @param {"upload" | "download"} direction
 * @param {ContentSummary} content
 * @param {(transferId: string) => Promise<{text: string, button?: HTMLElement}>} runTransfer
 */
export async function enqueueTransfer(direction, { name, size_bytes }, runTransfer) {
  const id = crypto.randomUUID();
  const heading = { icon: direction, title: formatName(name) };
  const detail = createHint("Queued");
  const bar = createElement("progress", {
    value: 0,
    max: size_bytes || 1,
    ariaLabel: heading.title,
  });
  let isCancelled = false;
  /** @type {() => unknown} */
  const cancelTransfer = () => {
    isCancelled = true;
    if (!progressHandlers.has(id)) return replaceRow(row);
    return callVault("cancel_transfer", { transfer_id: id });
  };
  const buttons = [createButton("Cancel", cancelTransfer, "quiet")];
  const row = transferList.appendChild(createRow({ ...heading, details: [detail], buttons }));

  /** @param {Progress} progress */
  function showProgress({ completed_bytes, state }) {
    // The first cancellation may have reached the server before the transfer did.
    if (isCancelled) cancelTransfer();
    bar.value = completed_bytes;
    const amount = `${formatSize(completed_bytes)} of ${formatSize(size_bytes)}`;
    detail.textContent = amount + STATE_SUFFIXES[state];
  }

  /**
   * @param {"succeeded" | "failed"} outcome
   * @param {{text: string, button?: HTMLElement}} result
   */
  function showOutcome(outcome, { text, button }) {
    const message = createElement("p", { role: outcome === "failed" ? "alert" : "status" }, text);
    const dismissButton = createButton("Dismiss", () => replaceRow(finalRow), "quiet");
    const finalRow = createRow({
      ...heading,
      details: [message],
      buttons: [button, dismissButton],
    });
    finalRow.classList.add(outcome);
    if (outcome === "succeeded") transferList.querySelector(".succeeded")?.remove();
    replaceRow(row, finalRow);
  }

  const startTransfer = async () => {
    if (isCancelled) return;
    progressHandlers.set(id, showProgress);
    detail.textContent = "Starting…";
    detail.before(bar);
    try {
      showOutcome("succeeded", await runTransfer(id));
    } catch (error) {
      showOutcome("failed", { text: formatFailure(toFailure(error)) });
    }
    progressHandlers.delete(id);
  };
  await runActiveTask(() => limiters[direction](startTransfer));
}
