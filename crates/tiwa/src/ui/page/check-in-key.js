// Check-ins while the owner is away: one long postponement, and the check-in key.

import { callVault, checkInAsGuest } from "./api.js";
import { parseLocalTime } from "./clock.js";
import { createButton, createField, readTextFile, showDialog, showMessage } from "./controls.js";
import {
  createActions,
  createCard,
  createElement,
  createHint,
  createNotice,
  createParagraph,
} from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { refreshReleases } from "./refresh.js";
import { runActiveTask } from "./store.js";

/** @import { Child } from "./dom.js" */
/** @import { Release } from "./types.js" */

const GUEST_TITLE = "Check in for someone";

async function postponeReleases() {
  const time = createElement("input", { type: "datetime-local", required: true });
  let until = "";
  const isConfirmed = await showDialog({
    title: "Postpone all releases",
    content: [
      createField("Until", time, "Your usual intervals then apply again."),
      createNotice(
        "warning",
        "Nothing is released before then, even if you are arrested, except at a final deadline. " +
          "Only changing a release's deadline brings it forward again.",
      ),
    ],
    submitLabel: "Postpone",
    onSubmit: () => (until = parseLocalTime(time.value).toISOString()),
  });
  // The check-in bar shows the progress and the outcome.
  if (isConfirmed) await refreshReleases("check_in", { until });
}

async function showKey() {
  /** @type {string} */
  const key = await callVault("issue_check_in_key");
  await showDialog({
    title: "Your check-in key",
    content: [
      createParagraph(
        "These 12 words postpone all your releases, later ones too, from any computer with Tiwa. " +
          "They read no name, content or recipient.",
      ),
      createElement("ol", "phrase", ...key.split(" ").map((word) => createElement("li", {}, word))),
      createNotice("warning", "Whoever has them can keep your releases from firing."),
    ],
    submitLabel: "Close",
    cancelLabel: null,
  });
}

async function revokeKey() {
  let summary = "";
  const isRevoked = await showDialog({
    title: "Revoke the check-in key?",
    content: [createParagraph("Its words then postpone nothing. This also checks in.")],
    submitLabel: "Revoke",
    isDestructive: true,
    onSubmit: async () =>
      (summary = await runActiveTask(() => callVault("revoke_check_in_key")).finally(
        () => void refreshReleases(),
      )),
  });
  if (isRevoked) await showMessage("Check-in key", summary);
}

/** @param {Release[]} releases */
function describeKeyCheckIn(releases) {
  const deadlines = releases.flatMap((release) => release.deadline_unix_ms ?? []);
  const firedCount = releases.length - deadlines.length;
  const sentences = [
    releases.length === 0 && "The key's owner has no release.",
    deadlines.length > 0 &&
      `Check-in saved for ${formatCount(deadlines.length, "release")}. ` +
        `The next deadline is not before ${formatTime(Math.min(...deadlines))}.`,
    firedCount > 0 && `${formatCount(firedCount, "release")} had already fired.`,
  ];
  return sentences.filter(Boolean).join(" ");
}

/**
 * @param {(key: string) => Promise<{releases: Release[]}>} submitKey
 * @param {Child[]} otherFields
 */
async function checkInWithKey(submitKey, ...otherFields) {
  const key = createElement("textarea", { rows: 3, required: true });
  let summary = "";
  const isSaved = await showDialog({
    title: GUEST_TITLE,
    content: [createField("Check-in key", key, "The owner's 12 words."), ...otherFields],
    submitLabel: "Check in with the key",
    onSubmit: async () => (summary = describeKeyCheckIn((await submitKey(key.value)).releases)),
  });
  if (isSaved) await showMessage("Checked in", summary);
}

/** For a device that is not set up. */
export function createGuestButton() {
  const checkIn = () => {
    const networkFile = createElement("input", { type: "file", required: true });
    const proxy = createElement("input");
    return checkInWithKey(
      async (key) =>
        checkInAsGuest({
          key,
          network_toml: await readTextFile(networkFile),
          proxy: proxy.value.trim() || null,
        }),
      createField("The owner's network.toml", networkFile, "Nothing is stored on this device."),
      createField("Proxy (optional)", proxy, "With Tor Browser open, 127.0.0.1:9150."),
    );
  };
  return createButton(GUEST_TITLE, checkIn, "quiet");
}

export function createAbsenceCard() {
  const submitKey = (/** @type {string} */ key) =>
    runActiveTask(() => callVault("check_in_with_key", { key }));
  return createCard(
    "While you are away",
    createHint("Postpone everything once, or give a colleague a key that can only check in."),
    createActions(
      createButton("Postpone for a trip", postponeReleases),
      createButton("Show the key", showKey),
      createButton("Revoke the key", revokeKey),
      createButton(GUEST_TITLE, () => checkInWithKey(submitKey)),
    ),
  );
}
