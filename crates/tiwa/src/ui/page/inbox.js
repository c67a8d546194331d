// The releases that this user has received. The server watches the feeds.

import { callVault } from "./api.js";
import { createOwnKeysCard, editContact } from "./contacts.js";
import { createContentButtons } from "./content.js";
import { createButton } from "./controls.js";
import {
  createBadge,
  createDynamicContent,
  createElement,
  createEmptyState,
  createHeader,
  createHint,
  createKeyText,
  createList,
  createNotice,
  createRow,
} from "./dom.js";
import { describeContent, formatCount, formatFailure, formatName, formatTime } from "./format.js";
import { createPermissionPrompt } from "./notifications.js";
import { inboxScan, profile, Store } from "./store.js";

/** @import { ReceivedRelease } from "./types.js" */

/** @param {ReceivedRelease} release */
function createInboxRow(release) {
  const { id, sender, is_rehearsal } = release;
  const releaseTimeMs = profile.value.release_times_ms[id];
  const contact = sender && profile.value.contacts.find((item) => item.fingerprint === sender);
  return createRow({
    icon: is_rehearsal ? "check" : release.is_directory ? "directory" : "file",
    title: is_rehearsal ? "Rehearsal" : formatName(release.name),
    badges: [
      !release.is_read && createBadge("success", "New"),
      is_rehearsal && createBadge("neutral", "Test only"),
      !contact && createBadge("warning", sender ? "Unknown sender" : "Anonymous sender"),
    ],
    details: [
      contact
        ? createHint(
            "From ",
            createElement("strong", {}, contact.name),
            ", verified by fingerprint",
          )
        : sender && createHint("From ", createKeyText(sender)),
      createHint(
        is_rehearsal
          ? "Nothing was released. Tell the sender that this test arrived."
          : describeContent(release),
      ),
      createHint(
        releaseTimeMs
          ? `${is_rehearsal ? "Sent" : "Released"} in the 24 hours before ${formatTime(releaseTimeMs)}`
          : `First seen ${formatTime(release.received_unix_ms)}`,
      ),
      !contact && !is_rehearsal && createHint("Anyone can send you a file. Open it with care."),
    ],
    buttons: [
      ...(is_rehearsal ? [] : createContentButtons({ release: id }, release)),
      sender && !contact && createButton("Add contact", () => editContact({ fingerprint: sender })),
      !release.is_read &&
        createButton("Mark as read", () => callVault("mark_read", { id }), "quiet"),
    ],
  });
}

/** Returns why the list may be incomplete, `""` if it is complete, or `null` before any scan. */
function getScanWarning() {
  if (!inboxScan.value) return null;
  const { unopened_count, failure } = inboxScan.value;
  if (unopened_count > 0) {
    return `${formatCount(unopened_count, "release")} arrived, but cannot be read yet.`;
  }
  return failure ? `A release may be missing. ${formatFailure({ ...failure, kind: "error" })}` : "";
}

export function createInboxView() {
  const scanWarning = new Store(getScanWarning());
  const scanTime = createHint();
  inboxScan.subscribe(() => {
    const scan = inboxScan.value;
    scanWarning.setValue(getScanWarning());
    scanTime.textContent = scan
      ? `Last ${scan.failure ? "attempt" : "checked"}: ${formatTime(scan.time_unix_ms)}`
      : "Checking the network for releases…";
  });
  const content = createDynamicContent([profile, scanWarning], () => {
    const rows = profile.value.received_releases.map(createInboxRow).reverse();
    const isEmpty = rows.length === 0 && scanWarning.value === "";
    return [
      scanWarning.value && createNotice("warning", `${scanWarning.value} Tiwa keeps trying.`),
      createList("Inbox", rows),
      isEmpty && createEmptyState("inbox", "Nothing has been released to you."),
      scanTime,
      rows.length === 0 && createOwnKeysCard(),
    ];
  });
  const description = "Tiwa watches for releases while it is unlocked and this tab is open.";
  return [createHeader("Inbox", description, createPermissionPrompt()), content];
}
