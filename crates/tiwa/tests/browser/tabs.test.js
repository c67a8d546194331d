// Six tabs share the browser's connections to a server whose vault calls never end, as in an outage.

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { after } from "node:test";

import { waitUntil } from "./device.js";
import { browser, defineStep } from "./scenario.js";

/** @import { AddressInfo } from "node:net" */
/** @import { Page } from "playwright-core" */

const TAB_COUNT = 6;
const MODULE_DIRECTORY = new URL("../../src/ui/page/", import.meta.url);

/** @type {{method: string, response: http.ServerResponse}[]} */
const calls = [];
const server = http.createServer(async (request, response) => {
  const { url = "" } = request;
  if (url.startsWith("/api/")) {
    const { method = "status" } = /** @type {{method?: string}} */ (await json(request));
    calls.push({ method, response });
    if (url === "/api/device") response.end("null");
  } else if (url.endsWith(".js")) {
    response.setHeader("content-type", "text/javascript");
    response.end(fs.readFileSync(new URL(url.slice(1), MODULE_DIRECTORY)));
  } else {
    response.setHeader("content-type", "text/html");
    response.end();
  }
});
await once(server.listen(0, "127.0.0.1"), "listening");
after(() => server.close().closeAllConnections());

/** @param {string} method */
function listCalls(method) {
  return calls.filter((call) => call.method === method);
}

/**
 * Calls an export of `api.js` in `tab`, without waiting for its result.
 * @param {Page} tab
 * @param {string} functionName
 * @param {string} [method]
 */
function startCall(tab, functionName, method) {
  return tab.evaluate(
    async (call) => {
      (await import(call.path))[call.functionName](call.method).catch(() => {});
    },
    { path: "/api.js", functionName, method },
  );
}

/** @type {Page[]} */
const tabs = [];

defineStep("a check-in is sent although six tabs have a status stream", async () => {
  while (tabs.length < TAB_COUNT) {
    const tab = await browser.newPage();
    await tab.goto(`http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}/`);
    await startCall(tab, "watchStatus");
    tabs.push(tab);
  }
  await waitUntil(() => listCalls("status").length === TAB_COUNT);
  await startCall(tabs[0], "callVault", "check_in");
  await waitUntil(() => listCalls("check_in").length === 1);
});

defineStep("a cancellation and a wipe are sent although every tab has waiting calls", async () => {
  for (const tab of tabs.slice(1)) await startCall(tab, "callVault", "check_in");
  for (const tab of tabs) await startCall(tab, "callVault", "remove_record");
  for (const tab of tabs) await startCall(tab, "callVault", "set_release");
  for (const tab of tabs) await startCall(tab, "callVault", "cancel_release");
  await waitUntil(() => listCalls("cancel_release").length > 0);
  await startCall(tabs[0], "callDevice", "wipe");
  await waitUntil(() => listCalls("wipe").length === 1);
});

defineStep("each waiting call is sent once, after the earlier ones have ended", async () => {
  const methods = ["check_in", "remove_record", "set_release", "cancel_release"];
  await waitUntil(() => {
    for (const { response } of methods.flatMap(listCalls)) {
      if (!response.writableEnded) response.end("null");
    }
    return methods.every((method) => listCalls(method).length >= TAB_COUNT);
  });
  assert.equal(methods.flatMap(listCalls).length, methods.length * TAB_COUNT);
});
