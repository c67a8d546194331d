import assert from "node:assert/strict";
import { test } from "node:test";

import { OUTAGE, serveCalls } from "./environment.js";
import { parseLocalTime } from "../../../src/ui/page/clock.js";
import { rehearseCurrentRelease } from "../../../src/ui/page/release-dialogs.js";

test("a rehearsal reads the release without counting its terms as reviewed", async () => {
  /** @type {string[]} */
  const methods = [];
  serveCalls(({ method }) => {
    methods.push(method);
    return { releases: [], failure: OUTAGE };
  });
  await assert.rejects(rehearseCurrentRelease("will"), /could not be read/);
  assert.deepEqual(methods, ["refresh_record"]);
});

test("a local time is refused only if a clock change skips or repeats it", () => {
  process.env.TZ = "Europe/Berlin";
  for (const text of ["2031-03-30T02:00", "2031-03-30T02:59", "2031-10-26T02:30"]) {
    assert.throws(() => parseLocalTime(text), /clock change/, text);
  }
  for (const [text, expected] of [
    ["2031-03-30T01:59", "2031-03-30T00:59Z"],
    ["2031-03-30T03:00", "2031-03-30T01:00Z"],
    ["2031-10-26T03:00", "2031-10-26T02:00Z"],
    ["2031-07-01T00:00", "2031-06-30T22:00Z"],
  ]) {
    assert.deepEqual(parseLocalTime(text), new Date(expected));
  }
});
