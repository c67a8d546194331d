// The link rate is so low that the guard refuses part of a large upload.

import path from "node:path";

import { getVariable } from "./device.js";
import { defineStep, startPreparedDevice } from "./scenario.js";

const owner = await startPreparedDevice();

defineStep("an upload to a busy network shows a notice until its retries succeed", async () => {
  await owner.dropPaths(path.resolve(getVariable("TIWA_TEST_PREPARED_HOME"), "../case"));
  const notice = owner.findText("The network is busy.");
  await notice.waitFor();
  await owner.checkLayout("busy");
  await owner.findButton("Delete: case").waitFor();
  await notice.waitFor({ state: "hidden" });
});
