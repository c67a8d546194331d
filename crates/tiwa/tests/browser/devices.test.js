// A record's release is changed on another device, or by the command line, while the page is open.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import path from "node:path";

import { getVariable } from "./device.js";
import { defineStep, rootDirectory, startDevice, writeInput } from "./scenario.js";

const NAME = "story.txt";
const PASSPHRASE = "test passphrase";
const [laptopHome, desktopHome] = ["laptop", "desktop"].map((name) =>
  path.join(rootDirectory, `${name}-home`),
);

/**
 * @param {string} home
 * @param {string[]} commandArguments
 * @param {string} [input]
 */
function runCommand(home, commandArguments, input) {
  const env = { TIWA_HOME: home, TIWA_PASSPHRASE_FILE: writeInput("passphrase", PASSPHRASE) };
  const executable = getVariable("TIWA_TEST_EXECUTABLE");
  const allArguments = [...commandArguments, "--json", "--yes"];
  return JSON.parse(
    execFileSync(executable, allArguments, { env, input, stdio: "pipe" }).toString(),
  );
}

const initArguments = ["init", "--network", getVariable("TIWA_TEST_NETWORK_FILE")];
const invitation = getVariable("TIWA_TEST_SMALL_INVITATION");
const { recovery_phrase } = runCommand(laptopHome, [...initArguments, "--invite", invitation]);
const { address } = runCommand(laptopHome, ["address"]);
const setArguments = ["release", "set", NAME, "--to", address, "--after", "30d"];
runCommand(laptopHome, ["put", writeInput(NAME, "first")]);
runCommand(desktopHome, [...initArguments, "--recover"], recovery_phrase);
runCommand(desktopHome, ["get", NAME]);

const desktop = await startDevice("desktop", desktopHome);
// The page's own polls then come minutes later, so they hide no stale list.
await desktop.page.evaluate("Math.random = () => 0.99");
await desktop.fillFields({ Passphrase: PASSPHRASE });
await desktop.clickButtons("Unlock", "Records");
await desktop.findButton(`Set release: ${NAME}`).waitFor();
const badge = desktop.page.getByText("Release set");

defineStep("a release that Releases has shown has a badge, and a warning at Replace", async () => {
  runCommand(laptopHome, setArguments);
  await desktop.clickButtons("Releases", "Refresh", `Change: ${NAME}`, "Cancel", "Records");
  await badge.waitFor({ timeout: 10_000 });
  await desktop.dropPaths(writeInput(NAME, "second"));
  await desktop.waitForText("Recipients would get the new content");
  await desktop.clickButtons("Skip");
});

defineStep("a cancellation that either view finds is shown in both", async () => {
  runCommand(laptopHome, ["release", "cancel", NAME]);
  await desktop.clickButtons("Releases", "Refresh");
  await desktop.waitForText("You have set no release.");
  await desktop.clickButtons("Records");
  await badge.waitFor({ state: "detached", timeout: 10_000 });

  runCommand(laptopHome, setArguments);
  await desktop.clickButtons("Refresh", "Releases");
  await desktop.findButton(`Change: ${NAME}`).waitFor();
  runCommand(laptopHome, ["release", "cancel", NAME]);
  await desktop.clickButtons("Records", "Refresh", "Releases");
  await desktop.findButton(`Change: ${NAME}`).waitFor({ state: "detached" });
});

defineStep("a release that only the command line has shown needs consent on the page", async () => {
  await desktop.clickButtons("Records");
  runCommand(desktopHome, setArguments);
  await desktop.clickButtons(`Delete: ${NAME}`, "Delete");
  await desktop.waitForText("This record has a release, which would be cancelled too");
  await desktop.clickButtons("Cancel", "Cancel");
  await badge.waitFor();

  runCommand(desktopHome, ["release", "cancel", NAME]);
  await desktop.clickButtons("Refresh");
  await badge.waitFor({ state: "detached" });
  runCommand(desktopHome, setArguments);
  await desktop.dropPaths(writeInput(NAME, "second"));
  await desktop.clickButtons("Replace");
  await desktop.waitForText("whose recipients would get the new content");
  await desktop.clickButtons("Cancel");
  await desktop.waitForText("You declined");
  assert.equal(runCommand(laptopHome, ["get", NAME]).content, "first");
});

defineStep("a record that a download finds deleted loses its row and its release", async () => {
  runCommand(laptopHome, ["rm", NAME]);
  await desktop.clickButtons(`Dismiss: ${NAME}`, `Download: ${NAME}`);
  await desktop.waitForText("No record has this name");
  assert.equal(await desktop.findButton(`Retry: ${NAME}`).count(), 0);
  await desktop.findText("You have saved no record.").waitFor({ timeout: 10_000 });
  await desktop.clickButtons("Releases");
  await desktop.findButton(`Change: ${NAME}`).waitFor({ state: "detached", timeout: 10_000 });
});
