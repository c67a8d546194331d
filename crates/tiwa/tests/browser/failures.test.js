// Transfers and connections that fail. This file runs at the same time as `page.test.js`.

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";

import { getVariable, readTree } from "./device.js";
import { browser, defineStep, startDevice, startPreparedDevice, writeInput } from "./scenario.js";

const owner = await startPreparedDevice();
const newUser = await startDevice("new-user");
const batchPaths = ["1", "2", "3", "4"].map((name) => writeInput(name, name));

defineStep(
  "a download with lost chunks fails, names the lost files and keeps the others",
  async () => {
    await owner.clickButtons("Download: story");
    await owner.waitForText(/INCOMPLETE.*"b".*"d\/e"/);
    const names = [...readTree(owner.outputDirectory).keys()].map((name) => path.basename(name));
    assert.deepEqual(
      ["a", "b", "e", "(LOST FILES).txt"].map((name) => names.includes(name)),
      [true, false, false, true],
    );
    await owner.findButton("Retry: story").waitFor();
  },
);

defineStep("a lost status stream covers the page, which then returns as it was", async () => {
  await browser.setOffline(true);
  await owner.page.evaluate(() => window.stop());
  await owner.page.getByText("Reconnecting to Tiwa").waitFor();
  assert.equal(await owner.findButton("Retry: story").isVisible(), false);
  await browser.setOffline(false);
  await owner.clickButtons("Dismiss: story");
});

defineStep("a file that differs in its second pass is not saved", async () => {
  const header = { transfer_id: "1", name: "torn", overwrite: false, size_bytes: 4 };
  const refusal = await owner.callApi("upload", `${JSON.stringify(header)}\nAABBBBBB`);
  assert.match(refusal.message, /changed during the upload/);
  const read = await owner.callApi("vault", { method: "read_text", source: { record: "torn" } });
  assert.equal(read.kind, "not_found");
});

defineStep("a chosen folder keeps a backslash in a file name, and warns of omissions", async () => {
  const directory = path.dirname(writeInput("chosen/a\\b.txt", "text"));
  const fileChooser = owner.page.waitForEvent("filechooser");
  await owner.clickButtons("Choose a folder");
  await (await fileChooser).setFiles(directory);
  await owner.waitForText("omits empty subfolders");
  const copy = await owner.callApi("download", { transfer_id: "2", source: { record: "chosen" } });
  assert.deepEqual(readTree(copy.path), readTree(directory));
});

defineStep("a renamed folder lists its files, and shows one without the others", async () => {
  await owner.clickButtons("Rename: chosen");
  await owner.fillFields({ "New name": "renamed" });
  await owner.page.keyboard.press("Enter");
  await owner.clickButtons("Files: renamed");
  await owner.waitForText("1 file");
  await owner.clickButtons("View: a\\b.txt");
  await owner.page.locator("pre", { hasText: "text" }).waitFor();
  await owner.page.keyboard.press("Escape");
  await owner.page.locator("pre").waitFor({ state: "detached" });
  await owner.clickButtons("Close");
  const read = await owner.callApi("vault", { method: "list_files", name: "chosen" });
  assert.equal(read.kind, "not_found");
});

defineStep(
  "Lock works in a waiting dialog, while every ordinary connection is in use",
  async () => {
    await owner.page.evaluate(() => {
      const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
      /** Holds a connection until Tiwa is locked, as a call that waits for the network does. */
      const openStream = async () => {
        const { body } = await fetch("/api/status", { method: "POST", headers });
        for await (const text of body?.pipeThrough(new TextDecoderStream()) ?? []) {
          if (text.includes('"state":"locked"')) return;
        }
      };
      for (let index = 0; index < 6; index++) openStream().catch(() => {});
    });
    await owner.clickButtons("Delete: renamed", "Delete");
    await owner.findButton("Wipe this device").waitFor();
    await owner.checkLayout("waiting-dialog");
    await owner.clickButtons("Lock", "Lock");
    await owner.waitForText("Tiwa is locked");
  },
);

defineStep(
  "a batch without tokens fails visibly, and one retry saves it after an invitation",
  async () => {
    await newUser.findField("Network file").setInputFiles(getVariable("TIWA_TEST_NETWORK_FILE"));
    await newUser.fillFields({
      "New passphrase": "passphrase",
      "Repeat the passphrase": "passphrase",
    });
    await newUser.clickButtons("Set up Tiwa", "Later");
    await newUser.dropPaths(...batchPaths);
    await newUser.waitForText("Transfers: 4 FAILED.");
    await newUser.checkLayout("failed-batch");
    await newUser.clickButtons("Add an invitation");
    await newUser.fillFields({ "Invitation code": getVariable("TIWA_TEST_SMALL_INVITATION") });
    await newUser.clickButtons("Add", "Retry all");
    await newUser.waitForText("Transfers: 4 done.");
  },
);

defineStep("replacing a batch asks once, and its last failure is listed first", async () => {
  await newUser.dropPaths(...batchPaths.slice(2));
  await newUser.waitForText("Replace 2 records?");
  fs.utimesSync(writeInput("4", "x"), 1, 1);
  await newUser.clickButtons("Replace");
  await newUser.waitForText("Transfers: 1 FAILED, 1 done.");
  assert.match(await newUser.page.locator(".transfers li").first().innerText(), /“4” has changed/);
});

defineStep("the wipe dialog names the only key and the queued uploads", async () => {
  await newUser.page.route("**/api/upload", () => {});
  await newUser.dropPaths(writeInput("5", ""), writeInput("6", ""));
  await newUser.waitForText("1 running, 1 queued");
  await newUser.clickButtons("Settings", "Wipe this device");
  await newUser.waitForText("would be lost: 2");
  await newUser.clickButtons("Wipe the only key");
  await newUser.waitForText("Welcome");
  assert.equal(fs.existsSync(newUser.environment.TIWA_HOME), false);
});
