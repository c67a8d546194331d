// The list of releases, with countdowns.

import { callVault } from "./api.js";
import { createAbsenceCard } from "./check-in-key.js";
import { runWithConsent } from "./consent.js";
import { createButton, showDialog } from "./controls.js";
import { getRemainingMs, isListCurrent, isReleaseCurrent } from "./deadline-summary.js";
import {
  createBadge,
  createDynamicContent,
  createElement,
  createEmptyState,
  createHeader,
  createHint,
  createList,
  createNotice,
  createParagraph,
  createRow,
} from "./dom.js";
import {
  formatDuration,
  formatFailure,
  formatName,
  formatRecipients,
  formatTime,
} from "./format.js";
import { cancelLockedRelease, extendLockedRelease } from "./locked-releases.js";
import { refreshAfterChange, refreshReleases } from "./refresh.js";
import { editRelease, rehearseCurrentRelease } from "./release-dialogs.js";
import { profile, releases } from "./store.js";

/** @import { ListedRelease, Release } from "./types.js" */

/** @param {string} name */
function cancelRelease(name) {
  return showDialog({
    title: "Cancel this release?",
    content: [createParagraph(`Nobody will receive “${formatName(name)}”. You keep the record.`)],
    submitLabel: "Cancel the release",
    cancelLabel: "Keep the release",
    isDestructive: true,
    onSubmit: () =>
      runWithConsent(name, (accepted_warnings) =>
        callVault("cancel_release", { name, accepted_warnings }),
      ).finally(() => refreshAfterChange(name)),
  });
}

/** @param {Release} release */
function createStateBadge({ name, state }) {
  if (state === "fired") return createBadge("neutral", "Released");
  if (state === "not_saved") return createBadge("danger", "Check-in NOT saved");
  if (state === "unknown") return createBadge("warning", "State unknown");
  return profile.value.approaching_names.includes(name) && createBadge("warning", "Due soon");
}

/**
 * @param {Release} release
 * @param {HTMLElement} countdown
 */
function createReleaseRow(release, countdown) {
  const { name, recipients, anonymous = false, deadline_unix_ms, interval_ms } = release;
  const recipientText = recipients && formatRecipients(recipients, profile.value);
  const finalDeadlineMs = release.final_deadline_unix_ms;
  const [changeRelease, cancel] = finalDeadlineMs
    ? [extendLockedRelease, cancelLockedRelease]
    : [editRelease, cancelRelease];
  const buttons = [
    recipients && createButton("Rehearse", () => rehearseCurrentRelease(name)),
    createButton(finalDeadlineMs ? "Move the final deadline" : "Change", () => changeRelease(name)),
    createButton("Cancel release", () => cancel(name), "destructive"),
  ];
  return createRow({
    icon: "clock",
    title: formatName(name),
    badges: [
      createStateBadge(release),
      anonymous && createBadge("neutral", "Anonymous"),
      finalDeadlineMs !== undefined && createBadge("neutral", "Locked"),
    ],
    details: [
      countdown,
      recipientText && createHint(`To ${recipientText}`),
      deadline_unix_ms !== undefined && createHint(`Deadline: ${formatTime(deadline_unix_ms)}`),
      finalDeadlineMs !== undefined &&
        createHint(`Final deadline, which no check-in postpones: ${formatTime(finalDeadlineMs)}`),
      release.state === "fired"
        ? createHint("The recipients can collect it. This cannot be undone.")
        : interval_ms !== undefined &&
          createHint(`Each check-in gives you ${formatDuration(interval_ms)}.`),
      release.error && createHint(formatFailure({ kind: "error", message: release.error })),
    ],
    buttons: release.state === "fired" ? [] : buttons,
  });
}

/** @param {ListedRelease} release */
function formatCountdown(release) {
  const remainingMs = getRemainingMs(release);
  if (remainingMs === Infinity) return "";
  const text = remainingMs > 0 ? `${formatDuration(remainingMs)} left` : "Overdue";
  return isReleaseCurrent(release) ? text : `${text}, as last known`;
}

export function createReleasesView() {
  /** @type {HTMLElement[]} */
  let countdowns = [];
  const updateCountdowns = () =>
    releases.value.items.forEach((release, index) => {
      countdowns[index].textContent = formatCountdown(release);
    });
  const content = createDynamicContent([releases, profile], () => {
    const { items, failure, isLoading } = releases.value;
    countdowns = items.map(() => createElement("p", { className: "countdown", role: "timer" }));
    updateCountdowns();
    const absentText = isListCurrent(releases.value)
      ? "You have set no release."
      : "This device knows of no release.";
    const emptyText = isLoading ? "Looking for your releases…" : absentText;
    const rows = items.map((release, index) => createReleaseRow(release, countdowns[index]));
    return [
      failure && createNotice("warning", formatFailure(failure)),
      createList("Releases", rows),
      !failure && items.length === 0 && createEmptyState("clock", emptyText),
    ];
  });
  setInterval(updateCountdowns, 1000);
  const header = createHeader(
    "Releases",
    "If you do not check in before a deadline, the network gives the record to its recipients.",
    createButton("Refresh", () => refreshReleases()),
    createButton("New release", () => editRelease(), "primary"),
  );
  return [header, content, createAbsenceCard()];
}
