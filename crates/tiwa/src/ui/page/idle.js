// Tells the server that the owner is present, and shows what it watches once the owner has left.

import { callDevice } from "./api.js";
import { createButton } from "./controls.js";
import { createDynamicContent, createHint, createNotice } from "./dom.js";
import { formatCount, formatFailure, formatTime } from "./format.js";
import { notifyOnNewKeys } from "./notifications.js";
import { activeTaskCount, idleWatch } from "./store.js";

const MIN_REPORT_INTERVAL_MS = 1000;

export function startActivityReports() {
  let reportTimeMs = -Infinity;
  const reportActivity = () => {
    if (performance.now() - reportTimeMs < MIN_REPORT_INTERVAL_MS) return;
    reportTimeMs = performance.now();
    callDevice("report_activity").catch(() => {});
  };
  for (const type of ["pointerdown", "keydown", "wheel", "drop"]) {
    addEventListener(type, reportActivity, { capture: true, passive: true });
  }
  setInterval(() => activeTaskCount.value > 0 && reportActivity(), 2 * MIN_REPORT_INTERVAL_MS);
}

function createWatchNotices() {
  if (!idleWatch.value) {
    return [createHint("Deadlines keep running, and your inbox is not being watched.")];
  }
  const { arrival_count, approaching_deadlines_ms: [deadlineMs] = [], failure } = idleWatch.value;
  document.title = arrival_count ? `(${arrival_count}) Tiwa` : "Tiwa";
  const text = "Tiwa locked itself while idle. It still watches your inbox and your deadlines.";
  return [
    createNotice(
      "neutral",
      text,
      createButton("Stop watching", () => callDevice("lock"), "quiet"),
    ),
    deadlineMs !== undefined &&
      createNotice(
        "danger",
        `Unlock and check in. Last known deadline: ${formatTime(deadlineMs)}.`,
      ),
    !!arrival_count &&
      createNotice("warning", `New in your inbox: ${formatCount(arrival_count, "release")}.`),
    failure && createNotice("warning", formatFailure(failure)),
  ];
}

export function createWatchStatus() {
  notifyOnNewKeys("Something new is in your inbox.", [idleWatch], () =>
    idleWatch.value?.arrival_count ? [String(idleWatch.value.arrival_count)] : [],
  );
  notifyOnNewKeys("A deadline is approaching. Check in.", [idleWatch], () =>
    (idleWatch.value?.approaching_deadlines_ms ?? []).map(String),
  );
  return createDynamicContent([idleWatch], createWatchNotices);
}
