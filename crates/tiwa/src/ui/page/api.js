// Requests to the local server. Names and secrets go in request bodies, never in URLs.

import { runActiveTask } from "./store.js";

/** @import { Failure, Status } from "./types.js" */

const TOKEN_KEY = "token";
/**
 * A browser opens 6 connections to one server. The status stream takes one, and this limit keeps
 * another free for `URGENT_METHODS`.
 */
const MAX_ORDINARY_REQUESTS = 4;
const URGENT_METHODS = [
  "check_in",
  "set_release",
  "cancel_release",
  "remove_record",
  "cancel_transfer",
];

const limitOrdinaryRequests = createLimiter(MAX_ORDINARY_REQUESTS);

export class ApiError extends Error {
  /** @param {Failure} failure */
  constructor({ kind, message }) {
    super(message);
    this.kind = kind;
  }
}

/**
 * @param {unknown} error
 * @returns {Failure}
 */
export function toFailure(error) {
  const kind = error instanceof ApiError ? error.kind : "error";
  return { kind, message: error instanceof Error ? error.message : String(error) };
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
 * @param {string} route
 * @param {object} body
 * @param {string | null} token
 */
async function sendRequest(route, body = {}, token = sessionStorage.getItem(TOKEN_KEY)) {
  const response = await fetch(`/api/${route}`, {
    method: "POST",
    cache: "no-store",
    headers: { Authorization: `Bearer ${token}` },
    body: body instanceof Blob ? body : JSON.stringify(body),
  }).catch(() => {
    throw new ApiError({ kind: "disconnected", message: "the request to Tiwa was interrupted" });
  });
  if (!response.ok) throw new ApiError(await response.json());
  return response;
}

/** Exchanges the secret in the URL's fragment for the token, and removes it from the URL. */
export async function openSession() {
  const secret = location.hash.slice(1);
  if (!secret) return;
  history.replaceState(null, "", "/");
  const response = await sendRequest("session", {}, secret);
  sessionStorage.setItem(TOKEN_KEY, (await response.json()).token);
}

/**
 * Calls a method that needs no unlocked vault.
 * @param {"set_up" | "unlock" | "lock" | "wipe" | "quit"} method
 * @param {object} [parameters]
 */
export async function callDevice(method, parameters) {
  await sendRequest("device", { method, ...parameters });
}

/**
 * @param {string} method
 * @param {object} [parameters]
 */
export function callVault(method, parameters) {
  const sendCall = async () => (await sendRequest("vault", { method, ...parameters })).json();
  return URGENT_METHODS.includes(method)
    ? runActiveTask(sendCall)
    : limitOrdinaryRequests(sendCall);
}

/**
 * @param {"upload" | "download"} route
 * @param {object} body
 */
export function sendTransfer(route, body) {
  return limitOrdinaryRequests(async () => (await sendRequest(route, body)).json());
}

/**
 * Calls `onStatus` at each change, until the server stops. Unlike a timer, the stream is not
 * throttled in a background tab.
 * @param {(status: Status) => void} onStatus
 */
export async function watchStatus(onStatus) {
  const { body } = await sendRequest("status");
  const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk; (chunk = (await reader?.read())?.value) !== undefined;) {
    const lines = (partialLine + chunk).split("\n");
    partialLine = lines.pop() ?? "";
    lines.forEach((line) => onStatus(JSON.parse(line)));
  }
}
