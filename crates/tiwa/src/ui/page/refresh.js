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

const clock = { elapsedMs: 0, wallMs: Date.now(), monotonicMs: performance.now() };
/** Only the latest request of each list may update it. */
const latestRequestIds = { records: 0, releases: 0 };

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

/** @param {"cached" | "confirmed" | "surviving"} listing */
export async function refreshRecords(listing = "confirmed") {
  const requestId = ++latestRequestIds.records;
  if (listing !== "cached") records.updateFields({ isLoading: true });
  try {
    const items = await callVault("list_records", { listing });
    if (requestId === latestRequestIds.records) records.updateFields({ items });
    // The cache holds this result, merged with the changes since the request.
    else if (listing === "confirmed") await refreshRecords("cached");
    if (listing !== "cached") records.updateFields({ failure: null, isLoading: false });
  } catch (error) {
    records.updateFields({ failure: toFailure(error), isLoading: false });
  }
}

/**
 * @param {"list_releases" | "check_in"} method
 * @returns {Promise<ReleaseReport>}
 */
export async function refreshReleases(method = "list_releases") {
  const [requestId, requestTimeMs] = [++latestRequestIds.releases, readClockMs()];
  releases.updateFields({ isLoading: true });
  /** @type {ReleaseReport} */
  const report = await callVault(method).catch((error) => {
    return { releases: [], complete: false, failure: toFailure(error) };
  });
  if (requestId !== latestRequestIds.releases) {
    // The later listing may have been read before this check-in was saved.
    if (method === "check_in") refreshReleases();
    return report;
  }
  // An outage must not hide a countdown, so an unreadable release keeps its last known deadline.
  const known = new Map(releases.value.items.map((release) => [release.name, release]));
  const updated = new Map(report.complete ? [] : known);
  for (const release of report.releases) {
    const previous = hasUnknownDeadline(release) ? known.get(release.name) : undefined;
    updated.set(release.name, { requestTimeMs, ...previous, error: undefined, ...release });
  }
  const failure = report.failure?.kind === "fired" ? null : report.failure;
  releases.setValue({
    items: [...updated.values()],
    failure,
    isLoading: false,
    checkedUnixMs: Date.now(),
  });
  return report;
}

/** Updates both lists after this page has changed a record or its release. */
export async function refreshAfterChange() {
  refreshReleases();
  await refreshRecords("cached");
}

export function startReleaseRefresh() {
  window.addEventListener("focus", () => {
    const { isLoading, checkedUnixMs } = releases.value;
    if (!isLoading && Date.now() - checkedUnixMs > MAX_LIST_AGE_MS) refreshReleases();
  });
  scheduleRetry(0);
}

/** @param {number} retryCount The retries since the list was last complete and current. */
function scheduleRetry(retryCount) {
  const retryIfUnresolved = async () => {
    const { items, failure, isLoading } = releases.value;
    const isUnresolved =
      failure?.kind === "unavailable" ||
      items.some((release) => hasUnknownDeadline(release) || getRemainingMs(release) <= 0);
    if (!isUnresolved) return scheduleRetry(0);
    if (isLoading || retryCount === MAX_RETRY_COUNT) return scheduleRetry(retryCount);
    await refreshReleases();
    scheduleRetry(retryCount + 1);
  };
  setTimeout(retryIfUnresolved, MIN_RETRY_DELAY_MS * 2 ** retryCount * (1 + Math.random()));
}
