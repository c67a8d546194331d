// Loads the lists of records and releases. They are not polled while all is well, because
// periodic reads of one set of records could link those records to each other.

import { callVault, toFailure } from "./api.js";
import { records, releases } from "./store.js";

/** @import { Release, ReleaseReport } from "./types.js" */

/** While a release is overdue or unreadable, retries follow at random, doubling delays. */
const MIN_RETRY_DELAY_MS = 10_000;
const MAX_RETRY_COUNT = 5;
/** An older list is reloaded when the user returns, since another device may have changed it. */
const MAX_LIST_AGE_MS = 600_000;
/** Opening the page reads each record within this time, or 1% of its release's remaining time. */
const GRADUAL_REFRESH_MS = 600_000;

const clock = { elapsedMs: 0, wallMs: Date.now(), monotonicMs: performance.now() };
/** Only the latest request of each list may update it. */
const latestRequestIds = { records: 0, releases: 0 };
/** @type {Map<string, number>} The same for each record, by name. */
const recordRequestIds = new Map();

/** Returns a time that advances during suspend, and that setting the device's clock cannot delay. */
function readClockMs() {
  const [wallMs, monotonicMs] = [Date.now(), performance.now()];
  const [wallStepMs, monotonicStepMs] = [wallMs - clock.wallMs, monotonicMs - clock.monotonicMs];
  const wasSuspended = wallStepMs > monotonicStepMs + 1000;
  const elapsedMs = clock.elapsedMs + (wasSuspended ? wallStepMs : monotonicStepMs);
  return Object.assign(clock, { elapsedMs, wallMs, monotonicMs }).elapsedMs;
}

/**
 * Returns the time until the deadline by the network's clock, or `Infinity` if none is known.
 * @param {Release & {requestTimeMs: number}} release
 */
export function getRemainingMs(release) {
  return (release.remaining_ms ?? Infinity) - (readClockMs() - release.requestTimeMs);
}

/** @param {Release} release */
export function hasUnknownDeadline(release) {
  return release.state !== "fired" && release.remaining_ms === undefined;
}

/** @param {"cached" | "cached_and_new" | "confirmed" | "surviving"} listing */
export async function refreshRecords(listing = "confirmed") {
  const requestId = ++latestRequestIds.records;
  if (listing !== "cached") records.updateFields({ isLoading: true });
  try {
    const items = await callVault("list_records", { listing });
    if (requestId === latestRequestIds.records) records.updateFields({ items });
    // The cache holds this result, merged with the changes since the request.
    else if (["confirmed", "cached_and_new"].includes(listing)) await refreshRecords("cached");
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
  return callVault(method, parameters).catch((error) => {
    return { releases: [], complete: false, failure: toFailure(error) };
  });
}

/**
 * Returns the listed releases, updated by `report`.
 * @param {ReleaseReport} report
 * @param {number} requestTimeMs
 * @param {string} [name] The only record that `report` covers.
 */
function mergeReport(report, requestTimeMs, name) {
  // An outage must not hide a countdown, so an unreadable release keeps its last known deadline.
  const known = new Map(releases.value.items.map((release) => [release.name, release]));
  const updated = new Map(report.complete && name === undefined ? [] : known);
  if (report.complete && name !== undefined && report.releases.length === 0) updated.delete(name);
  for (const release of report.releases) {
    const previous = hasUnknownDeadline(release) ? known.get(release.name) : undefined;
    updated.set(release.name, { requestTimeMs, ...previous, error: undefined, ...release });
  }
  return [...updated.values()];
}

/** @param {"list_releases" | "list_cached_releases" | "check_in"} method */
export async function refreshReleases(method = "list_releases") {
  const [requestId, requestTimeMs] = [++latestRequestIds.releases, readClockMs()];
  releases.updateFields({ isLoading: true });
  const report = await requestReport(method);
  if (requestId !== latestRequestIds.releases) {
    // The later listing may have been read before this check-in was saved.
    if (method === "check_in") refreshReleases();
    return report;
  }
  releases.setValue({
    items: mergeReport(report, requestTimeMs),
    failure: report.failure?.kind === "fired" ? null : report.failure,
    isLoading: false,
    isCached: method === "list_cached_releases",
    checkedUnixMs: Date.now(),
  });
  return report;
}

/**
 * Reads one record, and updates both lists.
 * @param {string} name
 */
async function refreshRecord(name) {
  const [requestId, requestTimeMs] = [(recordRequestIds.get(name) ?? 0) + 1, readClockMs()];
  recordRequestIds.set(name, requestId);
  // An overlapping listing or check-in may have the later state.
  const listingId = releases.value.isLoading ? null : latestRequestIds.releases;
  const report = await requestReport("refresh_record", { name });
  if (listingId === latestRequestIds.releases && requestId === recordRequestIds.get(name)) {
    const failure = report.failure ?? releases.value.failure;
    releases.updateFields({ items: mergeReport(report, requestTimeMs, name), failure });
  }
  // The cached listing would replace a listing of surviving versions.
  if (!records.value.items.some((record) => record.unconfirmed)) await refreshRecords("cached");
}

/**
 * Updates both lists after this page has changed a record or its release.
 * @param {string} name
 */
export async function refreshAfterChange(name) {
  if (releases.value.isLoading || releases.value.failure) refreshReleases();
  else refreshRecord(name);
  await refreshRecords("cached");
}

/** Shows the cached lists, and then reads each record at its own random time. */
async function refreshGradually() {
  const cachedReport = refreshReleases("list_cached_releases");
  const requestId = latestRequestIds.releases;
  await refreshRecords("cached");
  await Promise.all([cachedReport, refreshRecords("cached_and_new")]);
  const refreshes = records.value.items.map(async ({ name, has_release }) => {
    const release = releases.value.items.find((item) => item.name === name);
    // A new record's release has no known deadline, so it is read at once.
    const remainingMs = release ? getRemainingMs(release) : has_release ? 0 : Infinity;
    const delayMs = Math.random() * Math.min(GRADUAL_REFRESH_MS, remainingMs / 100);
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    await refreshRecord(name);
  });
  // Without the catalog, only a full listing finds another device's releases or reports the failure.
  if (records.value.failure && requestId === latestRequestIds.releases) refreshReleases();
  await Promise.all(refreshes);
  if (requestId === latestRequestIds.releases) releases.updateFields({ isCached: false });
}

export function startRefresh() {
  refreshGradually();
  window.addEventListener("focus", () => {
    const { isLoading, checkedUnixMs } = releases.value;
    if (!isLoading && Date.now() - checkedUnixMs > MAX_LIST_AGE_MS) refreshGradually();
  });
  scheduleRetry(0);
}

/** @param {number} retryCount The retries since the list was last complete and current. */
function scheduleRetry(retryCount) {
  const retryIfUnresolved = async () => {
    const { items, failure, isLoading } = releases.value;
    const unresolved = items.filter(
      (item) => hasUnknownDeadline(item) || getRemainingMs(item) <= 0,
    );
    if (failure?.kind !== "unavailable" && unresolved.length === 0) return scheduleRetry(0);
    if (isLoading || retryCount === MAX_RETRY_COUNT) return scheduleRetry(retryCount);
    if (failure) await refreshReleases();
    else await Promise.all(unresolved.map((release) => refreshRecord(release.name)));
    scheduleRetry(retryCount + 1);
  };
  setTimeout(retryIfUnresolved, MIN_RETRY_DELAY_MS * 2 ** retryCount * (1 + Math.random()));
}
