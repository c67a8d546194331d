// Decides what the check-in bar says.

import { readClockMs } from "./clock.js";
import { formatCount, formatDuration, formatFailure, formatNames, formatTime } from "./format.js";

/** @import { Severity } from "./dom.js" */
/** @import { CheckInOutcome, ListedRelease, ReleaseList } from "./types.js" */
/** @typedef {{severity: Severity, headline: string, detail: string}} Summary */

/** An older answer of the network is not shown as current. */
export const MAX_CURRENT_AGE_MS = 600_000;
const CACHE_NOTE =
  "Changes from other devices appear within 10 minutes, or with Refresh in Releases.";

/**
 * Returns the time until the deadline by the network's clock, or `Infinity` if none is known.
 * @param {ListedRelease} release
 */
export function getRemainingMs(release) {
  return (release.remaining_ms ?? Infinity) - (readClockMs() - release.requestTimeMs);
}

/** @param {ListedRelease} release */
export function isReleaseCurrent({ state, is_confirmed = false, requestTimeMs }) {
  return state === "fired" || (is_confirmed && readClockMs() - requestTimeMs < MAX_CURRENT_AGE_MS);
}

/** @param {ReleaseList} list */
export function isListCurrent({ items, failure, checkedUnixMs }) {
  const ageMs = Math.abs(Date.now() - (checkedUnixMs ?? -Infinity));
  return !failure && ageMs < MAX_CURRENT_AGE_MS && items.every(isReleaseCurrent);
}

/**
 * @param {ReleaseList} list
 * @param {boolean} isApproaching
 * @returns {Summary}
 */
function summarizePending(list, isApproaching) {
  const { items, failure, isLoading, checkedUnixMs } = list;
  const pending = items.filter((release) => release.state !== "fired");
  const [next] = pending.toSorted((left, right) => getRemainingMs(left) - getRemainingMs(right));
  const hasUnknownDeadline = pending.some((release) => release.remaining_ms === undefined);
  if (next?.deadline_unix_ms) {
    const [remainingMs, time] = [getRemainingMs(next), formatTime(next.deadline_unix_ms)];
    const isUnreadable = failure || hasUnknownDeadline;
    const note = isUnreadable
      ? "Some releases could not be read, and may be due sooner."
      : CACHE_NOTE;
    const detail = isListCurrent(list)
      ? `Next deadline: ${time}.`
      : `Last known deadline: ${time}. ${note}`;
    if (remainingMs <= 0) return { severity: "danger", headline: "A deadline has passed", detail };
    if (next.deadline_unix_ms === next.final_deadline_unix_ms) {
      const headline = `A locked release fires in ${formatDuration(remainingMs)}`;
      return { severity: "warning", headline, detail: `${detail} No check-in postpones it.` };
    }
    const headline = `Check in within ${formatDuration(remainingMs)}`;
    return { severity: isUnreadable || isApproaching ? "warning" : "success", headline, detail };
  }
  if (failure || hasUnknownDeadline) {
    const headline = "Your deadlines could not be read";
    return { severity: "warning", headline, detail: "A release may be due soon." };
  }
  const other = items.length > 0 ? "other " : "";
  const [headline, detail] = isLoading
    ? ["Looking for your deadlines…", "You can check in already."]
    : isListCurrent(list)
      ? [`No ${other}release is pending`, `Last checked: ${formatTime(checkedUnixMs ?? 0)}.`]
      : [`This device knows of no ${other}pending release`, CACHE_NOTE];
  return { severity: "neutral", headline, detail };
}

/**
 * @param {ReleaseList} list
 * @param {{isApproaching: boolean, hasAlert: boolean}} context `hasAlert` is for a failed check-in,
 *   or a change by another device.
 * @returns {Summary}
 */
export function summarizeReleases(list, { isApproaching, hasAlert }) {
  const { severity, headline, detail } = summarizePending(list, isApproaching);
  const fired = list.items.filter((release) => release.state === "fired");
  const newCount = fired.filter((release) => release.newly_fired).length;
  return {
    severity: newCount || hasAlert ? "danger" : severity,
    headline: newCount ? `${formatCount(newCount, "release")} fired. ${headline}` : headline,
    detail:
      fired.length > newCount ? `${detail} Fired earlier: ${fired.length - newCount}.` : detail,
  };
}

/**
 * @param {CheckInOutcome} outcome
 * @returns {[Severity, string]}
 */
export function describeOutcome({ saved_count, fired_names, failure }) {
  const saved = saved_count ? `Check-in saved for ${formatCount(saved_count, "release")}.` : "";
  if (failure?.kind === "unavailable" && saved_count === 0) {
    return ["danger", formatFailure({ kind: "unavailable", message: "the check-in is NOT saved" })];
  }
  if (failure?.kind === "fired") {
    const message = `too late: the release has fired for ${formatNames(fired_names)}`;
    return ["danger", `${formatFailure({ kind: "fired", message })} ${saved}`];
  }
  if (failure) return ["danger", `${formatFailure(failure)} ${saved}`];
  return saved ? ["success", saved] : ["neutral", "You have no release to postpone."];
}
