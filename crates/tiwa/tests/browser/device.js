// A user's device: a `tiwa ui` process with its own directories, and a browser tab.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { chromium } from "playwright-core";

/** @import { BrowserContext, Page } from "playwright-core" */

const TIMEOUT_MS = 120_000;
const WIDE_VIEWPORT = { width: 1280, height: 800 };
const NARROW_VIEWPORT = { width: 320, height: 700 };
const SCREENSHOT_DIRECTORY = fileURLToPath(
  new URL("../../../../target/screenshots", import.meta.url),
);

/** @param {string} name */
export function getVariable(name) {
  return process.env[name] ?? assert.fail(`${name} is not set; run scripts/test`);
}

/** @param {() => boolean} isSatisfied */
export async function waitUntil(isSatisfied) {
  const deadlineMs = Date.now() + TIMEOUT_MS;
  while (!isSatisfied()) {
    assert.ok(Date.now() < deadlineMs, `timeout while waiting for ${isSatisfied}`);
    await sleep(20);
  }
}

/**
 * Maps the relative path of each entry below `directory` to its content, or to `null`.
 * @param {string} directory
 */
export function readTree(directory) {
  const names = fs.readdirSync(directory, { recursive: true, encoding: "utf8" });
  return new Map(
    names.map((name) => {
      const entryPath = path.join(directory, name);
      return [name, fs.lstatSync(entryPath).isFile() ? fs.readFileSync(entryPath) : null];
    }),
  );
}

/**
 * Starts Chromium with its profile, its disk cache and its temporary files in `directory`.
 * @param {string} directory
 */
export async function launchBrowser(directory) {
  const lookup = ["-c", 'command -v "${TIWA_TEST_BROWSER:-chromium}"'];
  const browser = await chromium.launchPersistentContext(path.join(directory, "profile"), {
    executablePath: execFileSync("sh", lookup, { encoding: "utf8" }).trim(),
    args: [
      "--disable-gpu",
      "--disable-software-rasterizer",
      "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ],
    env: { ...process.env, TMPDIR: directory },
    permissions: ["notifications"],
    reducedMotion: "reduce",
    timezoneId: "Asia/Tokyo",
    viewport: WIDE_VIEWPORT,
  });
  browser.setDefaultTimeout(TIMEOUT_MS);
  await browser.addInitScript(() => {
    window.Notification = class extends Notification {
      /** @param {[string, NotificationOptions?]} parameters */
      constructor(...parameters) {
        super(...parameters);
        console.info(this.body);
      }
    };
  });
  return browser;
}

export class Device {
  url = "";
  /** @type {string[]} */
  notifications = [];
  /** @type {string[]} Script errors, policy violations and requests to other origins. */
  problems = [];

  /**
   * @param {Page} page
   * @param {string} directory
   * @param {string} stateDirectory
   * @param {string[]} options
   */
  constructor(page, directory, stateDirectory = path.join(directory, "home"), options = []) {
    this.page = page;
    this.directory = directory;
    this.outputDirectory = path.join(directory, "downloads");
    // This xdg-open records its argument instead of starting a program.
    const script = `#!/bin/sh\necho "$1" >> "${directory}/opened"\n`;
    fs.mkdirSync(directory);
    fs.writeFileSync(path.join(directory, "opened"), "");
    fs.writeFileSync(path.join(directory, "xdg-open"), script, { mode: 0o755 });
    this.environment = {
      PATH: `${directory}:${process.env.PATH}`,
      TIWA_HOME: stateDirectory,
      TZ: "UTC",
      TMPDIR: directory,
      XDG_CONFIG_HOME: directory,
    };
    this.server = spawn(
      getVariable("TIWA_TEST_EXECUTABLE"),
      ["ui", "-o", this.outputDirectory, ...options],
      {
        env: this.environment,
        stdio: ["ignore", "pipe", "inherit"],
      },
    );
    page.on("pageerror", (error) => this.problems.push(String(error.stack)));
    page.on("request", (request) => {
      if (!request.url().startsWith(new URL("/", this.url).href)) this.problems.push(request.url());
    });
    page.on("console", (message) => {
      if (/Content Security Policy/.test(message.text())) this.problems.push(message.text());
      else if (message.type() === "info") this.notifications.push(message.text());
    });
  }

  /**
   * Opens the URL that `tiwa ui` passes to the browser.
   * @param {BrowserContext} browser
   * @param {string} directory
   * @param {string} [stateDirectory]
   * @param {string[]} [options]
   */
  static async start(browser, directory, stateDirectory, options) {
    const device = new Device(await browser.newPage(), directory, stateDirectory, options);
    process.on("exit", () => device.server.kill());
    [device.url] = await once(createInterface(device.server.stdout), "line", {
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
    await waitUntil(() => device.listOpenedTargets().length > 0);
    await device.page.goto(device.listOpenedTargets()[0]);
    return device;
  }

  listOpenedTargets() {
    return fs.readFileSync(path.join(this.directory, "opened"), "utf8").split("\n").slice(0, -1);
  }

  /** Returns the open dialog, or else the whole page. */
  getActiveArea() {
    return this.page.locator("#root, dialog[open]").last();
  }

  /** @param {string} name */
  findButton(name) {
    return this.getActiveArea().getByRole("button", { name, exact: true });
  }

  /** @param {string} label */
  findField(label) {
    return this.getActiveArea().getByLabel(label, { exact: true });
  }

  /** @param {string | RegExp} text */
  findText(text) {
    return this.getActiveArea().getByText(text).filter({ visible: true }).first();
  }

  /** @param {string | RegExp} text */
  waitForText(text) {
    return this.findText(text).waitFor();
  }

  /** @param {string[]} names */
  async clickButtons(...names) {
    await this.page.bringToFront();
    for (const name of names) await this.findButton(name).click();
  }

  /** @param {Record<string, string>} valuesByLabel */
  async fillFields(valuesByLabel) {
    for (const [label, value] of Object.entries(valuesByLabel))
      await this.findField(label).fill(value);
  }

  /**
   * Drops files or directories as the desktop does, so that the page can list a directory.
   * @param {string[]} files
   */
  async dropPaths(...files) {
    await this.page.bringToFront();
    const session = await this.page.context().newCDPSession(this.page);
    const data = { items: [], files, dragOperationsMask: 1 };
    for (const type of /** @type {const} */ (["dragEnter", "dragOver", "drop"])) {
      await session.send("Input.dispatchDragEvent", { type, x: 600, y: 400, data });
    }
  }

  /**
   * Asserts that nothing overflows sideways in a narrow or a wide window, and saves screenshots.
   * @param {string} name
   */
  async checkLayout(name) {
    await this.page.bringToFront();
    for (const viewport of [NARROW_VIEWPORT, WIDE_VIEWPORT]) {
      await this.page.setViewportSize(viewport);
      await this.page.screenshot({ path: `${SCREENSHOT_DIRECTORY}/${name}-${viewport.width}.png` });
      const overflowing = await this.page
        .locator("html, dialog, ul")
        .evaluateAll((elements) =>
          elements.filter((element) => element.scrollWidth > element.clientWidth).map(String),
        );
      assert.deepEqual(overflowing, [], `${name} overflows at ${viewport.width} pixels`);
    }
  }

  /**
   * @param {string} route
   * @param {object | string} body
   */
  async callApi(route, body) {
    const headers = { Authorization: `Bearer ${new URL(this.url).hash.slice(1)}` };
    const request = {
      method: "POST",
      headers,
      body: typeof body === "string" ? body : JSON.stringify(body),
    };
    return (await fetch(new URL(`/api/${route}`, this.url), request)).json();
  }
}
