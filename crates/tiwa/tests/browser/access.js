// Requests to a test's own `tiwa ui` process that the page would never send.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import http from "node:http";

/** @import { Device } from "./device.js" */

const ROUTES = ["session", "status", "device", "vault", "upload", "download"];
const NOBODY_USER_ID = 65534;

/** @param {string} url */
function getAuthorization(url) {
  return { Authorization: `Bearer ${new URL(url).hash.slice(1)}` };
}

/**
 * @param {Device} device
 * @param {string} route
 * @param {http.OutgoingHttpHeaders} headers
 */
function createRequest(device, route, headers) {
  const url = new URL(`/api/${route}`, device.url);
  return http.request(url, { method: "POST", headers, agent: false });
}

/** @param {Device} device */
export async function checkCredentialsAndOrigins(device) {
  const valid = getAuthorization(device.url);
  /** @type {[http.OutgoingHttpHeaders, number][]} */
  const cases = [
    [valid, 200],
    [{}, 401],
    [{ Authorization: "Bearer 0" }, 401],
    [getAuthorization(device.listOpenedTargets()[0]), 401],
    [{ ...valid, Host: `rebound.test:${new URL(device.url).port}` }, 403],
    [{ ...valid, Origin: "http://127.0.0.1" }, 403],
    [{ ...valid, Origin: "null" }, 403],
  ];
  for (const [headers, expected] of cases) {
    for (const route of expected === 200 ? ["session"] : ROUTES) {
      const [response] = await once(createRequest(device, route, headers).end(), "response");
      response.resume();
      assert.equal(response.statusCode, expected, `${route} with ${JSON.stringify(headers)}`);
      assert.equal(response.headers["cache-control"], "no-store");
      assert.match(response.headers["content-security-policy"], /frame-ancestors 'none'/);
    }
  }
  assert.deepEqual(await device.page.context().cookies(), []);
  assert.equal(new URL(device.page.url()).hash, "");
}

/**
 * Needs root, in order to change the user ID.
 * @param {Device} device
 */
export function checkOtherLocalUser(device) {
  const request = JSON.stringify({ method: "POST", headers: getAuthorization(device.url) });
  const outcomes = [0, NOBODY_USER_ID].map((userId) => {
    const script = `process.setuid(${userId});
      require("node:http").request("${new URL("/api/session", device.url)}", ${request})
        .on("response", (response) => console.log(response.resume().statusCode))
        .on("error", (error) => console.log(error.code))
        .end();`;
    return execFileSync(process.execPath, { input: script, encoding: "utf8" }).trim();
  });
  assert.deepEqual(outcomes, ["200", "ECONNRESET"]);
}

/**
 * Closes the connection one byte before the end of an upload, as a closing tab does.
 * @param {Device} device
 */
export async function sendTruncatedUpload(device) {
  const header = { transfer_id: "1", name: "truncated", overwrite: false, size_bytes: 4 };
  const body = `${JSON.stringify(header)}\ntexttext`;
  const headers = {
    ...getAuthorization(device.url),
    "Content-Length": body.length + 1,
    Expect: "100-continue",
  };
  const request = createRequest(device, "upload", headers);
  await once(request, "continue");
  request.write(body, () => request.socket?.end());
  const [response] = await once(request, "response");
  assert.equal(response.resume().statusCode, 400);
}
