// One browser and one temporary directory for a test file, whose steps build on each other.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { after, test } from "node:test";

import { Device, getVariable, launchBrowser } from "./device.js";

export const PASSPHRASE = "test passphrase";
export const rootDirectory = fs.mkdtempSync(path.join(os.tmpdir(), "tiwa-"));
export const inputDirectory = path.join(rootDirectory, "input");
export const browser = await launchBrowser(rootDirectory);
/** @type {Device[]} */
const devices = [];
let hasFailed = false;

after(async () => {
  await browser.close();
  for (const device of devices) device.server.kill("SIGKILL");
  fs.rmSync(rootDirectory, { recursive: true, maxRetries: 5 });
});

/**
 * @param {string} name
 * @param {string} [stateDirectory]
 * @param {string[]} [options] Of `tiwa ui`.
 */
export async function startDevice(name, stateDirectory, options) {
  const device = await Device.start(
    browser,
    path.join(rootDirectory, name),
    stateDirectory,
    options,
  );
  devices.push(device);
  return device;
}

/** Unlocks the state that `browser.rs` has prepared. */
export async function startPreparedDevice() {
  const device = await startDevice("prepared", getVariable("TIWA_TEST_PREPARED_HOME"));
  await device.fillFields({ Passphrase: PASSPHRASE });
  await device.clickButtons("Unlock", "Later", "Records");
  return device;
}

/**
 * Defines a test that is skipped once an earlier one has failed.
 * @param {string} name
 * @param {() => Promise<unknown>} runStep
 */
export function defineStep(name, runStep) {
  test(name, async (context) => {
    if (hasFailed) return context.skip("an earlier step failed");
    try {
      await runStep();
      assert.deepEqual(
        devices.flatMap((device) => device.problems),
        [],
      );
    } catch (error) {
      hasFailed = true;
      for (const { page, problems } of devices) {
        if (!page.isClosed()) console.error(await page.locator("body").ariaSnapshot(), problems);
      }
      throw error;
    }
  });
}

/**
 * @param {string} name
 * @param {string | Buffer} content
 */
export function writeInput(name, content) {
  const inputPath = path.join(inputDirectory, name);
  fs.mkdirSync(path.dirname(inputPath), { recursive: true });
  fs.writeFileSync(inputPath, content);
  return inputPath;
}

/**
 * Runs `tiwa`, and returns its JSON output.
 * @param {string} home
 * @param {string[]} commandArguments
 * @param {string} [input]
 */
export function runCommand(home, commandArguments, input) {
  const env = { TIWA_HOME: home, TIWA_PASSPHRASE_FILE: writeInput("passphrase", PASSPHRASE) };
  const executable = getVariable("TIWA_TEST_EXECUTABLE");
  const allArguments = [...commandArguments, "--json", "--yes"];
  return JSON.parse(
    execFileSync(executable, allArguments, { env, input, stdio: "pipe" }).toString(),
  );
}
