// Lists the files and directories that the user has dropped or chosen.

/**
 * A file, or without `file` a directory. The first component of `path` names the record.
 * @typedef {{path: string[], file?: File}} UploadEntry
 */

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
export async function listDroppedItem(item) {
  const entry = item.webkitGetAsEntry();
  if (!entry) throw new Error("a dropped item is not a file on this device; save it to disk first");
  return listEntries(entry, []);
}

/**
 * Returns the path of a chosen file. In `webkitRelativePath`, Chromium turns each `\` into `/`.
 * @param {Pick<File, "name" | "webkitRelativePath">} file
 */
export function getChosenPath({ name, webkitRelativePath }) {
  const parentPath = webkitRelativePath.slice(0, -name.length - 1);
  return parentPath ? [...parentPath.split("/"), name] : [name];
}
