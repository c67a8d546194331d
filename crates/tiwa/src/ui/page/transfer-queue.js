// Runs one transfer in each direction at a time, and keeps each outcome until it is dismissed.

import { callVault, createLimiter, toFailure } from "./api.js";
import { sleep } from "./clock.js";
import { formatFailure } from "./format.js";
import { runActiveTask } from "./store.js";

/** @import { ContentSummary } from "./types.js" */

/** @typedef {{text: string, warning?: string, button?: HTMLElement}} TransferResult */

/**
 * @typedef {object} TransferTask
 * @property {"upload" | "download"} direction
 * @property {ContentSummary} content
 * @property {() => Promise<boolean>} [confirmStart] Runs before each queueing. `false` skips it.
 * @property {(transferId: string) => Promise<TransferResult>} runAttempt
 */

/** @typedef {keyof typeof STATE_LABELS} TransferState */

/**
 * @typedef {TransferTask & {
 *   id: string, state: TransferState, isCancelled: boolean, isFinal?: boolean,
 *   result?: TransferResult
 * }} Transfer
 */

const STATE_LABELS = {
  failed: "FAILED",
  skipped: "skipped",
  succeeded: "done",
  running: "running",
  retrying: "waiting for the connection",
  queued: "queued",
};
/** No retry cures these kinds of failure. */
const FINAL_FAILURE_KINDS = ["fired", "not_found"];
const RETRY_DELAY_MS = 2000;
/** After an outage of this length, each transfer that is still queued gets only one attempt. */
const OUTAGE_TIMEOUT_MS = 600_000;

/** @param {Transfer} transfer */
export function isActive({ state }) {
  return ["queued", "running", "retrying"].includes(state);
}

export class TransferQueue {
  /** @type {Transfer[]} */
  transfers = [];
  #limiters = { upload: createLimiter(1), download: createLimiter(1) };
  /** @type {number | undefined} */
  #outageStartMs;
  #onChange;

  /** @param {(transfer: Transfer) => void} onChange Also called after a removal. */
  constructor(onChange) {
    this.#onChange = onChange;
  }

  /** @param {TransferTask} task */
  async addTransfer(task) {
    if (!this.transfers.some(isActive)) {
      this.#outageStartMs = undefined;
      this.transfers
        .filter(({ state, result }) => state !== "failed" && !result?.warning)
        .forEach((ended) => this.removeTransfer(ended));
    }
    /** @type {Transfer} */
    const transfer = { ...task, id: crypto.randomUUID(), state: "queued", isCancelled: false };
    this.transfers.push(transfer);
    this.#setState(transfer, "queued");
    await runActiveTask(async () => {
      if ((await task.confirmStart?.()) === false) await this.cancelTransfer(transfer);
      else await this.#limiters[task.direction](() => this.#runTransfer(transfer));
    });
  }

  /** @param {Transfer} transfer */
  retryTransfer(transfer) {
    this.removeTransfer(transfer);
    return this.addTransfer(transfer);
  }

  /** @param {Transfer} transfer */
  async cancelTransfer(transfer) {
    transfer.isCancelled = true;
    if (transfer.state === "queued") this.#setState(transfer, "skipped", { text: "Skipped." });
    if (transfer.state === "running")
      await callVault("cancel_transfer", { transfer_id: transfer.id });
  }

  /** @param {Transfer} transfer */
  removeTransfer(transfer) {
    this.transfers = this.transfers.filter((other) => other !== transfer);
    this.#onChange(transfer);
  }

  /** Counts the transfers in each state, failures first. */
  describeStates() {
    const terms = Object.entries(STATE_LABELS).flatMap(([state, label]) => {
      const count = this.transfers.filter((transfer) => transfer.state === state).length;
      return count > 0 ? `${count} ${label}` : [];
    });
    return terms.join(", ");
  }

  /**
   * Notes that the server is making progress with `transfer`.
   * @param {Transfer} transfer
   */
  recordProgress(transfer) {
    if (transfer.state === "retrying") this.#setState(transfer, "running");
    // The first cancellation may have reached the server before the transfer did.
    if (transfer.isCancelled) this.cancelTransfer(transfer);
  }

  /** @param {Transfer} transfer */
  async #runTransfer(transfer) {
    if (transfer.isCancelled) return;
    this.#setState(transfer, "running");
    try {
      this.#setState(transfer, "succeeded", await this.#retryThroughOutage(transfer));
      this.#outageStartMs = undefined;
    } catch (error) {
      const failure = toFailure(error);
      transfer.isFinal = FINAL_FAILURE_KINDS.includes(failure.kind);
      this.#setState(transfer, "failed", { text: formatFailure(failure) });
    }
  }

  /** @param {Transfer} transfer */
  async #retryThroughOutage(transfer) {
    for (;;) {
      try {
        return await transfer.runAttempt(transfer.id);
      } catch (error) {
        if (!toFailure(error).is_transient) throw error;
        if (Date.now() - (this.#outageStartMs ??= Date.now()) > OUTAGE_TIMEOUT_MS) throw error;
        if (transfer.state !== "retrying") this.#setState(transfer, "retrying");
        await sleep(RETRY_DELAY_MS);
        if (transfer.isCancelled) throw error;
      }
    }
  }

  /**
   * @param {Transfer} transfer
   * @param {TransferState} state
   * @param {TransferResult} [result]
   */
  #setState(transfer, state, result) {
    this.#onChange(Object.assign(transfer, { state, result }));
  }
}
