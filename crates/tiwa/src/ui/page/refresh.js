// Loads the lists of records and releases. Each read has its own random time, because reads that
// arrive together could link an owner's records to each other.

import { callVault, toFailure } from "./api.js";
import { readClockMs, sleep } from "./clock.js";
import { getRemainingMs, MAX_CURRENT_AGE_MS } from "./deadline-summary.js";
import { isNetworkUnreachable } from "./format.js";
import { cacheRevision, checkInOutcome, records, releases } from "./store.js";

/** @import { ReleaseReport, StoredRecord } from "./types.js" */

/** While a release is overdue or unreadable, retries follow at random, doubling delays. */
const MIN_RETRY_DELAY_MS = 10_000;
const MAX_RETRY_COUNT = 5;
/** Opening the page reads each record within this time, or 1% of its release's remaining time. */
const GRADUAL_REFRESH_MS = 600_000;
/** Each poll has a random time in each period, so two are less than `MAX_CURRENT_AGE_MS` apart. */
const POLL_PERIOD_MS = 270_000;

/** The list shows this many records, and the search finds the others. Only those shown are read. */
export const MAX_SHOWN_COUNT = 100;

/** Only the latest request of each list may update it. */
const latestRequestIds = { records: 0, releases: 0 };
/** @type {Map<string, number>} The same for each record, by name. */
const recordRequestIds = new Map();
let gradualRefreshTimeMs = 0;

/** @param {StoredRecord[]} items */
function mapReleaseStates(items) {
  const released = items.filter((record) => record.has_release);
  return new Map(released.map(({ name, is_fired }) => [name, is_fired ? "fired" : "pending"]));
}

/**
 * Shows `items`, and passes each release that has appeared, fired or ended on to the list of releases.
 * @param {StoredRecord[]} items
 */
function showRecords(items) {
  const [oldStates, newStates] = [records.value.items, items].map(mapReleaseStates);
  records.updateFields({ items });
  for (const name of new Set([...oldStates.keys(), ...newStates.keys()])) {
    const state = newStates.get(name);
    if (state === oldStates.get(name)) continue;
    const listed = releases.value.items.find(
      (release) => release.name === name && !release.final_deadline_unix_ms,
    );
    const listedState = listed && (listed.state === "fired" ? "fired" : "pending");
    if (state !== listedState) showCachedReleases(name);
  }
}

/** @param {"cached" | "cached_and_new" | "confirmed" | "surviving"} listing */
export async function refreshRecords(listing = "confirmed") {
  const requestId = ++latestRequestIds.records;
  if (listing !== "cached") records.updateFields({ isLoading: true });
  try {
    const items = await callVault("list_records", { listing });
    if (requestId === latestRequestIds.records || listing === "surviving") showRecords(items);
    // The cache holds this result, merged with the changes since the request.
    else if (listing !== "cached") await refreshRecords("cached");
    if (listing !== "cached") records.updateFields({ failure: null, isLoading: false });
  } catch (error) {
    records.updateFields({ failure: toFailure(error), isLoading: false });
  }
}

/**
 * @param {string} method
 * @param {object} [parameters]
 * @returns {Promise<ReleaseReport>}
 */
function requestReport(method, parameters) {
  return callVault(method, parameters).catch((error) => ({ failure: toFailure(error) }));
}

/**
 * Returns the listed releases, updated by `report`. Even in an outage, a report has every release
 * that this device knows, with its last known deadline.
 * @param {ReleaseReport} report
 * @param {number} requestTimeMs
 * @param {string} [name] The only record to update.
 */
function mergeReport(report, requestTimeMs, name) {
  const { items } = releases.value;
  const isUpdated = (/** @type {{name: string}} */ item) => (name ?? item.name) === item.name;
  const updated = report.releases?.filter(isUpdated).map((item) => ({ ...item, requestTimeMs }));
  if (!updated) return items;
  const merged = [...items.filter((item) => !isUpdated(item)), ...updated];
  return merged.sort((left, right) => (left.name < right.name ? -1 : 1));
}

/**
 * Shows what this device knows, without waiting for the network.
 * @param {string} [name] The only record to update.
 */
async function showCachedReleases(name) {
  const requestTimeMs = readClockMs();
  const report = await requestReport("list_cached_releases");
  const failure = report.failure ?? releases.value.failure;
  releases.updateFields({ items: mergeReport(report, requestTimeMs, name), failure });
}

/**
 * @param {"list_releases" | "check_in"} method
 * @param {{until: string}} [parameters]
 */
export async function refreshReleases(method = "list_releases", parameters) {
  const [requestId, requestTimeMs] = [++latestRequestIds.releases, readClockMs()];
  releases.updateFields({ isLoading: true });
  const report = await requestReport(method, parameters);
  if (requestId !== latestRequestIds.releases) {
    // The later listing may have been read before this check-in was saved.
    if (method === "check_in") refreshReleases();
    return;
  }
  releases.setValue({
    items: mergeReport(report, requestTimeMs),
    failure: report.failure?.kind === "fired" ? null : report.failure,
    isLoading: false,
    checkedUnixMs: Date.now(),
  });
}

/**
 * Reads one record, and updates both lists.
 * @param {string} name
 */
export async function refreshRecord(name) {
  const [requestId, requestTimeMs] = [(recordRequestIds.get(name) ?? 0) + 1, readClockMs()];
  recordRequestIds.set(name, requestId);
  // An overlapping listing or check-in may have the later state.
  const listingId = releases.value.isLoading ? null : latestRequestIds.releases;
  const report = await requestReport("refresh_record", { name });
  if (listingId === latestRequestIds.releases && requestId === recordRequestIds.get(name)) {
    const failure = report.failure ?? releases.value.failure;
    releases.updateFields({ items: mergeReport(report, requestTimeMs, name), failure });
  }
}

/**
 * Reads the catalog and the `shown` records.
 * @param {StoredRecord[]} shown
 */
export async function refreshShownRecords(shown) {
  if (records.value.items.length <= MAX_SHOWN_COUNT) return refreshRecords();
  await Promise.all(shown.map(({ name }) => refreshRecord(name)));
  await refreshRecords("cached_and_new");
}

/**
 * Updates both lists after this page has changed a record or its release.
 * @param {string} name
 */
export async function refreshAfterChange(name) {
  await showCachedReleases(name);
  refreshRecords("cached");
  if (releases.value.isLoading || releases.value.failure) refreshReleases();
  else refreshRecord(name);
}

/** @param {string[]} names */
export async function acknowledgeFirings(names) {
  for (const name of names) {
    await callVault("acknowledge_firing", { name });
    await showCachedReleases(name);
  }
}

/** Shows the cached lists, and then reads each shown record at its own random time. */
async function refreshGradually() {
  const requestId = latestRequestIds.releases;
  gradualRefreshTimeMs = readClockMs();
  await showCachedReleases();
  await refreshRecords("cached");
  if (requestId === latestRequestIds.releases) releases.updateFields({ isLoading: false });
  await refreshRecords("cached_and_new");
  const shown = records.value.items.slice(0, MAX_SHOWN_COUNT);
  const refreshes = shown.map(async ({ name, has_release }) => {
    const release = releases.value.items.find((item) => item.name === name);
    // A new record's release has no known deadline, so it is read at once.
    const remainingMs = release ? getRemainingMs(release) : has_release ? 0 : Infinity;
    await sleep(Math.random() * Math.min(GRADUAL_REFRESH_MS, Math.max(0, remainingMs) / 100));
    await refreshRecord(name);
  });
  // A locked release can outlive its record.
  const unlisted = releases.value.items.filter(({ name }) =>
    records.value.items.every((record) => record.name !== name),
  );
  refreshes.push(
    ...unlisted
      .filter((release) => release.final_deadline_unix_ms)
      .map(({ name }) => refreshRecord(name)),
  );
  // Only a listing of the releases finds those of the other records, or reports the catalog's failure.
  const isPartial = records.value.failure || shown.length < records.value.items.length;
  if (isPartial && requestId === latestRequestIds.releases) refreshReleases();
  await Promise.all(refreshes);
  releases.updateFields({ checkedUnixMs: Date.now() });
}

/** Reads the release index, and the releases in it that are new to this page. */
async function pollReleaseIndex() {
  try {
    /** @type {string[]} */
    const names = await callVault("list_indexed_names");
    const { items, failure, isLoading, checkedUnixMs } = releases.value;
    if (failure?.is_transient && !isLoading) return await refreshReleases();
    const newNames = names.filter((name) => items.every((item) => item.name !== name));
    await Promise.all(newNames.map(refreshRecord));
    // Until every record was read once, a release that predates the index may be missing.
    if (checkedUnixMs !== null) releases.updateFields({ checkedUnixMs: Date.now() });
  } catch (error) {
    releases.updateFields({ failure: toFailure(error) });
  }
}

async function pollCatalog() {
  try {
    const hasNewNames = await callVault("has_new_names");
    if (hasNewNames || records.value.failure?.is_transient) await refreshRecords("cached_and_new");
  } catch (error) {
    records.updateFields({ failure: toFailure(error) });
  }
}

/** Looks for the changes of other devices. It reads no known record that has no pending release. */
function schedulePolls() {
  const pending = releases.value.items.filter((release) => release.state !== "fired");
  const drawDelayMs = () => Math.random() * POLL_PERIOD_MS;
  for (const { name } of pending) setTimeout(() => refreshRecord(name), drawDelayMs());
  setTimeout(pollReleaseIndex, drawDelayMs());
  setTimeout(pollCatalog, drawDelayMs());
}

export function startRefresh() {
  refreshGradually();
  cacheRevision.subscribe(() => {
    // The cached listing would replace a listing of surviving versions.
    const isSurviving = records.value.items.some((record) => record.unconfirmed);
    if (cacheRevision.value > 0 && !isSurviving) refreshRecords("cached");
  });
  addEventListener("focus", () => {
    const isOutdated = readClockMs() - gradualRefreshTimeMs > MAX_CURRENT_AGE_MS;
    if (isOutdated && !releases.value.isLoading) refreshGradually();
  });
  // This page gets no report of a check-in that began in another tab or before a reload.
  checkInOutcome.subscribe(() => {
    const { isLoading, checkedUnixMs } = releases.value;
    const isUnreported = (checkInOutcome.value?.time_unix_ms ?? 0) > (checkedUnixMs ?? 0);
    if (isUnreported && !isLoading) showCachedReleases();
  });
  setInterval(schedulePolls, POLL_PERIOD_MS);
  scheduleRetry(0);
}

/**
 * @param {number} retryCount The retries since the list was last complete and current, or the
 *   network unreachable. A retry that reaches no guard links no records, so those have no limit.
 */
function scheduleRetry(retryCount) {
  const retryIfUnresolved = async () => {
    if (isNetworkUnreachable(records.value.failure)) pollCatalog();
    const { items, failure, isLoading } = releases.value;
    const unresolved = items.filter(
      (item) => item.state !== "fired" && (!item.remaining_ms || getRemainingMs(item) <= 0),
    );
    if (failure?.kind !== "unavailable" && unresolved.length === 0) return scheduleRetry(0);
    const isExhausted = retryCount === MAX_RETRY_COUNT && !isNetworkUnreachable(failure);
    if (isLoading || isExhausted) return scheduleRetry(retryCount);
    if (failure) await refreshReleases();
    else await Promise.all(unresolved.map((release) => refreshRecord(release.name)));
    scheduleRetry(
      isNetworkUnreachable(releases.value.failure) ? 0 : Math.min(retryCount + 1, MAX_RETRY_COUNT),
    );
  };
  setTimeout(retryIfUnresolved, MIN_RETRY_DELAY_MS * 2 ** retryCount * (1 + Math.random()));
}
