// The panel of uploads and downloads: a summary, and then one row each, with failures first.

import { createButton } from "./controls.js";
import {
  createElement,
  createHint,
  createList,
  createNotice,
  createRow,
  replaceContent,
  restoreFocus,
} from "./dom.js";
import { formatName, formatSize } from "./format.js";
import { transferProgress } from "./store.js";
import { isActive, TransferQueue } from "./transfer-queue.js";

/** @import { Transfer } from "./transfer-queue.js" */

const PROGRESS_SUFFIXES = {
  running: "",
  paused: ", paused for a check-in",
  retrying: ", waiting for the connection",
};
/** @type {Record<string, string>} */
const ACTIVE_TEXTS = {
  queued: "Queued",
  running: "Starting…",
  retrying: "Waiting for the connection…",
};

const summary = createElement("div");
const list = createList("Transfers", []);
/** @type {WeakMap<Transfer, HTMLElement>} */
const rows = new WeakMap();

export const transferQueue = new TransferQueue(updatePanel);
export const transferPanel = createElement(
  "aside",
  { className: "transfers", hidden: true },
  summary,
  list,
);

transferProgress.subscribe(() => {
  for (const transfer of transferQueue.transfers.filter(isActive)) {
    const progress = transferProgress.value[transfer.id];
    if (!progress) continue;
    transferQueue.recordProgress(transfer);
    const amount = `${formatSize(progress.completed_bytes)} of ${formatSize(transfer.content.size_bytes)}`;
    const row = rows.get(transfer);
    row?.querySelector("progress")?.setAttribute("value", String(progress.completed_bytes));
    row?.querySelector(".hint")?.replaceChildren(amount + PROGRESS_SUFFIXES[progress.state]);
  }
});

/**
 * Creates the buttons that apply to at least one of `transfers`.
 * @param {Transfer[]} transfers
 * @param {[string, string, string]} labels To retry, to cancel and to dismiss.
 */
function createButtons(transfers, labels) {
  /** @type {[Transfer[], (transfer: Transfer) => unknown][]} */
  const actions = [
    [
      transfers.filter(({ state, isFinal }) => state === "failed" && !isFinal),
      (item) => void transferQueue.retryTransfer(item),
    ],
    [transfers.filter(isActive), (item) => transferQueue.cancelTransfer(item)],
    [transfers.some(isActive) ? [] : transfers, (item) => transferQueue.removeTransfer(item)],
  ];
  return actions.map(
    ([targets, applyAction], index) =>
      targets.length > 0 &&
      createButton(
        labels[index],
        () => Promise.all(targets.map(applyAction)),
        index ? "quiet" : "",
      ),
  );
}

/** @param {Transfer} transfer */
function createTransferRow(transfer) {
  const { direction, content, state, result } = transfer;
  const title = formatName(content.name);
  const row = createRow({
    icon: direction,
    title,
    details: [
      state === "running" &&
        createElement("progress", { value: 0, max: content.size_bytes || 1, ariaLabel: title }),
      result
        ? createElement("p", { role: state === "failed" ? "alert" : "status" }, result.text)
        : createHint(ACTIVE_TEXTS[state]),
      result?.warning && createElement("p", {}, createElement("strong", {}, result.warning)),
    ],
    buttons: [result?.button, ...createButtons([transfer], ["Retry", "Cancel", "Dismiss"])],
  });
  row.classList.add(state);
  return row;
}

/** @param {Transfer} transfer */
function getRank({ state, result }) {
  if (state === "failed") return 0;
  if (result?.warning) return 1;
  return { running: 2, retrying: 2, queued: 3, succeeded: 4, skipped: 4 }[state];
}

/** @param {Transfer} transfer The one that has changed. */
function updatePanel(transfer) {
  const { transfers } = transferQueue;
  const focusedElement = document.activeElement;
  rows.get(transfer)?.remove();
  const index = transfers
    .toSorted((left, right) => getRank(left) - getRank(right))
    .indexOf(transfer);
  if (index >= 0) {
    rows.set(transfer, list.insertBefore(createTransferRow(transfer), list.children.item(index)));
  }
  const severity = transfers.some(({ state }) => state === "failed") ? "danger" : "neutral";
  const buttons = createButtons(transfers, ["Retry all", "Cancel all", "Dismiss all"]);
  const notice = createNotice(
    severity,
    `Transfers: ${transferQueue.describeStates()}.`,
    ...buttons,
  );
  transferPanel.hidden = transfers.length === 0;
  replaceContent(summary, transfers.length > 1 && notice);
  restoreFocus(focusedElement);
}
