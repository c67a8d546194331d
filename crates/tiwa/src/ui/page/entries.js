// Lists the files of a saved directory, each of which can be viewed or downloaded by itself.

import { callVault } from "./api.js";
import { createContentButtons } from "./content.js";
import { createField, showMessage } from "./controls.js";
import { createElement, createHint, createList, createRow, replaceContent } from "./dom.js";
import { describeContent, formatCount, formatName } from "./format.js";

/** @import { ContentSummary } from "./types.js" */

/** A directory can have 100,000 files, and the search finds the others. */
const MAX_ROW_COUNT = 100;

/**
 * @param {string} recordName
 * @param {ContentSummary} entry Its `name` is the path in the record.
 */
function createEntryRow(recordName, entry) {
  return createRow({
    icon: "file",
    title: formatName(entry.name),
    details: [createHint(describeContent(entry))],
    buttons: createContentButtons({ entry: [recordName, entry.name] }, entry),
  });
}

/** @param {string} name */
export async function showFiles(name) {
  /** @type {ContentSummary[]} */
  const entries = await callVault("list_files", { name });
  const searchInput = createElement("input", { type: "search" });
  const results = createElement("div", "stack");
  const showMatches = () => {
    const query = searchInput.value.trim().normalize().toLowerCase();
    const matches = entries.filter((entry) => entry.name.normalize().toLowerCase().includes(query));
    const rows = matches.slice(0, MAX_ROW_COUNT).map((entry) => createEntryRow(name, entry));
    const suffix = matches.length > rows.length ? `, of which ${rows.length} are shown` : "";
    replaceContent(
      results,
      createHint(formatCount(matches.length, "file") + suffix),
      createList("Files", rows),
    );
  };
  searchInput.oninput = showMatches;
  showMatches();
  await showMessage(
    formatName(name),
    createElement("div", "stack", createField("Search by path", searchInput), results),
  );
}
