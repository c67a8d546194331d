// The dialogs that set and rehearse a release.

import { ApiError, callVault } from "./api.js";
import { parseLocalTime } from "./clock.js";
import { runWithConsent } from "./consent.js";
import { createChoice, createField, showDialog, showMessage } from "./controls.js";
import { createDefinitions, createElement, createNotice, createParagraph } from "./dom.js";
import {
  describeContent,
  formatDuration,
  formatName,
  formatRecipients,
  formatTime,
} from "./format.js";
import { confirmReleaseCode, createLockFields } from "./locked-releases.js";
import { confirmPhrase } from "./phrase.js";
import { createRecipientFields } from "./recipients.js";
import { refreshAfterChange } from "./refresh.js";
import { profile, records } from "./store.js";

/** @import { ReleasePlan, ReleaseReport } from "./types.js" */

const DEFAULT_INTERVAL_MS = 7 * 86_400_000;

/** @param {number} [currentIntervalMs] Of the release that is being changed. */
function createDeadlineFields(currentIntervalMs) {
  const isNew = currentIntervalMs === undefined;
  const intervalMs = currentIntervalMs ?? DEFAULT_INTERVAL_MS;
  const isUnchanged = createElement("input", { type: "radio", name: "deadline", checked: !isNew });
  const isRelative = createElement("input", { type: "radio", name: "deadline", checked: isNew });
  const isAbsolute = createElement("input", { type: "radio", name: "deadline" });
  const duration = createElement("input", { required: true, value: formatDuration(intervalMs) });
  const time = createElement("input", { type: "datetime-local", required: true });
  const durationField = createField(
    "Time between check-ins",
    duration,
    "For example 36 hours, 3 days or 2 weeks.",
  );
  const timeField = createField("First deadline", time, "In this device's time zone.");
  const applyMode = () => {
    durationField.hidden = duration.disabled = !isRelative.checked;
    timeField.hidden = time.disabled = !isAbsolute.checked;
  };
  applyMode();
  const modes = createElement(
    "div",
    { className: "segmented", onchange: applyMode },
    !isNew && createChoice("Keep", isUnchanged),
    createChoice("After a period", isRelative),
    createChoice("On a date", isAbsolute),
  );
  const legend = createElement("legend", {}, "Deadline");
  return {
    element: createElement("fieldset", {}, legend, modes, durationField, timeField),
    getDeadline() {
      // The server's time zone may differ from the browser's.
      if (isAbsolute.checked) return { at: parseLocalTime(time.value).toISOString() };
      return isRelative.checked ? { after: duration.value } : null;
    },
  };
}

/** @param {ReleasePlan} plan */
async function reviewPlan(plan) {
  const removed = plan.replaced_recipients.filter((address) => !plan.recipients.includes(address));
  const { release_code: code, final_deadline_unix_ms: finalDeadlineMs } = plan;
  const submitPlan = (/** @type {string | undefined} */ release_code = undefined) =>
    callVault("set_release", { plan_id: plan.plan_id, release_code }).finally(() =>
      refreshAfterChange(plan.record.name),
    );
  const isAccepted = await showDialog({
    title: "Review the release",
    content: [
      createDefinitions({
        Record: `${formatName(plan.record.name)} (${describeContent(plan.record)})`,
        Recipients: formatRecipients(plan.recipients, profile.value),
        "No longer to": formatRecipients(removed, profile.value),
        Sender: plan.anonymous ? "Anonymous" : "Signed with your fingerprint",
        "First deadline": formatTime(plan.deadline_unix_ms),
        "Check in every": formatDuration(plan.interval_ms),
        "Final deadline": finalDeadlineMs ? formatTime(finalDeadlineMs) : "",
      }),
      createNotice("warning", "After a missed deadline, the release cannot be undone."),
    ],
    submitLabel: code ? "Show the release code" : "Set the release",
    cancelLabel: "Back",
    onSubmit: () => code ?? submitPlan(),
  });
  return isAccepted && code ? confirmReleaseCode(code, submitPlan) : isAccepted;
}

/**
 * Reads the release from the network, since another device may have changed the cached one.
 * @param {string} name
 * @param {"review_release" | "refresh_record"} method The first counts the terms as seen, so it is only
 *   for a dialog that shows them.
 */
async function readCurrentRelease(name, method) {
  /** @type {ReleaseReport} */
  const report = await callVault(method, { name });
  const release = report.releases?.find((item) => !item.final_deadline_unix_ms);
  const isUnreadable = ["unavailable", "unconfirmed"].includes(report.failure?.kind ?? "");
  if (release ? !(release.is_confirmed && release.recipients) : isUnreadable) {
    throw new ApiError({ kind: "unavailable", message: "the current terms could not be read" });
  }
  return release;
}

/** @param {string} [name] The record. Without it, the user chooses one that has no release. */
export async function editRelease(name) {
  const candidates = records.value.items.filter((record) => !record.has_release);
  const names = name === undefined ? candidates.map((record) => record.name) : [name];
  if (names.length === 0) {
    await showMessage("No record to release", "Save a file or a folder under Records first.");
    return;
  }
  if (!(await confirmPhrase())) return;
  const current = name === undefined ? undefined : await readCurrentRelease(name, "review_release");
  const options = names.map((value) => createElement("option", { value }, formatName(value)));
  const recordSelect = createElement("select", {}, ...options);
  const recipients = createRecipientFields(current?.recipients ?? []);
  const deadline = createDeadlineFields(current?.interval_ms);
  const anonymous = createElement("input", { type: "checkbox", checked: current?.anonymous });
  const lock = createLockFields();
  const initialAddresses = current?.recipients?.toSorted().join();
  /** @type {ReleasePlan | undefined} */
  let plan;
  const termsDialog = {
    title: current ? "Change the release" : "New release",
    content: [
      createField("Record", recordSelect),
      recipients.element,
      deadline.element,
      createChoice("Send anonymously, so that recipients cannot verify the sender", anonymous),
      lock.element,
    ],
    submitLabel: "Review",
    async onSubmit() {
      const addresses = recipients.getAddresses();
      // A term that was not edited is null, so that the server keeps its latest value.
      const change = {
        name: recordSelect.value,
        recipients: addresses.toSorted().join() === initialAddresses ? null : addresses,
        deadline: deadline.getDeadline(),
        final_deadline: lock.getFinalDeadline(),
        anonymous: anonymous.checked === Boolean(current?.anonymous) ? null : anonymous.checked,
      };
      plan = await runWithConsent(change.name, (accepted_warnings) =>
        callVault("plan_release", { ...change, accepted_warnings }),
      );
    },
  };
  while (await showDialog(termsDialog)) {
    if (plan && (await reviewPlan(plan))) return;
  }
}

/** @param {string} name */
export async function rehearseCurrentRelease(name) {
  const release = await readCurrentRelease(name, "refresh_record");
  if (release?.recipients) await rehearseRelease(release.recipients, release.anonymous ?? false);
  else await showMessage("No release to rehearse", "Another device has cancelled this release.");
}

/**
 * @param {string[]} recipients
 * @param {boolean} anonymous
 */
export async function rehearseRelease(recipients, anonymous) {
  const names = formatRecipients(recipients, profile.value);
  const isSent = await showDialog({
    title: "Rehearse a release",
    content: [
      createParagraph(`${names} will receive a test that is marked as a rehearsal.`),
      createParagraph("It holds none of your records, and changes no deadline."),
    ],
    submitLabel: "Send the rehearsal",
    onSubmit: () => callVault("rehearse_release", { recipients, anonymous }),
  });
  if (isSent) {
    await showMessage(
      "Rehearsal sent",
      "Ask each recipient to confirm that it reaches their inbox.",
    );
  }
}
