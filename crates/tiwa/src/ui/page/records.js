// The list of records and the drop zone.

import { callVault } from "./api.js";
import { runWithConsent } from "./consent.js";
import { createContentButtons, createUpdateButton } from "./content.js";
import { createButton, createField, showDialog } from "./controls.js";
import {
  createActions,
  createBadge,
  createDynamicContent,
  createElement,
  createEmptyState,
  createHeader,
  createHint,
  createIcon,
  createList,
  createNotice,
  createParagraph,
  createRow,
} from "./dom.js";
import { showFiles } from "./entries.js";
import { describeContent, formatFailure, formatName } from "./format.js";
import {
  MAX_SHOWN_COUNT,
  refreshAfterChange,
  refreshRecord,
  refreshRecords,
  refreshShownRecords,
} from "./refresh.js";
import { editRelease } from "./release-dialogs.js";
import { createTokenNotice } from "./settings.js";
import { invitationFailure, profile, records, Store } from "./store.js";
import { createExclusionField, createUploadButton } from "./uploads.js";

/** @import { Failure, StoredRecord } from "./types.js" */

/** The search field appears from this many records. */
const MIN_SEARCHABLE_COUNT = 8;

/** @param {StoredRecord} record */
function removeRecord({ name, has_release }) {
  return showDialog({
    title: "Delete this record?",
    content: [
      createParagraph(`“${formatName(name)}” would be deleted permanently, for all your devices.`),
      has_release && createNotice("warning", "Its release would be cancelled too."),
    ],
    submitLabel: "Delete",
    isDestructive: true,
    onSubmit: () =>
      runWithConsent(name, (accepted_warnings) =>
        callVault("remove_record", { name, is_release_shown: has_release, accepted_warnings }),
      ).finally(() => refreshAfterChange(name)),
  });
}

/** @param {StoredRecord} record */
function renameRecord({ name, has_release }) {
  const input = createElement("input", { value: name, required: true });
  return showDialog({
    title: "Rename this record",
    content: [
      createField("New name", input),
      has_release && createHint("Its release keeps its recipients and its deadline."),
    ],
    submitLabel: "Rename",
    onSubmit: () =>
      runWithConsent(name, (accepted_warnings) =>
        callVault("rename_record", { name, new_name: input.value, accepted_warnings }),
      ).finally(() => Promise.all([name, input.value].map(refreshAfterChange))),
  });
}

/** @param {StoredRecord} record */
function createRecordRow(record) {
  const { name, has_release, is_fired } = record;
  if (record.is_unread) {
    const readRecord = () => refreshRecord(name).then(() => refreshRecords("cached"));
    return createRow({
      icon: "file",
      title: formatName(name),
      details: [createHint("Saved by another device")],
      buttons: [createButton("Show details", readRecord)],
    });
  }
  return createRow({
    icon: record.is_directory ? "directory" : "file",
    title: formatName(name),
    badges: [
      is_fired
        ? createBadge("neutral", "Released")
        : has_release && createBadge("success", "Release set"),
      record.unconfirmed && createBadge("warning", "Unconfirmed"),
    ],
    details: [createHint(describeContent(record))],
    buttons: [
      ...createContentButtons({ record: name }, record),
      !has_release && createButton("Set release", () => editRelease(name)),
      record.is_directory && createButton("Files", () => showFiles(name)),
      record.is_directory && createUpdateButton(record),
      !is_fired && createButton("Rename", () => renameRecord(record)),
      !is_fired && createButton("Delete", () => removeRecord(record), "destructive"),
    ],
  });
}

/** @param {Failure} failure */
function createFailureNotice(failure) {
  return createNotice(
    "warning",
    `This list may be incomplete or out of date. ${formatFailure(failure)}`,
    failure.kind === "unconfirmed" &&
      createButton("List what survives", () => refreshRecords("surviving")),
  );
}

export function createRecordsView() {
  const query = new Store("");
  const searchInput = createElement("input", { type: "search" });
  searchInput.oninput = () => query.setValue(searchInput.value.trim().normalize().toLowerCase());
  const searchField = createField("Search by name", searchInput);
  const listMatches = () =>
    records.value.items.filter((record) => record.name.toLowerCase().includes(query.value));
  const content = createDynamicContent([records, query], () => {
    const { items, failure, isLoading } = records.value;
    searchField.hidden = items.length < MIN_SEARCHABLE_COUNT && !query.value;
    const matches = listMatches();
    const emptyText = query.value ? "No name matches." : "You have saved no record.";
    return [
      failure && createFailureNotice(failure),
      createList("Records", matches.slice(0, MAX_SHOWN_COUNT).map(createRecordRow)),
      matches.length > MAX_SHOWN_COUNT &&
        createHint(`${MAX_SHOWN_COUNT} of ${matches.length} are shown. Search for the others.`),
      isLoading && createHint("Checking the network for your records…"),
      !isLoading && !failure && matches.length === 0 && createEmptyState("file", emptyText),
    ];
  });
  const header = createHeader(
    "Records",
    "Encrypted and spread over the network. Tiwa keeps no copy on this device.",
    createButton("Refresh", () => refreshShownRecords(listMatches().slice(0, MAX_SHOWN_COUNT))),
  );
  const dropZone = createElement(
    "div",
    "drop-zone",
    createIcon("upload"),
    createParagraph("Drop files or folders here to save them"),
    createActions(
      createUploadButton("Choose files", { multiple: true }),
      createUploadButton("Choose a folder", { webkitdirectory: true }),
    ),
    createExclusionField(),
  );
  const tokenNotice = createDynamicContent([profile, invitationFailure], () => [
    createTokenNotice(),
  ]);
  return [header, tokenNotice, dropZone, searchField, content];
}
