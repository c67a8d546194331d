// Views and downloads records and releases. The server writes downloads itself, so their content
// and names reach neither the browser's cache nor its download history.

import { callVault, sendTransfer, toFailure } from "./api.js";
import { createButton, showDialog, showMessage } from "./controls.js";
import { createElement, createParagraph } from "./dom.js";
import { formatName } from "./format.js";
import { transferQueue } from "./transfers.js";

/** @import { ContentSource, ContentSummary } from "./types.js" */

const TEXT_NAME_PATTERN = /\.(txt|md|csv|json|eml|log|html?|xml|svg)$/i;

/**
 * Calls `readSource`. If the record is unconfirmed, it offers the surviving version instead.
 * @template T
 * @param {ContentSource} source
 * @param {(source: ContentSource) => Promise<T>} readSource
 */
async function readLatestOrSurviving(source, readSource) {
  try {
    return await readSource(source);
  } catch (error) {
    if (toFailure(error).kind !== "unconfirmed" || !("record" in source)) throw error;
    const isAccepted = await showDialog({
      title: "The latest version is unconfirmed",
      content: [createParagraph("Too many peers are missing. The surviving version may be older.")],
      submitLabel: "Use the surviving version",
    });
    if (!isAccepted) throw error;
    return readSource({ surviving_record: source.record });
  }
}

/**
 * @param {ContentSource} contentSource
 * @param {ContentSummary} content
 */
export function createContentButtons(contentSource, content) {
  const viewText = async () => {
    const text = await readLatestOrSurviving(contentSource, (source) =>
      callVault("read_text", { source }),
    );
    await showMessage(
      formatName(content.name),
      createElement("pre", { tabIndex: 0, dir: "auto" }, text),
    );
  };
  const downloadContent = async (/** @type {string} */ transfer_id) => {
    const { path, rename_list_path } = await readLatestOrSurviving(contentSource, (source) =>
      sendTransfer("download", { transfer_id, source }),
    );
    const button = createButton("Open folder", () => callVault("open_output_directory"));
    const warning = rename_list_path && `Some names were changed; see ${rename_list_path}`;
    return { text: `Downloaded, unencrypted, to ${path}`, warning, button };
  };
  const isText = !content.is_directory && TEXT_NAME_PATTERN.test(content.name);
  return [
    isText && createButton("View", viewText),
    createButton(
      "Download",
      () =>
        void transferQueue.addTransfer({
          direction: "download",
          content,
          runAttempt: downloadContent,
        }),
    ),
  ];
}

/**
 * Its button updates the downloaded copy of a directory record.
 * @param {ContentSummary} content
 */
export function createUpdateButton(content) {
  const runAttempt = async (/** @type {string} */ transfer_id) => {
    const request = { transfer_id, source: { record: content.name }, is_update: true };
    const { path, written_count, removed_count, kept_count } = await sendTransfer(
      "download",
      request,
    );
    return {
      text: `Updated ${path}: ${written_count} written, ${removed_count} removed, ${kept_count} local changes kept.`,
    };
  };
  return createButton(
    "Update copy",
    () => void transferQueue.addTransfer({ direction: "download", content, runAttempt }),
  );
}
