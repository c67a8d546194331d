// A record's release is changed on another device, or by the command line, while the page is open.

import assert from "node:assert/strict";
import path from "node:path";

import { getVariable } from "./device.js";
import {
  defineStep,
  PASSPHRASE,
  rootDirectory,
  runCommand,
  startDevice,
  writeInput,
} from "./scenario.js";

const NAME = "story.txt";
const [laptopHome, desktopHome] = ["laptop", "desktop"].map((name) =>
  path.join(rootDirectory, `${name}-home`),
);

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

defineStep("a locked release needs a copy of its code, and only that cancels it", async () => {
  runCommand(desktopHome, ["tokens", "add", getVariable("TIWA_TEST_SPARE_INVITATION")]);
  await desktop.clickButtons("Records");
  await desktop.dropPaths(writeInput("will.txt", "text"));
  await desktop.clickButtons("Set release: will.txt");
  await desktop.page.getByLabel("Lock the release").check();
  await desktop.page.getByLabel("Addresses that are not in your contacts").fill(address);
  const finalDeadline = new Date(Date.now() + 30 * 86_400_000).toISOString().slice(0, 16);
  await desktop.fillFields({ "Final deadline": finalDeadline });
  await desktop.clickButtons("Review", "Show the release code");
  await desktop.findButton("I have written it down").waitFor();
  const words = await desktop.page.locator("ol.phrase li").allTextContents();
  await desktop.clickButtons("I have written it down");
  await desktop.fillFields({ "Release code": words.slice(1).join(" ") });
  await desktop.clickButtons("Set the locked release");
  await desktop.waitForText("has 11 words");
  assert.deepEqual(runCommand(laptopHome, ["release", "list"]).releases, []);
  await desktop.fillFields({ "Release code": words.join(" ") });
  await desktop.clickButtons("Set the locked release", "Releases");
  await desktop.waitForText("Final deadline, which no check-in postpones");
  assert.equal(runCommand(laptopHome, ["check-in"]).releases[0].locked, true);

  await desktop.clickButtons("Cancel release: will.txt");
  await desktop.fillFields({ "Release code": words.join(" ") });
  await desktop.clickButtons("Cancel the release");
  await desktop.waitForText("You have set no release.");
  assert.deepEqual(runCommand(laptopHome, ["release", "list"]).releases, []);
});
