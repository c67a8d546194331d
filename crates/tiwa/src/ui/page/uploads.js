// Saves dropped or chosen files and directories. The browser streams them from disk.

import { sendTransfer, toFailure } from "./api.js";
import { runWithConsent } from "./consent.js";
import { createButton, showDialog, showMessage } from "./controls.js";
import { createElement, createNotice, createParagraph } from "./dom.js";
import { formatFailure, formatName } from "./format.js";
import { refreshRecords } from "./refresh.js";
import { records } from "./store.js";
import { enqueueTransfer } from "./transfers.js";

/** @import { StoredRecord } from "./types.js" */

/**
 * A file, or without `file` a directory. The first component of `path` names the record.
 * @typedef {{path: string[], file?: File}} UploadEntry
 */

const MAX_RECORDS_PER_SELECTION = 200;

/** @param {string} name */
function findRecord(name) {
  return records.value.items.find((record) => record.name === name.normalize("NFC"));
}

/** @param {string} name */
function confirmOverwrite(name) {
  const warning = "This record has a release. Its recipients would get the new content.";
  return showDialog({
    title: "Replace this record?",
    content: [
      createParagraph(`“${formatName(name)}” already exists. Its current content would be lost.`),
      findRecord(name)?.has_release && createNotice("warning", warning),
    ],
    submitLabel: "Replace",
    isDestructive: true,
  });
}

/**
 * @param {string} name
 * @param {UploadEntry[]} entries
 */
function uploadRecord(name, entries) {
  const files = entries.flatMap((entry) => entry.file ?? []);
  const is_directory = entries.some(({ path, file }) => path.length > 1 || !file);
  const size_bytes = files.reduce((total, file) => total + file.size, 0);
  const listing = entries
    .filter(({ path }) => path.length > 1)
    .map(({ path, file }) => ({ path: path.slice(1).join("/"), size_bytes: file?.size }));
  enqueueTransfer("upload", { name, size_bytes, is_directory }, async (transfer_id) => {
    /** @type {(overwrite: boolean) => Promise<StoredRecord>} */
    const sendRecord = async (overwrite) => {
      if (overwrite && !(await confirmOverwrite(name))) {
        throw new Error("not saved; the existing record is unchanged");
      }
      const header = { transfer_id, name, overwrite, entries: is_directory ? listing : null };
      return runWithConsent(name, (accepted_warnings) => {
        const headerLine = `${JSON.stringify({ ...header, accepted_warnings })}\n`;
        return sendTransfer("upload", new Blob([headerLine, ...files]));
      });
    };
    const existing = findRecord(name);
    const saved = await sendRecord(existing !== undefined)
      .finally(() => refreshRecords("cached"))
      .catch((error) => {
        if (toFailure(error).kind !== "already_exists") throw error;
        return sendRecord(true).finally(() => refreshRecords("cached"));
      });
    if (existing?.has_release && !saved.has_release) {
      throw new Error("saved, but the record no longer has a release; set one again");
    }
    return { text: "Saved on the network." };
  });
}

/** @param {UploadEntry[]} entries */
function uploadEntries(entries) {
  // A fixed order gives a repeated upload the same chunks, so that it resumes.
  entries.sort((left, right) => (left.path.join("\0") < right.path.join("\0") ? -1 : 1));
  const entriesByName = Map.groupBy(entries, (entry) => entry.path[0]);
  if (entriesByName.size > MAX_RECORDS_PER_SELECTION) {
    throw new Error(
      `over ${MAX_RECORDS_PER_SELECTION} items are selected; save their folder instead`,
    );
  }
  for (const [name, group] of entriesByName) {
    if (group.filter((entry) => entry.path.length === 1).length > 1) {
      throw new Error(`two items are named “${formatName(name)}”; rename one of them`);
    }
  }
  entriesByName.forEach((group, name) => uploadRecord(name, group));
}

/**
 * @param {FileSystemEntry} entry
 * @param {string[]} parentPath
 * @returns {Promise<UploadEntry[]>}
 */
async function listEntries(entry, parentPath) {
  const path = [...parentPath, entry.name];
  if (entry.isFile) {
    const fileEntry = /** @type {FileSystemFileEntry} */ (entry);
    return [
      { path, file: await new Promise((resolve, reject) => fileEntry.file(resolve, reject)) },
    ];
  }
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  /** @type {UploadEntry[][]} */
  const listings = [[{ path }]];
  for (;;) {
    /** @type {FileSystemEntry[]} Each call returns at most 100 entries. */
    const batch = await new Promise((resolve, reject) => reader.readEntries(resolve, reject));
    if (batch.length === 0) return listings.flat();
    listings.push(...(await Promise.all(batch.map((child) => listEntries(child, path)))));
  }
}

/** @param {DataTransferItem} item */
async function listDroppedItem(item) {
  const entry = item.webkitGetAsEntry();
  if (!entry) throw new Error("a dropped item is not a file on this device; save it to disk first");
  return listEntries(entry, []);
}

/**
 * Makes the whole window a drop target.
 * @param {() => void} onDrop
 */
export function acceptDroppedFiles(onDrop) {
  const hasFiles = (/** @type {DragEvent} */ event) =>
    Boolean(event.dataTransfer?.types.includes("Files") && !document.querySelector("dialog"));
  const { classList } = document.body;
  window.addEventListener("dragover", (event) => classList.toggle("dragging", hasFiles(event)));
  window.addEventListener("dragleave", () => classList.remove("dragging"));
  window.addEventListener("drop", async (event) => {
    classList.remove("dragging");
    if (!hasFiles(event)) return;
    onDrop();
    const items = [...(event.dataTransfer?.items ?? [])].filter((item) => item.kind === "file");
    try {
      uploadEntries((await Promise.all(items.map(listDroppedItem))).flat());
    } catch (error) {
      showMessage("Nothing was saved", formatFailure(toFailure(error)));
    }
  });
}

/**
 * @param {string} label
 * @param {{multiple: true} | {webkitdirectory: true}} properties
 */
export function createUploadButton(label, properties) {
  return createButton(label, async () => {
    const input = createElement("input", { type: "file", ...properties });
    await new Promise((resolve) => {
      input.onchange = input.oncancel = resolve;
      input.click();
    });
    const getPath = (/** @type {File} */ file) => (file.webkitRelativePath || file.name).split("/");
    uploadEntries([...(input.files ?? [])].map((file) => ({ path: getPath(file), file })));
  });
}
