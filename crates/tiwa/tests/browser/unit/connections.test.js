import assert from "node:assert/strict";
import { test } from "node:test";

import { advanceTime } from "./environment.js";
import { callDevice, callVault, watchStatus } from "../../../src/ui/page/api.js";

/** A browser has one pool of this size for requests with credentials, and one for the others. */
const POOL_SIZE = 6;

function ignoreEvent() {}

test("a check-in and a wipe are sent despite six status streams and stalled removals", async () => {
  /** @type {Map<unknown, string[]>} */
  const pools = new Map();
  globalThis.fetch = (url, request) => {
    const pool = pools.get(request?.credentials) ?? [];
    pools.set(request?.credentials, pool);
    pool.push(JSON.parse(String(request?.body)).method ?? url);
    return new Promise(() => {});
  };
  for (let count = 0; count < POOL_SIZE; count++) {
    watchStatus(ignoreEvent, ignoreEvent);
    callVault("remove_record", { name: String(count) });
  }
  callVault("cancel_release", { name: "notes" });
  callVault("check_in");
  callDevice("wipe");
  await advanceTime(0);
  const sentMethods = [...pools.values()].flatMap((pool) => pool.slice(0, POOL_SIZE));
  for (const method of ["cancel_release", "check_in", "wipe"]) {
    assert.ok(sentMethods.includes(method), `${method} waits for a connection`);
  }
});
