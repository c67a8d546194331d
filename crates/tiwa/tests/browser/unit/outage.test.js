// An open page through an outage that outlasts its limited retries.

import assert from "node:assert/strict";
import { mock, test } from "node:test";

import { advanceTime, OUTAGE, serveCalls } from "./environment.js";
import { refreshReleases, startRefresh } from "../../../src/ui/page/refresh.js";
import { records, releases } from "../../../src/ui/page/store.js";

const MINUTE_MS = 60_000;

test("a firing is shown within a minute after a long outage", async () => {
  // Each poll then runs 135 s into its period of 270 s: at 1,215 s and at 1,485 s.
  mock.method(Math, "random", () => 0.5);
  const deadlineMs = Date.now() + 22 * MINUTE_MS;
  let isOffline = false;
  serveCalls(({ method }) => {
    if (isOffline) throw OUTAGE;
    if (method === "list_records") return [{ name: "will", has_release: true }];
    if (method === "list_indexed_names") return ["will"];
    if (method === "has_new_names") return false;
    const remaining_ms = deadlineMs - Date.now();
    const state = remaining_ms > 0 ? "pending" : "fired";
    return { releases: [{ name: "will", state, remaining_ms, is_confirmed: true }], failure: null };
  });
  const getShownState = () => releases.value.items[0]?.state;
  startRefresh();
  await advanceTime(MINUTE_MS);
  assert.equal(getShownState(), "pending");
  isOffline = true;
  await refreshReleases();
  await advanceTime(20 * MINUTE_MS);
  isOffline = false;
  await advanceTime(MINUTE_MS / 2);
  const failuresAfterOutage = [releases.value.failure, records.value.failure];
  await advanceTime(1.5 * MINUTE_MS);
  const stateAfterOneMinute = getShownState();
  await advanceTime(10 * MINUTE_MS);
  assert.equal(getShownState(), "fired");
  assert.equal(stateAfterOneMinute, "fired");
  assert.deepEqual(failuresAfterOutage, [null, null]);
});
