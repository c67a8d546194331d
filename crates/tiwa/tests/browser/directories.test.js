// A case directory that the page and another device both edit, and an owner of many names.

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";

import { getVariable } from "./device.js";
import {
  defineStep,
  inputDirectory,
  PASSPHRASE,
  rootDirectory,
  runCommand,
  startDevice,
  writeInput,
} from "./scenario.js";

const [laptopHome, desktopHome] = ["laptop", "desktop"].map((name) =>
  path.join(rootDirectory, `${name}-home`),
);
const laptopCopy = path.join(rootDirectory, "laptop-copy");
const initArguments = ["init", "--network", getVariable("TIWA_TEST_NETWORK_FILE")];
const { recovery_phrase } = runCommand(laptopHome, initArguments);
const names = Array.from({ length: 102 }, (_, index) => `note-${100 + index}.txt`);
runCommand(laptopHome, ["put", ...names.map((name) => writeInput(name, name))]);
runCommand(desktopHome, [...initArguments, "--recover"], recovery_phrase);

const desktop = await startDevice("desktop", desktopHome);
// The page's own reads then come minutes later.
await desktop.page.evaluate("Math.random = () => 0.99");
await desktop.fillFields({ Passphrase: PASSPHRASE });
await desktop.clickButtons("Unlock", "Records");

defineStep("many names are listed without a read, and the search finds each", async () => {
  await desktop.waitForText("100 of 102 are shown");
  await desktop.findButton("Show details: note-100.txt").waitFor();
  await desktop.fillFields({ "Search by name": "201" });
  await desktop.clickButtons("Show details: note-201.txt");
  await desktop.findButton("Download: note-201.txt").waitFor();
  await desktop.fillFields({ "Search by name": "case" });
});

defineStep("a dropped directory keeps its times and omits the excluded names", async () => {
  fs.utimesSync(writeInput("case/draft.txt", "first"), 1_500_000_000, 1_500_000_000);
  ["case/old.tmp", "case/cache/page", "case/list.txt"].forEach((name) => writeInput(name, "text"));
  await desktop.fillFields({ "Skip these names inside a folder": "*.tmp, cache" });
  await desktop.dropPaths(path.join(inputDirectory, "case"));
  await desktop.waitForText("Saved on the network.");
  runCommand(laptopHome, ["get", "case", "-o", laptopCopy]);
  assert.deepEqual(fs.readdirSync(laptopCopy).sort(), ["draft.txt", "list.txt"]);
  assert.equal(fs.statSync(path.join(laptopCopy, "draft.txt")).mtimeMs, 1_500_000_000_000);
});

defineStep("an updated copy keeps its own edit, and a save of it keeps both", async () => {
  await desktop.clickButtons("Dismiss: case", "Update copy: case");
  await desktop.waitForText("download it first");
  await desktop.clickButtons("Dismiss: case", "Download: case");
  await desktop.waitForText("Downloaded, unencrypted");
  const copy = path.join(desktop.outputDirectory, "case");
  fs.writeFileSync(path.join(copy, "list.txt"), "of the desktop");
  fs.writeFileSync(path.join(laptopCopy, "draft.txt"), "second");
  runCommand(laptopHome, ["put", laptopCopy, "--name", "case", "--overwrite"]);
  await desktop.clickButtons("Dismiss: case", "Update copy: case");
  await desktop.waitForText("1 written, 0 removed, 1 local changes kept");
  assert.equal(fs.readFileSync(path.join(copy, "draft.txt"), "utf8"), "second");

  fs.writeFileSync(path.join(laptopCopy, "draft.txt"), "third");
  runCommand(laptopHome, ["put", laptopCopy, "--name", "case", "--overwrite"]);
  await desktop.dropPaths(copy);
  await desktop.clickButtons("Replace");
  await desktop.waitForText("with the changes of another device");
  assert.equal(runCommand(laptopHome, ["get", "case/draft.txt"]).content, "third");
  assert.equal(runCommand(laptopHome, ["get", "case/list.txt"]).content, "of the desktop");
});
