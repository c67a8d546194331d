import assert from "node:assert/strict";
import { test } from "node:test";

import { formatFailure } from "../../../src/ui/page/format.js";

test("an unreachable network is explained by its cause, without the guards' addresses", () => {
  const reasons = "192.0.2.1:7400: Network is unreachable (os error 101)";
  for (const cause of [
    "",
    "this device has no IPv4 route to the guards",
    "the proxy is down or cannot connect",
  ]) {
    const message = `no guard is reachable: ${cause ? `${cause} (${reasons})` : reasons}`;
    const expected = `The network is unreachable${cause && `: ${cause}`}.`;
    assert.equal(formatFailure({ kind: "error", message }), expected);
  }
});
