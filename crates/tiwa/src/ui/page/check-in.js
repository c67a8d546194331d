// The bar above every view, with the next deadline and the check-in button.

import { createButton } from "./controls.js";
import { createElement, createHint, createIcon, createNotice, replaceContent } from "./dom.js";
import { formatCount, formatDuration, formatFailure, formatName, formatTime } from "./format.js";
import { getRemainingMs, hasUnknownDeadline, refreshReleases } from "./refresh.js";
import { checkInProgress, profile, releases } from "./store.js";

/** @import { Severity } from "./dom.js" */
/** @import { CheckInProgress, ReleaseReport } from "./types.js" */

const CACHE_NOTE =
  "Changes from other devices appear within 10 minutes, or with Refresh in Releases.";

/** @returns {[Severity, string, string]} The severity, the headline and the detail. */
function describeNextDeadline() {
  const { items, failure, isLoading, isCached, checkedUnixMs } = releases.value;
  const pending = items.filter((release) => release.state !== "fired");
  const [next] = pending.toSorted((left, right) => getRemainingMs(left) - getRemainingMs(right));
  if (pending.some(hasUnknownDeadline)) {
    return ["warning", "A deadline could not be read", "It may be soon. See Releases."];
  }
  if (next?.deadline_unix_ms) {
    const remainingMs = getRemainingMs(next);
    const label = failure || isCached ? "Last known deadline" : "Next deadline";
    const note = isCached ? `. ${CACHE_NOTE}` : "";
    const detail = `${label}: ${formatTime(next.deadline_unix_ms)}${note}`;
    if (remainingMs <= 0) return ["danger", "A deadline has passed", detail];
    const isUrgent = failure || profile.value.approaching_names.length > 0;
    const headline = `Check in within ${formatDuration(remainingMs)}`;
    return [isUrgent ? "warning" : "success", headline, detail];
  }
  if (failure) {
    return ["warning", "Your deadlines could not be read", "A release may be pending."];
  }
  if (isLoading) return ["neutral", "Looking for your deadlines…", "You can check in already."];
  if (isCached) return ["neutral", "This device knows of no pending release", CACHE_NOTE];
  return ["neutral", "No release is pending", `Last checked: ${formatTime(checkedUnixMs)}`];
}

/**
 * @param {ReleaseReport} report
 * @returns {[Severity, string]}
 */
function describeOutcome(report) {
  const savedCount = report.releases.filter((release) => release.state === "saved").length;
  const saved = savedCount ? `Check-in saved for ${formatCount(savedCount, "release")}.` : "";
  if (report.failure?.kind === "unavailable" && savedCount === 0) {
    return ["danger", formatFailure({ kind: "unavailable", message: "the check-in is NOT saved" })];
  }
  if (report.failure) return ["danger", `${formatFailure(report.failure)} ${saved}`];
  return saved ? ["success", saved] : ["neutral", "You have no release to postpone."];
}

/** @param {CheckInProgress} progress */
function createProgressNotices(progress) {
  const { saved_names, retry_timeout_ms, is_scanning, is_still_trying, last_error } = progress;
  const sentences = [
    last_error && "The check-in is NOT complete.",
    is_still_trying &&
      `Still trying, for up to ${formatDuration(retry_timeout_ms)} after a failure.`,
    is_scanning && "Reading every record, to find the releases of your other devices.",
    saved_names.length && `Saved so far: ${saved_names.map(formatName).join(", ")}.`,
    last_error && `Last error: ${last_error}`,
  ];
  const text = sentences.filter(Boolean).join(" ");
  return text ? [createNotice(last_error ? "danger" : "neutral", text)] : [];
}

export function createCheckInBar() {
  const headline = createElement("p", { className: "headline", role: "timer" });
  const detail = createHint();
  const outcome = createElement("div", { className: "outcome", ariaLive: "polite" });
  let isRunning = false;
  checkInProgress.subscribe(() => {
    const progress = checkInProgress.value;
    if (isRunning && progress) replaceContent(outcome, ...createProgressNotices(progress));
  });
  const checkIn = async () => {
    replaceContent(outcome);
    isRunning = true;
    const report = await refreshReleases("check_in");
    isRunning = false;
    const dismissButton = createButton("Dismiss", () => replaceContent(outcome), "quiet");
    const [severity, text] = describeOutcome(report);
    const datedText = `${text} (${formatTime(Date.now())})`;
    const changeNotices = (report.changes ?? []).map(({ name, cancelled }) => {
      const effect = cancelled
        ? "no longer has a release. Another device may have cancelled it."
        : "has a release that another device changed. Review it with Change, under Releases.";
      return createNotice("danger", `“${formatName(name)}” ${effect}`);
    });
    replaceContent(outcome, createNotice(severity, datedText, dismissButton), ...changeNotices);
  };
  const button = createButton("Check in", checkIn);
  button.prepend(createIcon("check"));
  const bar = createElement(
    "section",
    { ariaLabel: "Check-in" },
    headline,
    button,
    detail,
    outcome,
  );
  const updateBar = () => {
    const [severity, headlineText, detailText] = describeNextDeadline();
    bar.className = `check-in ${severity}`;
    button.className = severity === "neutral" ? "" : "primary";
    headline.textContent = headlineText;
    detail.textContent = detailText;
  };
  releases.subscribe(updateBar);
  setInterval(updateBar, 1000);
  return bar;
}
