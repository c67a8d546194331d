// Saves dropped or chosen files and directories. The browser streams them from disk.

import { callVault, sendTransfer, toFailure } from "./api.js";
import { runWithConsent } from "./consent.js";
import { createButton, createField, showDialog, showMessage } from "./controls.js";
import { createElement, createNotice, createParagraph } from "./dom.js";
import { formatFailure, formatName, formatNames } from "./format.js";
import { refreshRecords } from "./refresh.js";
import { getChosenPath, listDroppedItem } from "./selection.js";
import { records } from "./store.js";
import { transferQueue } from "./transfers.js";

/** @import { UploadEntry } from "./selection.js" */
/** @import { StoredRecord } from "./types.js" */

const MAX_RECORDS_PER_SELECTION = 200;
const CHOOSER_WARNING =
  "The browser's folder chooser omits empty subfolders, and splits a folder's name at each \\. " +
  "If this folder has either, drop it here instead.";

/** @type {{names: string[], answer: Promise<boolean>} | undefined} Until its dialog opens. */
let overwriteQuestion;
/** Patterns of `tiwa put --exclude`, separated by commas. They last until the page is closed. */
let exclusionText = "";

export function createExclusionField() {
  const input = createElement("input", { value: exclusionText, placeholder: "*.tmp, cache" });
  input.oninput = () => (exclusionText = input.value);
  return createField("Skip these names inside a folder", input);
}

/** @param {UploadEntry[]} entries */
async function removeExcludedEntries(entries) {
  const patterns = exclusionText.split(",").flatMap((pattern) => pattern.trim() || []);
  if (patterns.length === 0) return entries;
  const paths = entries.map(({ path }) => path.slice(1).join("/"));
  /** @type {boolean[]} */
  const matches = await callVault("match_exclusions", { patterns, paths });
  return entries.filter((_, index) => !matches[index]);
}

/** @param {string} name */
function findRecord(name) {
  return records.value.items.find((record) => record.name === name.normalize("NFC"));
}

/** @param {string[]} names */
function showOverwriteDialog(names) {
  const releasedNames = names.filter((name) => {
    const record = findRecord(name);
    return record?.has_release && !record.is_fired;
  });
  const warning = `Recipients would get the new content of ${formatNames(releasedNames)}.`;
  return showDialog({
    title: names.length > 1 ? `Replace ${names.length} records?` : "Replace this record?",
    content: [
      createParagraph(`You would lose the current content of ${formatNames(names)}.`),
      releasedNames.length > 0 && createNotice("warning", warning),
    ],
    submitLabel: "Replace",
    cancelLabel: "Skip",
    isDestructive: true,
  });
}

/**
 * The calls that one selection or one retry makes share a dialog.
 * @param {string} name
 */
function confirmOverwrite(name) {
  if (!overwriteQuestion) {
    /** @type {string[]} */
    const names = [];
    const answer = Promise.resolve().then(() => {
      overwriteQuestion = undefined;
      return showOverwriteDialog(names);
    });
    overwriteQuestion = { names, answer };
  }
  overwriteQuestion.names.push(name);
  return overwriteQuestion.answer;
}

/**
 * Fails if the browser refuses to read one of `files`, which a request reports only as interrupted.
 * @param {File[]} files
 */
async function checkFilesReadable(files) {
  for (const file of files) {
    await file
      .slice(0, 1)
      .arrayBuffer()
      .catch(() => {
        throw new Error(
          `not saved: “${formatName(file.name)}” has changed or is unreadable; choose it again`,
        );
      });
  }
}

/**
 * @param {string} name
 * @param {UploadEntry[]} entries
 * @param {{answers?: Map<string, boolean>, warning?: string}} selection
 */
function uploadRecord(name, entries, { answers, warning }) {
  const files = entries.flatMap((entry) => entry.file ?? []);
  const is_directory = entries.some(({ path, file }) => path.length > 1 || !file);
  const size_bytes = files.reduce((total, file) => total + file.size, 0);
  const listing = entries
    .filter(({ path }) => path.length > 1)
    .map(({ path, file }) => ({
      path: path.slice(1).join("/"),
      size_bytes: file?.size,
      modified_unix_ms: file?.lastModified,
    }));
  let [overwrite, hasConflicted, is_release_shown] = [false, false, false];

  async function confirmStart() {
    // A retry asks again, since the user may have declined.
    answers?.clear();
    overwrite = hasConflicted || findRecord(name) !== undefined;
    is_release_shown = findRecord(name)?.has_release ?? false;
    return !overwrite || confirmOverwrite(name);
  }

  /** @param {string} transfer_id */
  async function runAttempt(transfer_id) {
    const hadRelease = findRecord(name)?.has_release;
    const header = {
      transfer_id,
      name,
      overwrite,
      is_release_shown,
      size_bytes,
      entries: is_directory ? listing : null,
    };
    /** @type {(accepted_warnings: string[]) => Promise<StoredRecord>} */
    const sendRecord = async (accepted_warnings) => {
      const headerLine = `${JSON.stringify({ ...header, accepted_warnings })}\n`;
      try {
        // The server compares the two passes, to detect a file that changes while it is read.
        return await sendTransfer("upload", new Blob([headerLine, ...files, ...files]));
      } catch (error) {
        const { kind } = toFailure(error);
        hasConflicted = kind === "already_exists";
        if (kind === "disconnected") await checkFilesReadable(files);
        throw error;
      }
    };
    const saved = await runWithConsent(name, sendRecord, answers).finally(() =>
      refreshRecords("cached"),
    );
    const releaseWarning = "The record no longer has a release. Set one again.";
    return {
      text: `Saved on the network${saved.merged ? ", with the changes of another device" : ""}.`,
      warning: hadRelease && !saved.has_release ? releaseWarning : warning,
    };
  }

  const content = { name, size_bytes, is_directory };
  transferQueue.addTransfer({ direction: "upload", content, confirmStart, runAttempt });
}

/**
 * @param {UploadEntry[]} entries
 * @param {string} [warning] Shown with each saved record.
 */
async function uploadEntries(entries, warning) {
  entries = await removeExcludedEntries(entries);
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
  const answers = entriesByName.size > 1 ? new Map() : undefined;
  entriesByName.forEach((group, name) => uploadRecord(name, group, { answers, warning }));
}

/**
 * Makes the whole window a drop target.
 * @param {() => void} onDrop
 */
export function acceptDroppedFiles(onDrop) {
  const hasFiles = (/** @type {DragEvent} */ event) =>
    Boolean(event.dataTransfer?.types.includes("Files") && !document.querySelector("dialog[open]"));
  const { classList } = document.body;
  window.addEventListener("dragover", (event) => classList.toggle("dragging", hasFiles(event)));
  window.addEventListener("dragleave", () => classList.remove("dragging"));
  window.addEventListener("drop", async (event) => {
    classList.remove("dragging");
    if (!hasFiles(event)) return;
    onDrop();
    const items = [...(event.dataTransfer?.items ?? [])].filter((item) => item.kind === "file");
    try {
      await uploadEntries((await Promise.all(items.map(listDroppedItem))).flat());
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
    /** @type {Event} */
    const event = await new Promise((resolve) => {
      input.onchange = input.oncancel = resolve;
      input.click();
    });
    const entries = [...(input.files ?? [])].map((file) => ({ path: getChosenPath(file), file }));
    if (event.type === "change" && entries.length === 0) {
      throw new Error("nothing was saved, because the browser found no file");
    }
    await uploadEntries(entries, input.webkitdirectory ? CHOOSER_WARNING : undefined);
  });
}
