// An owner and a recipient use the page on a real cluster. Each step builds on the earlier ones.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";

import { checkCredentialsAndOrigins, checkOtherLocalUser, sendTruncatedUpload } from "./access.js";
import { getVariable, readTree, waitUntil } from "./device.js";
import {
  browser,
  defineStep,
  inputDirectory,
  rootDirectory,
  startDevice,
  writeInput,
} from "./scenario.js";

/** @import { Device } from "./device.js" */

const NETWORK_FILE = getVariable("TIWA_TEST_NETWORK_FILE");
/** Part of every name, content and passphrase, so that a search finds any copy on disk. */
const MARKER = "Okonkwo";
const PASSPHRASE = `${MARKER} test passphrase`;
const [OWNER_NAME, LAWYER_NAME] = [`Ada ${MARKER}`, `Bisi ${MARKER}`];
const [DIRECTORY_NAME, PAGE_NAME] = [`${MARKER} inquiry`, `<b>${MARKER}.html`];
const PAGE_TEXT = `<img src="/x" onerror="document.title='executed'"><h1>${MARKER}</h1>`;
/** The example key pair of the age specification. */
const AGE_IDENTITY = "AGE-SECRET-KEY-1GFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPYYSJZGFPQ4EGAEX";
const AGE_ADDRESS = "age1zvkyg2lqzraa2lnjvqej32nkuu0ues2s82hzrye869xeexvn73equnujwj";

const owner = await startDevice("owner");
const lawyer = await startDevice("lawyer");
let recoveryPhrase = "";

/**
 * @param {Pick<Device, "environment">} device
 * @param {string[]} commandArguments
 */
function runCommand(device, ...commandArguments) {
  const env = { ...device.environment, TIWA_PASSPHRASE_FILE: writeInput("passphrase", PASSPHRASE) };
  const executable = getVariable("TIWA_TEST_EXECUTABLE");
  const output = execFileSync(executable, [...commandArguments, "--json"], { env, stdio: "pipe" });
  return JSON.parse(output.toString());
}

/** @param {Device} device */
async function submitSetup(device, networkFile = NETWORK_FILE) {
  await device.findField("Network file").setInputFiles(networkFile);
  await device.fillFields({ "New passphrase": PASSPHRASE, "Repeat the passphrase": PASSPHRASE });
  await device.clickButtons("Set up Tiwa");
}

/**
 * Adds the user of `other` to the contacts of `device`.
 * @param {Device} device
 * @param {Device} other
 * @param {string} name
 */
async function addContact(device, other, name) {
  await other.clickButtons("Contacts");
  const keys = other.page.locator("section.card code:visible");
  const [address, fingerprint] = await keys.allTextContents();
  await device.clickButtons("Contacts", "New contact");
  await device.fillFields({ Name: name, Address: address, Fingerprint: fingerprint.toUpperCase() });
  await device.clickButtons("Save the contact");
  await device.findButton(`Edit: ${name}`).waitFor();
}

defineStep("other hosts, other origins and invalid credentials are refused", async () => {
  await owner.waitForText("Welcome");
  await checkCredentialsAndOrigins(owner);
});

test("another local user is refused despite the token", { skip: process.getuid?.() !== 0 }, () =>
  checkOtherLocalUser(owner),
);

defineStep("set-up rejects invalid input, and redeems an invitation", async () => {
  const invitation = getVariable("TIWA_TEST_INVITATION");
  await owner.checkLayout("setup");
  await submitSetup(owner, writeInput("letter.txt", "Dear Ada"));
  await owner.waitForText("The network file is malformed");
  await owner.fillFields({ "Invitation (optional)": invitation.slice(0, -1) });
  await submitSetup(owner);
  await owner.waitForText("incomplete or mistyped");
  assert.equal(fs.existsSync(owner.environment.TIWA_HOME), false);
  await owner.fillFields({ "Invitation (optional)": invitation });
  await submitSetup(owner);
  await owner.findButton("Later").waitFor();
  await owner.checkLayout("phrase");
  await owner.clickButtons("Later", "Settings");
  await submitSetup(lawyer);
  await lawyer.clickButtons("Later");
  await lawyer.waitForText("Nothing has been released to you.");
  await lawyer.checkLayout("empty-inbox");
  await owner.waitForText(/On this device\s*400 tokens/);
});

defineStep("users exchange contacts, and import an age identity", async () => {
  await addContact(owner, lawyer, LAWYER_NAME);
  await addContact(lawyer, owner, OWNER_NAME);
  await owner.checkLayout("contacts");
  await lawyer.clickButtons("Settings", "Add an age key");
  const identityFile = writeInput("key.txt", `# created: today\r\n${AGE_IDENTITY}\r\n`);
  await lawyer.findField("Identity file").setInputFiles(identityFile);
  await lawyer.clickButtons("Import");
  await lawyer.waitForText(AGE_ADDRESS);
  await lawyer.checkLayout("settings");
});

defineStep("the owner drops a directory and a file, and replaces the file", async () => {
  writeInput(`${DIRECTORY_NAME}/photos/site.jpg`, randomBytes(3_000_000));
  for (let index = 0; index < 120; index++)
    writeInput(`${DIRECTORY_NAME}/${index}.txt`, MARKER.repeat(index));
  fs.mkdirSync(path.join(inputDirectory, DIRECTORY_NAME, "empty"));
  await sendTruncatedUpload(owner);
  await owner.dropPaths(path.join(inputDirectory, DIRECTORY_NAME), writeInput(PAGE_NAME, "draft"));
  await owner.waitForText("Folder, 3.0 MB");
  await owner.waitForText("File, 5 bytes");
  const fileChooser = owner.page.waitForEvent("filechooser");
  await owner.clickButtons("Choose files");
  await (
    await fileChooser
  ).setFiles([writeInput(PAGE_NAME, PAGE_TEXT), writeInput("will.txt", MARKER)]);
  await owner.clickButtons("Replace");
  await owner.waitForText(`File, ${PAGE_TEXT.length} bytes`);
  await owner.dropPaths(writeInput(PAGE_NAME, ""));
  await owner.clickButtons("Replace");
  await owner.waitForText("The new content is empty");
  await owner.clickButtons("Cancel");
  await owner.waitForText("You declined");
});

defineStep("the first release needs the recovery phrase", async () => {
  const terms = { recipients: [AGE_ADDRESS], deadline: { after: "1d" }, anonymous: false };
  const refusal = await owner.callApi("vault", {
    method: "plan_release",
    name: PAGE_NAME,
    ...terms,
  });
  assert.match(refusal.message, /confirm the recovery phrase/);
  await owner.clickButtons("Set release: will.txt");
  await owner.findButton("Later").waitFor();
  recoveryPhrase = (await owner.getActiveArea().locator("li").allTextContents()).join(" ");
  await owner.clickButtons("I have written it down");
  await owner.fillFields({ "Recovery phrase": `${"abandon ".repeat(23)}art` });
  await owner.clickButtons("Confirm");
  await owner.waitForText("This is not the recovery phrase");
  await owner.fillFields({ "Recovery phrase": recoveryPhrase.toUpperCase() });
  await owner.clickButtons("Confirm");
  await owner.findField(LAWYER_NAME).check();
  await owner.checkLayout("new-release");
  await owner.clickButtons("Review");
  await owner.waitForText("Signed with your fingerprint");
  await owner.checkLayout("review");
  await owner.clickButtons("Set the release");
  await owner.waitForText(/Check in within [67] days/);
});

defineStep("a change keeps the latest value of each term that was not edited", async () => {
  const before = runCommand(owner, "release", "set", "will.txt", "--after", "6d 23h 7min");
  await owner.clickButtons("Releases", "Change: will.txt");
  await owner.findField(LAWYER_NAME).waitFor();
  await owner.checkLayout("change-release");
  runCommand(owner, "release", "set", "will.txt", "--anonymous");
  await owner.clickButtons("Review", "Set the release", "Records");
  const [release] = runCommand(owner, "release", "list").releases;
  assert.deepEqual([release.deadline_unix_ms, release.anonymous], [before.deadline_unix_ms, true]);
  runCommand(owner, "release", "set", "will.txt", "--signed");
});

defineStep("a change uses the browser's time zone, and a contact's new address", async () => {
  await owner.clickButtons("Contacts", `Edit: ${LAWYER_NAME}`);
  const address = await owner.findField("Address").inputValue();
  await owner.fillFields({ Address: AGE_ADDRESS });
  await owner.clickButtons("Save the contact", "Releases");
  await owner.waitForText(`To the FORMER address of ${LAWYER_NAME}`);
  await owner.clickButtons("Change: will.txt");
  await owner.findField("On a date").check();
  const year = new Date().getFullYear() + 1;
  await owner.fillFields({ "First deadline": `${year}-03-14T09:07` });
  await owner.clickButtons("Review");
  await owner.waitForText(`14 Mar ${year}, 09:07 GMT+9`);
  const terms = await owner.getActiveArea().locator("dd").allTextContents();
  assert.deepEqual(terms.slice(1, 3), [LAWYER_NAME, `the FORMER address of ${LAWYER_NAME}`]);
  await owner.clickButtons("Back", "Cancel", "Contacts", `Edit: ${LAWYER_NAME}`);
  await owner.fillFields({ Address: address });
  await owner.clickButtons("Save the contact", "Records");
});

defineStep("the owner sets releases that will fire, and sends a rehearsal", async () => {
  await owner.clickButtons(`Set release: ${PAGE_NAME}`);
  await owner.fillFields({
    "Addresses that are not in your contacts": `${AGE_ADDRESS.slice(0, 30)}\n${AGE_ADDRESS.slice(30)}`,
    "Time between check-ins": "20 seconds",
  });
  await owner.findText("Send anonymously").click();
  await owner.clickButtons("Review", "Set the release", "Releases", "Rehearse: will.txt");
  await owner.clickButtons("Send the rehearsal", "Close");
  runCommand(owner, "release", "set", DIRECTORY_NAME, "--to", LAWYER_NAME, "--after", "10s");
  await owner.clickButtons("Refresh");
  await owner.waitForText(DIRECTORY_NAME);
  await owner.checkLayout("releases");
});

defineStep("the instructions print on one sheet, without names", async () => {
  await owner.clickButtons("Contacts", `Instructions: ${LAWYER_NAME}`);
  await owner.checkLayout("instructions");
  await owner.page.emulateMedia({ media: "print" });
  const printedText = await owner.page.locator("body").innerText();
  const pdf = await owner.page.pdf({ format: "A4" });
  await owner.page.emulateMedia({ media: null });
  assert.ok(printedText.includes(runCommand(owner, "address").fingerprint));
  assert.ok(!printedText.includes(MARKER));
  assert.equal(pdf.toString("latin1").match(/\/Type \/Page\b/g)?.length, 1);
  await owner.page.keyboard.press("Escape");
});

defineStep("the recipient is notified, and sees released HTML only as text", async () => {
  await lawyer.clickButtons("Inbox 3 unread");
  assert.equal(await lawyer.page.title(), "(3) Tiwa");
  assert.deepEqual([...new Set(lawyer.notifications)], ["Something new is in your inbox."]);
  assert.ok(owner.notifications.includes("A deadline is approaching. Check in."));
  for (const [title, expected] of [
    ["Rehearsal", "Nothing was released"],
    ["Rehearsal", "Sent in the 24 hours before"],
    [DIRECTORY_NAME, `From ${OWNER_NAME}, verified`],
    [PAGE_NAME, "Anonymous sender"],
    [PAGE_NAME, "Released in the 24 hours before"],
  ]) {
    const rowText = await lawyer.page.getByRole("listitem").filter({ hasText: title }).innerText();
    assert.ok(rowText.includes(expected), rowText);
  }
  await lawyer.checkLayout("inbox");
  await lawyer.clickButtons(`View: ${PAGE_NAME}`);
  assert.equal(await lawyer.page.locator("pre").textContent(), PAGE_TEXT);
  await lawyer.clickButtons("Close", "Inbox 2 unread");
});

defineStep("a download is identical, and a cancelled one leaves no file and resumes", async () => {
  await lawyer.clickButtons(`Download: ${DIRECTORY_NAME}`, `Open folder: ${DIRECTORY_NAME}`);
  const expected = readTree(path.join(inputDirectory, DIRECTORY_NAME));
  assert.deepEqual(readTree(path.join(lawyer.outputDirectory, DIRECTORY_NAME)), expected);
  assert.deepEqual(fs.readdirSync(lawyer.outputDirectory), [DIRECTORY_NAME]);
  await waitUntil(() => lawyer.listOpenedTargets().includes(lawyer.outputDirectory));
  const { releases } = runCommand(lawyer, "inbox", "-o", lawyer.outputDirectory);
  const senders = releases.map(
    (/** @type {{sender_name: string?}} */ release) => release.sender_name,
  );
  assert.deepEqual(senders.sort(), [OWNER_NAME, OWNER_NAME, null]);

  const request = { transfer_id: "2", source: { record: DIRECTORY_NAME } };
  const download = owner.callApi("download", request);
  /** Returns the size of the encrypted partial file, which is removed when a download completes. */
  function measurePartialBytes() {
    const home = owner.environment.TIWA_HOME;
    const name = fs.readdirSync(home).find((entry) => entry.startsWith("download-"));
    return name ? (fs.statSync(path.join(home, name), { throwIfNoEntry: false })?.size ?? 0) : 0;
  }
  const outputPath = path.join(owner.outputDirectory, DIRECTORY_NAME);
  await waitUntil(() => measurePartialBytes() > 0 || fs.existsSync(outputPath));
  await owner.callApi("vault", { method: "cancel_transfer", transfer_id: "2" });
  if ((await download).message === "cancelled") {
    assert.ok(measurePartialBytes() > 0);
    await waitUntil(() => fs.readdirSync(owner.outputDirectory).length === 0);
    assert.equal((await owner.callApi("download", request)).path, outputPath);
  }
  assert.deepEqual(readTree(outputPath), expected);
  assert.equal(measurePartialBytes(), 0);
});

defineStep("a check-in by keyboard reports a firing, and works during an upload", async () => {
  await owner.page.reload();
  await owner.page.locator(".check-in.danger").getByText("2 releases fired").waitFor();
  await owner.checkLayout("fired");
  for (let index = 0; index < 8; index++) await owner.page.keyboard.press("Tab");
  await owner.page.keyboard.press("Enter");
  await owner.waitForText(`Too late: the release has fired for “${PAGE_NAME}”`);
  const firingAlert = owner.page.locator(".notice", { hasText: "Released to the recipients" });
  await firingAlert.getByRole("button", { name: "Dismiss" }).click();
  await firingAlert.waitFor({ state: "detached" });
  // Repeated bytes would be uploaded only once.
  const videoPath = writeInput("interview.mp4", MARKER);
  fs.appendFileSync(videoPath, randomBytes(150_000_000 - MARKER.length));
  await owner.dropPaths(videoPath);
  await owner.waitForText(/[kM]B of 150.0 MB/);
  await owner.clickButtons("Check in");
  await owner.waitForText(/^Check-in saved for 1 release/);
  assert.ok(await owner.page.getByRole("progressbar").isVisible());
  await owner.checkLayout("records");
  await owner.clickButtons("Cancel: interview.mp4");
  await owner.waitForText("Cancelled before the save was confirmed");
});

defineStep("locking discards the names, and unlocking needs the passphrase", async () => {
  await owner.clickButtons("Lock");
  await owner.waitForText("Tiwa is locked");
  assert.ok(!(await owner.page.content()).includes(MARKER));
  const refusal = await owner.callApi("vault", { method: "list_records", listing: "cached" });
  assert.equal(refusal.message, "Tiwa is locked");
  await owner.page.keyboard.type("wrong\n");
  await owner.waitForText("The passphrase is wrong");
  await owner.checkLayout("locked");
  await owner.fillFields({ Passphrase: PASSPHRASE });
});

defineStep("unlocking reads each record separately, and then confirms the deadline", async () => {
  /** @type {string[]} */
  const calls = [];
  owner.page.on("request", (request) => {
    if (!request.url().endsWith("/api/vault")) return;
    const { method, listing, name } = request.postDataJSON();
    calls.push(name ?? listing ?? method);
  });
  // This removes the random delays.
  await owner.page.evaluate("Math.random = () => 0");
  await owner.clickButtons("Unlock", "Settings");
  await owner.waitForText("Next deadline");
  const listings = ["cached", "cached_and_new", "list_cached_releases"];
  assert.deepEqual(new Set(calls), new Set([...listings, DIRECTORY_NAME, PAGE_NAME, "will.txt"]));
});

defineStep("a fired record can be replaced, and its release stays listed", async () => {
  await owner.dropPaths(writeInput(PAGE_NAME, "replacement"));
  await owner.waitForText("You would lose the current content");
  assert.equal(await owner.findText("Recipients would get").count(), 0);
  await owner.clickButtons("Replace");
  await owner.findButton(`Delete: ${PAGE_NAME}`).waitFor();
  assert.equal(runCommand(owner, "get", PAGE_NAME).content, "replacement");
  /** @type {{name: string, state: string}[]} */
  const releases = runCommand(owner, "release", "list").releases;
  assert.equal(releases.find(({ name }) => name === PAGE_NAME)?.state, "fired");
});

defineStep("another device's cancellation is reported until it is dismissed", async () => {
  const [name, notice] = ["note.txt", "Another device may have cancelled the release of"];
  runCommand(owner, "put", writeInput(name, "note"));
  runCommand(owner, "release", "set", name, "--after", "30d", "--to", AGE_ADDRESS, "--yes");
  const copiedHome = path.join(inputDirectory, "copied-home");
  fs.cpSync(owner.environment.TIWA_HOME, copiedHome, { recursive: true });
  const environment = { ...owner.environment, TIWA_HOME: copiedHome };
  runCommand({ environment }, "release", "cancel", name, "--yes");
  await owner.callApi("vault", { method: "refresh_record", name });
  await owner.waitForText(notice);
  await owner.clickButtons("Lock");
  await owner.fillFields({ Passphrase: PASSPHRASE });
  await owner.clickButtons("Unlock");
  await owner.waitForText("Check in within");
  await owner.callApi("vault", { method: "refresh_record", name });
  await owner.waitForText(notice);
  await owner.callApi("vault", { method: "dismiss_change", name });
  assert.deepEqual(runCommand(owner, "release", "list").changes, []);
  runCommand(owner, "rm", name, "--yes");
  await owner.clickButtons("Settings");
});

defineStep("after a wipe, the phrase recovers the records and the release", async () => {
  await owner.clickButtons("Wipe this device", "Wipe");
  await owner.findField("I have used Tiwa before").check();
  assert.equal(fs.existsSync(owner.environment.TIWA_HOME), false);
  await owner.fillFields({ "Recovery phrase": recoveryPhrase });
  await submitSetup(owner);
  await owner.waitForText(/Check in within [67] days/);
  await owner.clickButtons("Releases", "Cancel release: will.txt", "Cancel the release");
  await owner.waitForText("a release that this device has not shown you");
  await owner.checkLayout("consent");
  await owner.clickButtons("Continue");
  await owner.clickButtons("Dismiss");
  await owner.waitForText(/^(No other release is pending|This device knows of no other)/);
  await owner.clickButtons("Records", "Delete: will.txt", "Delete");
  await owner.findButton("Choose files").waitFor();
  const names = runCommand(owner, "ls").records.map(
    (/** @type {{name: string}} */ record) => record.name,
  );
  assert.deepEqual(names, [PAGE_NAME, DIRECTORY_NAME]);
});

defineStep("an outage is never shown as a saved check-in or a complete inbox", async () => {
  await waitUntil(() => fs.existsSync(getVariable("TIWA_TEST_OUTAGE_PERMIT")));
  // `unconfirmed.test.js` needs a crash. After a clean stop, 6 members confirm a record.
  const clusterDirectory = path.dirname(NETWORK_FILE);
  for (const { pid } of runCommand(owner, "cluster", "status", "--dir", clusterDirectory).peers) {
    process.kill(pid, "SIGKILL");
  }
  runCommand(owner, "cluster", "down", "--dir", clusterDirectory);
  await owner.clickButtons("Check in");
  await owner.page
    .getByRole("alert")
    .filter({ hasText: /NOT.*Still trying/ })
    .waitFor();
  owner.page.once("dialog", (dialog) => dialog.accept());
  await owner.page.reload();
  await owner.waitForText(/NOT.*Still trying.*check in from another network/);
  await owner.dropPaths(writeInput("first", MARKER), writeInput("second", MARKER));
  await owner.waitForText("1 waiting for the connection, 1 queued");
  const report = await owner.callApi("vault", { method: "refresh_record", name: "will.txt" });
  assert.deepEqual([report.releases, report.failure.kind], [[], "unavailable"]);
  await lawyer.waitForText("A release may be missing");
  await owner.checkLayout("outage");
});

defineStep(
  "a wipe by the command line also clears the page, and Quit stops the server",
  async () => {
    runCommand(lawyer, "wipe", "--yes");
    await lawyer.waitForText("Welcome");
    // The check-in is still retrying, so Quit asks first.
    await owner.clickButtons("Quit", "Quit");
    await owner.waitForText("Tiwa has stopped");
    assert.ok(!(await owner.page.content()).includes(MARKER));
  },
);

defineStep("closing the tab stops the server, and leaves no plaintext on disk", async () => {
  const plantedText = "PlantedLeak";
  await lawyer.page.evaluate((text) => localStorage.setItem("key", text), plantedText);
  await lawyer.page.close({ runBeforeUnload: true });
  await waitUntil(() => owner.server.exitCode === 0 && lawyer.server.exitCode === 0);
  await browser.close();
  const files = [...readTree(rootDirectory)].filter(
    ([name]) => !/^(input|\w+\/downloads)/.test(name),
  );
  /** @param {string} text */
  function findFilesWith(text) {
    const patterns = [Buffer.from(text), Buffer.from(text, "utf16le")];
    const matches = files.filter(([, content]) =>
      patterns.some((bytes) => content?.includes(bytes)),
    );
    return matches.map(([name]) => name);
  }
  assert.notDeepEqual(findFilesWith(plantedText), []);
  assert.deepEqual([MARKER, recoveryPhrase, AGE_IDENTITY].flatMap(findFilesWith), []);
});
