import assert from "node:assert/strict";
import { test } from "node:test";

import { advanceTime, OUTAGE } from "./environment.js";
import { ApiError } from "../../../src/ui/page/api.js";
import { TransferQueue } from "../../../src/ui/page/transfer-queue.js";

/** @param {number} outageMs It starts after the first of 60 uploads. */
function startBatch(outageMs) {
  const [queue, outageEndMs] = [new TransferQueue(() => {}), Date.now() + outageMs];
  for (let index = 0; index < 60; index++) {
    queue.addTransfer({
      direction: "upload",
      content: { name: String(index), size_bytes: 1, is_directory: false },
      async runAttempt() {
        if (index > 0 && Date.now() < outageEndMs) throw new ApiError(OUTAGE);
        return { text: "" };
      },
    });
  }
  return queue;
}

test("a 30 s outage fails no queued upload", async () => {
  const queue = startBatch(30_000);
  await advanceTime(20_000);
  assert.equal(queue.describeStates(), "1 done, 1 waiting for the connection, 58 queued");
  await queue.cancelTransfer(queue.transfers[59]);
  await advanceTime(15_000);
  assert.equal(queue.describeStates(), "1 skipped, 59 done");
});

test("a longer outage fails the whole queue after 10 minutes, and a retry saves it", async () => {
  const queue = startBatch(610_000);
  await advanceTime(610_000);
  assert.equal(queue.describeStates(), "59 FAILED, 1 done");
  await Promise.all(queue.transfers.slice(1).map((transfer) => queue.retryTransfer(transfer)));
  assert.equal(queue.describeStates(), "59 done");
});
