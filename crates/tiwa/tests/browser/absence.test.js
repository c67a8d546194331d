// The page while its owner is away or idle, and after a compromise.

import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";

import { getVariable, waitUntil } from "./device.js";
import { defineStep, rootDirectory, runCommand, startDevice, writeInput } from "./scenario.js";

const NAME = "story.txt";
const NETWORK_FILE = getVariable("TIWA_TEST_NETWORK_FILE");
const [ownerHome, idleHome] = ["owner", "idle"].map((name) =>
  path.join(rootDirectory, `${name}-home`),
);
for (const home of [ownerHome, idleHome]) runCommand(home, ["init", "--network", NETWORK_FILE]);
const { address } = runCommand(ownerHome, ["address"]);
runCommand(ownerHome, ["put", writeInput(NAME, "first")]);
runCommand(ownerHome, ["release", "set", NAME, "--to", address, "--after", "30d"]);

// Its warning starts after half of the interval, which the other steps use.
const idle = await startDevice("idle", idleHome, ["--idle-timeout", "1s"]);
const idleAddress = runCommand(idleHome, ["address"]).address;
runCommand(idleHome, ["put", writeInput(NAME, "first")]);
runCommand(idleHome, ["release", "set", NAME, "--to", idleAddress, "--after", "2min"]);
await idle.fillFields({ Passphrase: "test passphrase" });
await idle.clickButtons("Unlock");
await idle.waitForText("It still watches your inbox");

const [owner, guest] = [await startDevice("owner", ownerHome), await startDevice("guest")];
await owner.fillFields({ Passphrase: "test passphrase" });
await owner.clickButtons("Unlock", "Later", "Releases");

async function readWords() {
  const words = owner.getActiveArea().locator("ol.phrase li");
  await words.first().waitFor();
  return (await words.allTextContents()).join(" ");
}

/** @param {string} key */
async function submitKeyAsGuest(key) {
  await guest.clickButtons("Check in for someone");
  await guest.findField("The owner's network.toml").setInputFiles(NETWORK_FILE);
  await guest.fillFields({ "Check-in key": key });
  await guest.clickButtons("Check in with the key");
}

defineStep("a guest checks in with the key until it is revoked, and stores nothing", async () => {
  await owner.clickButtons("Show the key");
  const key = await readWords();
  await owner.checkLayout("check-in-key");
  await owner.clickButtons("Close", "Check in for someone");
  await owner.fillFields({ "Check-in key": `${key} zoo` });
  await owner.clickButtons("Check in with the key");
  await owner.waitForText("has 13 words");
  await owner.clickButtons("Cancel");
  await submitKeyAsGuest(key.toUpperCase());
  await guest.waitForText("Check-in saved for 1 release.");
  await guest.clickButtons("Close");

  await owner.clickButtons("Revoke the key", "Revoke");
  await owner.waitForText("The check-in key is revoked.");
  await owner.clickButtons("Close");
  await submitKeyAsGuest(key);
  await guest.waitForText("has revoked this check-in key");
  assert.ok(!fs.existsSync(guest.environment.TIWA_HOME));
});

defineStep("one postponement moves the deadline to the chosen time", async () => {
  const year = new Date().getFullYear() + 2;
  await owner.clickButtons("Postpone for a trip");
  await owner.fillFields({ Until: `${year}-06-15T12:00` });
  await owner.clickButtons("Postpone");
  await owner.waitForText("Check-in saved for 1 release.");
  const [{ deadline_unix_ms }] = runCommand(ownerHome, ["release", "list"]).releases;
  const delayMs = deadline_unix_ms - Date.parse(`${year}-06-15T12:00+09:00`);
  assert.ok(delayMs >= 0 && delayMs < 700_000, String(delayMs));
  await owner.checkLayout("absence");
});

defineStep("reminders are off until the owner turns them on", async () => {
  fs.symlinkSync("/bin/true", path.join(owner.directory, "systemctl"));
  await owner.clickButtons("Settings", "Turn on reminders");
  await owner.findButton("Turn off reminders").waitFor();
  assert.equal(runCommand(ownerHome, ["reminders", "status"]).deadlines.length, 1);
  await owner.clickButtons("Turn off reminders");
  await owner.findButton("Turn on reminders").waitFor();
  assert.equal(runCommand(ownerHome, ["reminders", "status"]).enabled, false);
});

defineStep("the owner moves to a new phrase, and changes the passphrase", async () => {
  await owner.clickButtons("Move to a new phrase");
  await owner.fillFields({ "Current passphrase": "test passphrase" });
  await owner.clickButtons("Continue");
  const phrase = await readWords();
  await owner.clickButtons("I have written it down");
  await owner.fillFields({ "Recovery phrase": phrase });
  await owner.clickButtons("Confirm");
  await owner.waitForText("Records moved to the new phrase: 1.");
  await owner.checkLayout("phrase-change");
  assert.notEqual(runCommand(ownerHome, ["address"]).address, address);

  await owner.clickButtons("Change the passphrase");
  await owner.fillFields({
    "Current passphrase": "test passphrase",
    "New passphrase": "second passphrase",
    "Repeat the passphrase": "second passphrase",
  });
  await owner.clickButtons("Change", "Close", "Lock");
  await owner.fillFields({ Passphrase: "second passphrase" });
  await owner.clickButtons("Unlock", "Releases");
  await owner.findButton(`Change: ${NAME}`).waitFor();
});

defineStep("an idle page locks, and still reports an arrival and a deadline", async () => {
  const refusal = await idle.callApi("vault", { method: "list_cached_releases" });
  assert.equal(refusal.message, "Tiwa is locked");
  runCommand(idleHome, ["release", "rehearse", "--to", idleAddress]);
  await idle.waitForText("Unlock and check in.");
  await idle.waitForText("New in your inbox");
  const expected = ["Something new is in your inbox.", "A deadline is approaching. Check in."];
  await waitUntil(() => expected.every((text) => idle.notifications.includes(text)));
  await idle.checkLayout("idle");
  await idle.clickButtons("Stop watching");
  await idle.waitForText("your inbox is not being watched");
});
