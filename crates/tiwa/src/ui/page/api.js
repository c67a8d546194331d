// Requests to the local server. Names and secrets go in request bodies, never in URLs.

import { sleep } from "./clock.js";
import { cacheRevision, runActiveTask } from "./store.js";

/** @import { Failure, Status } from "./types.js" */

const TOKEN_KEY = "token";
/** A browser opens 6 connections to one server, and the status stream of each tab takes one. */
const MAX_ORDINARY_REQUESTS = 4;
/**
 * These use `LOCAL_POOL`, where no status stream or transfer can delay them. All tabs together leave
 * its connection 5 for `LOCAL_METHODS` and `callDevice`.
 */
const URGENT_METHOD_LIMITERS = new Map([
  ["check_in", createSharedLimiter(2, [0, 1])],
  ["set_release", createSharedLimiter(1, [4, 3])],
  ["cancel_release", createSharedLimiter(1, [2, 3, 4])],
  ["remove_record", createSharedLimiter(1, [3, 4])],
]);
/** These do not use the network, and must not queue behind requests that do. */
const LOCAL_METHODS = [
  "acknowledge_firing",
  "cancel_transfer",
  "dismiss_change",
  "dismiss_check_in",
  "list_cached_releases",
];
/** Any other method, and any transfer, may change the device's cache of the records. */
const LISTING_METHODS = ["list_records", "list_indexed_names", "has_new_names"];
/** A browser has a separate pool of 6 connections for requests without credentials. */
const LOCAL_POOL = /** @type {const} */ ({ credentials: "omit" });
/** Together these exceed the time for which the server waits for a disconnected page. */
const MAX_RECONNECT_ATTEMPTS = 150;
const RECONNECT_DELAY_MS = 1000;

/** While this is set, another program may have the server's port, so no call is sent. */
let isConnectionLost = false;
const limitOrdinaryRequests = createLimiter(MAX_ORDINARY_REQUESTS);

export class ApiError extends Error {
  /** @param {Failure} failure */
  constructor(failure) {
    super(failure.message);
    this.failure = failure;
  }
}

/**
 * @param {unknown} error
 * @returns {Failure}
 */
export function toFailure(error) {
  if (error instanceof ApiError) return error.failure;
  return { kind: "error", message: error instanceof Error ? error.message : String(error) };
}

/**
 * Returns a function that runs tasks in order, at most `maxTaskCount` at a time.
 * @param {number} maxTaskCount
 * @returns {<T>(task: () => Promise<T>) => Promise<T>}
 */
export function createLimiter(maxTaskCount) {
  /** @type {((value?: unknown) => void)[]} */
  const waiters = [];
  let taskCount = 0;
  return async (task) => {
    if (++taskCount > maxTaskCount) await new Promise((resolve) => waiters.push(resolve));
    try {
      return await task();
    } finally {
      taskCount--;
      waiters.shift()?.();
    }
  };
}

/**
 * Like `createLimiter`, but each task also holds the Web Lock of one of `connectionIndexes`, which all
 * tabs share. Where the browser refuses locks, only `maxTaskCount` applies.
 * @param {number} maxTaskCount
 * @param {number[]} connectionIndexes
 * @returns {<T>(task: () => Promise<T>) => Promise<T>}
 */
function createSharedLimiter(maxTaskCount, connectionIndexes) {
  const limitTasks = createLimiter(maxTaskCount);
  return (task) =>
    limitTasks(
      () =>
        new Promise((resolve, reject) => {
          const controller = new AbortController();
          const { signal } = controller;
          // The first granted lock withdraws the requests for the others.
          const runOnce = async () => {
            if (signal.aborted) return;
            controller.abort();
            await task().then(resolve, reject);
          };
          const requestLock = async (/** @type {number} */ index) =>
            navigator.locks.request(`connection-${index}`, { signal }, runOnce);
          for (const index of connectionIndexes) requestLock(index).catch(runOnce);
        }),
    );
}

/**
 * @param {string} route
 * @param {object} body
 * @param {RequestInit} options
 */
async function sendRequest(route, body = {}, options = {}) {
  const failure = { kind: "disconnected", message: "the request to Tiwa was interrupted" };
  if (isConnectionLost && route !== "status") throw new ApiError(failure);
  const response = await fetch(`/api/${route}`, {
    method: "POST",
    cache: "no-store",
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    body: body instanceof Blob ? body : JSON.stringify(body),
    ...options,
  }).catch(() => {
    throw new ApiError(failure);
  });
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

/** Exchanges the secret in the URL's fragment for the token, and removes it from the URL. */
export async function openSession() {
  const secret = location.hash.slice(1);
  if (!secret) return;
  history.replaceState(null, "", "/");
  const response = await sendRequest(
    "session",
    {},
    { headers: { Authorization: `Bearer ${secret}` } },
  );
  sessionStorage.setItem(TOKEN_KEY, (await response.json()).token);
}

/**
 * Calls a method that needs no unlocked vault.
 * @param {"set_up" | "unlock" | "lock" | "wipe" | "quit" | "report_activity"} method
 * @param {object} [parameters]
 */
export async function callDevice(method, parameters) {
  await sendRequest("device", { method, ...parameters }, LOCAL_POOL);
}

/**
 * Checks in with a key, on a device that is not set up.
 * @param {object} parameters
 */
export async function checkInAsGuest(parameters) {
  return (await sendRequest("guest", parameters, LOCAL_POOL)).json();
}

/** Tells the server that the end of the status stream is no suspension of the device. */
export function announceClosing() {
  sendRequest("device", { method: "close_page" }, { ...LOCAL_POOL, keepalive: true }).catch(
    () => {},
  );
}

function announceCacheChange() {
  cacheRevision.setValue(cacheRevision.value + 1);
}

/**
 * @param {string} method
 * @param {object} [parameters]
 */
export function callVault(method, parameters = {}) {
  const sendCall = async (options = {}) =>
    (await sendRequest("vault", { method, ...parameters }, options)).json();
  const isCachedListing = "listing" in parameters && parameters.listing === "cached";
  if (isCachedListing || LOCAL_METHODS.includes(method)) return sendCall(LOCAL_POOL);
  const limitUrgentRequests = URGENT_METHOD_LIMITERS.get(method);
  const result = limitUrgentRequests
    ? runActiveTask(() => limitUrgentRequests(() => sendCall(LOCAL_POOL)))
    : limitOrdinaryRequests(sendCall);
  return LISTING_METHODS.includes(method) ? result : result.finally(announceCacheChange);
}

/**
 * @param {"upload" | "download"} route
 * @param {object} body
 */
export function sendTransfer(route, body) {
  const sendBody = async () => (await sendRequest(route, body)).json();
  return limitOrdinaryRequests(sendBody).finally(announceCacheChange);
}

/**
 * Returns whether the server announced that it stops.
 * @param {Response} response
 * @param {(status: Status) => void} onStatus
 */
async function readStatusStream({ body }, onStatus) {
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk; (chunk = (await reader?.read().catch(() => null))?.value) !== undefined;) {
    const lines = (partialLine + chunk).split("\n");
    partialLine = lines.pop() ?? "";
    for (const status of lines.map((line) => JSON.parse(line))) {
      if (status.state === "stopped") {
        reader?.cancel().catch(() => {});
        return true;
      }
      onStatus(status);
    }
  }
  return false;
}

/**
 * Calls `onStatus` at each change, until the server stops. Unlike a timer, the stream is not
 * throttled in a background tab. A suspension of the device ends the stream, so this reconnects.
 * @param {(status: Status) => void} onStatus
 * @param {(isConnected: boolean) => void} onConnection
 */
export async function watchStatus(onStatus, onConnection) {
  /** @type {Response | null} */
  let response = await sendRequest("status");
  const serverId = response.headers.get("tiwa-server-id");
  while (response && response.headers.get("tiwa-server-id") === serverId) {
    isConnectionLost = false;
    onConnection(true);
    const hasStopped = await readStatusStream(response, onStatus);
    isConnectionLost = true;
    if (hasStopped) return;
    onConnection(false);
    response = null;
    for (let count = 0; !response && count < MAX_RECONNECT_ATTEMPTS; count++) {
      await sleep(RECONNECT_DELAY_MS);
      response = await sendRequest("status").catch(() => null);
    }
  }
}
