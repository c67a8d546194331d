// One open page that nobody touches. Each test continues the previous one.

import assert from "node:assert/strict";
import { test } from "node:test";

import { advanceTime, OUTAGE, serveCalls } from "./environment.js";
import { summarizeReleases } from "../../../src/ui/page/deadline-summary.js";
import { refreshReleases, startRefresh } from "../../../src/ui/page/refresh.js";
import { records, releases } from "../../../src/ui/page/store.js";

const TEN_MINUTES_MS = 600_000;
const PENDING = { state: "pending", deadline_unix_ms: 1, remaining_ms: 3.5 * 86_400_000 };
/** @type {Map<string, object | null>} Each record's release. */
const network = new Map([
  ["plain", null],
  ["will", PENDING],
]);
const cache = new Map(network);
/** @type {string[]} */
const readNames = [];
let isOffline = false;

/**
 * @param {string[]} names
 * @param {boolean} usesNetwork
 */
function buildReport(names, usesNetwork) {
  const is_confirmed = usesNetwork && !isOffline;
  if (is_confirmed) names.forEach((name) => cache.set(name, network.get(name) ?? null));
  const rows = names.flatMap((name) =>
    cache.get(name) ? { name, is_confirmed, ...cache.get(name) } : [],
  );
  return { releases: rows, failure: usesNetwork && isOffline ? OUTAGE : null };
}

serveCalls(({ method, name = "" }) => {
  const names = [...network.keys()];
  if (method === "list_cached_releases") return buildReport(names, false);
  if (method === "list_releases") return buildReport(names, true);
  if (method === "refresh_record") {
    readNames.push(name);
    return buildReport([name], true);
  }
  if (isOffline) throw OUTAGE;
  if (method === "list_indexed_names") return names.filter((key) => network.get(key));
  if (method === "list_records") return [...cache.keys()].map((key) => ({ name: key }));
  assert.equal(method, "has_new_names");
  const newNames = names.filter((key) => !cache.has(key));
  newNames.forEach((key) => cache.set(key, null));
  return newNames.length > 0;
});

function describeBar(list = releases.value) {
  return Object.values(summarizeReleases(list, { isApproaching: false, hasAlert: false })).join(
    "|",
  );
}

test("a deadline is shown as current only within 10 minutes of reading it", async () => {
  startRefresh();
  await advanceTime(0);
  assert.match(describeBar(), /^success\|Check in within 3 days.*Last known deadline/);
  await advanceTime(3 * TEN_MINUTES_MS);
  assert.match(describeBar(), /Next deadline/);
  assert.equal(readNames.filter((name) => name === "plain").length, 1);
  const items = releases.value.items.map((item) => ({
    ...item,
    requestTimeMs: item.requestTimeMs - TEN_MINUTES_MS,
  }));
  assert.match(describeBar({ ...releases.value, items }), /Last known deadline/);
});

test("another device's record and release appear within 10 minutes", async () => {
  network.set("new", null).set("plain", { ...PENDING, remaining_ms: 1.5 * 86_400_000 });
  await advanceTime(TEN_MINUTES_MS);
  assert.ok(records.value.items.some((record) => record.name === "new"));
  assert.match(describeBar(), /Check in within 1 day/);
});

test("an outage keeps the countdown, and drops a release that this device cancelled", async () => {
  for (const map of [network, cache]) map.set("plain", null);
  isOffline = true;
  await refreshReleases();
  await advanceTime(3 * TEN_MINUTES_MS);
  assert.match(describeBar(), /^warning\|Check in within 3 days.*Last known deadline/);
  isOffline = false;
  await advanceTime(TEN_MINUTES_MS);
  assert.match(describeBar(), /^success.*Next deadline/);
});

test("a firing turns the bar red", async () => {
  network.set("will", { state: "fired", newly_fired: true });
  await advanceTime(TEN_MINUTES_MS);
  assert.match(describeBar(), /^danger\|1 release fired. No other release is pending/);
});
