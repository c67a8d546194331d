// The link rate is so low that the guard refuses part of a large upload.

import { randomBytes } from "node:crypto";

import { defineStep, startPreparedDevice, writeInput } from "./scenario.js";

const owner = await startPreparedDevice();

defineStep("an upload to a busy network shows a notice until its retries succeed", async () => {
  await owner.dropPaths(writeInput("video.bin", randomBytes(6 << 20)));
  const notice = owner.findText("The network is busy.");
  await notice.waitFor();
  await owner.checkLayout("busy");
  await owner.findButton("Delete: video.bin").waitFor();
  await notice.waitFor({ state: "hidden" });
});
