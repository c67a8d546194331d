// The cluster has restarted without 3 members of the committee of `notes.txt`.

import assert from "node:assert/strict";

import { defineStep, startPreparedDevice } from "./scenario.js";

const owner = await startPreparedDevice();

defineStep("an unconfirmed record is shown only after its owner accepts that", async () => {
  await owner.clickButtons("View: notes.txt", "Use the surviving version");
  assert.equal(await owner.page.locator("pre").textContent(), "surviving text");
  await owner.clickButtons("Close");
});

defineStep("a failed check-in stays in the bar after a reload", async () => {
  const failure = owner.page
    .locator(".check-in.danger")
    .getByRole("alert")
    .getByText(/NOT.*GMT/);
  await owner.clickButtons("Check in");
  const text = await failure.textContent();
  await owner.page.reload();
  await owner.clickButtons("Later");
  assert.equal(await failure.textContent(), text);
});
