import assert from "node:assert/strict";
import { test } from "node:test";

import { advanceTime } from "./environment.js";
import { callDevice, watchStatus } from "../../../src/ui/page/api.js";

/**
 * Returns what the page learns from successive connections.
 * @param {([serverId: string, state: string] | null)[]} connections `null` fails.
 */
async function listEvents(connections) {
  globalThis.fetch = async () => {
    const [serverId, state] = connections.shift() ?? assert.fail("the connection is refused");
    return new Response(`${JSON.stringify({ state })}\n`, {
      headers: { "tiwa-server-id": serverId },
    });
  };
  /** @type {string[]} */
  const events = [];
  watchStatus(
    (status) => events.push(status.state),
    (isConnected) => isConnected || events.push("lost"),
  ).then(() => events.push("ended"));
  await advanceTime(200_000);
  return events;
}

test("the page reconnects after a minute of failures, until the server stops", async () => {
  const events = await listEvents([
    ["a", "locked"],
    ...Array(60).fill(null),
    ["a", "unlocked"],
    ["a", "stopped"],
  ]);
  assert.deepEqual(events, ["locked", "lost", "unlocked", "lost", "ended"]);
});

test("another program on the port gets no call, and its status is ignored", async () => {
  const events = await listEvents([
    ["a", "unlocked"],
    ["b", "locked"],
    ["b", "locked"],
  ]);
  assert.deepEqual(events, ["unlocked", "lost", "ended"]);
  await assert.rejects(callDevice("unlock", { passphrase: "secret" }), /interrupted/);
});
