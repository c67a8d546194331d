// The bar above every view, with the next deadline and the check-in button.

import { callVault } from "./api.js";
import { createButton } from "./controls.js";
import { describeOutcome, summarizeReleases } from "./deadline-summary.js";
import { createElement, createHint, createIcon, createNotice, replaceContent } from "./dom.js";
import { formatDuration, formatFailure, formatNames, formatTime } from "./format.js";
import { acknowledgeFirings, refreshReleases } from "./refresh.js";
import {
  checkInOutcome,
  checkInProgress,
  externalChanges,
  profile,
  releases,
  Store,
} from "./store.js";

/** @import { CheckInProgress } from "./types.js" */

/** @param {CheckInProgress} progress */
function createProgressNotices(progress) {
  const { saved_names, retry_timeout_ms, is_scanning, is_still_trying, last_error } = progress;
  const sentences = [
    last_error && "The check-in is NOT complete.",
    is_still_trying &&
      `Still trying, for up to ${formatDuration(retry_timeout_ms)} after a failure.`,
    is_scanning && "Reading every record, to find the releases of your other devices.",
    saved_names.length && `Saved so far: ${formatNames(saved_names)}.`,
    last_error && formatFailure({ kind: "error", message: last_error }),
    is_still_trying &&
      "Check your internet connection and any proxy, or check in from another network or device.",
  ];
  const text = sentences.filter(Boolean).join(" ");
  return text ? [createNotice(last_error ? "danger" : "neutral", text)] : [];
}

function createCheckInNotices() {
  if (checkInProgress.value) return createProgressNotices(checkInProgress.value);
  if (!checkInOutcome.value) return [];
  const [severity, text] = describeOutcome(checkInOutcome.value);
  const button = createButton("Dismiss", () => callVault("dismiss_check_in"), "quiet");
  return [
    createNotice(severity, `${text} (${formatTime(checkInOutcome.value.time_unix_ms)})`, button),
  ];
}

/**
 * @param {string} label
 * @param {string[]} names
 * @param {(names: string[]) => unknown} dismissNames
 */
function createAlert(label, names, dismissNames) {
  const button = createButton("Dismiss", () => dismissNames(names), "quiet");
  return names.length > 0 && createNotice("danger", `${label}: ${formatNames(names)}.`, button);
}

/**
 * @param {string} label
 * @param {boolean} isCancelled
 */
function createChangeAlert(label, isCancelled) {
  const changes = externalChanges.value;
  const names = Object.keys(changes).filter((name) => changes[name] === isCancelled);
  return createAlert(label, names, () =>
    Promise.all(names.map((name) => callVault("dismiss_change", { name }))),
  );
}

function createNotices() {
  const container = createElement("div", { className: "outcome", ariaLive: "polite" });
  // A screen reader repeats each rebuilt alert, so other changes of the list rebuild nothing.
  const firedNames = new Store(/** @type {string[]} */ ([]));
  releases.subscribe(() =>
    firedNames.setValue(
      releases.value.items.flatMap((item) => (item.newly_fired ? item.name : [])),
    ),
  );
  const updateNotices = () =>
    replaceContent(
      container,
      ...createCheckInNotices(),
      createAlert("Released to the recipients", firedNames.value, acknowledgeFirings),
      createChangeAlert("Another device may have cancelled the release of", true),
      createChangeAlert("Review under Releases what another device changed in", false),
    );
  for (const store of [checkInProgress, checkInOutcome, firedNames, externalChanges]) {
    store.subscribe(updateNotices);
  }
  return container;
}

export function createCheckInBar() {
  const headline = createElement("p", { className: "headline", role: "timer" });
  const detail = createHint();
  const button = createButton("Check in", () => refreshReleases("check_in"));
  button.prepend(createIcon("check"));
  const bar = createElement(
    "section",
    { ariaLabel: "Check-in" },
    headline,
    button,
    detail,
    createNotices(),
  );
  const updateBar = () => {
    const { severity, ...texts } = summarizeReleases(releases.value, {
      isApproaching: profile.value.approaching_names.length > 0,
      hasAlert: bar.querySelector(".notice.danger") !== null,
    });
    bar.className = `check-in ${severity}`;
    button.className = severity === "neutral" ? "" : "primary";
    headline.textContent = texts.headline;
    detail.textContent = texts.detail;
  };
  for (const store of [releases, checkInProgress, checkInOutcome, externalChanges]) {
    store.subscribe(updateBar);
  }
  setInterval(updateBar, 1000);
  return bar;
}
