// Runs the page's modules without a browser or a server, in virtual time.

import { mock } from "node:test";

Object.assign(globalThis, { sessionStorage: { getItem: () => "" }, addEventListener() {} });
mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"], now: 1_800_000_000_000 });
mock.method(performance, "now", () => Date.now());

export const OUTAGE = { kind: "unavailable", message: "no guard is reachable", is_transient: true };

/** @param {number} durationMs */
export async function advanceTime(durationMs) {
  for (let elapsedMs = 0; elapsedMs <= durationMs; elapsedMs += 1000) {
    if (elapsedMs > 0) mock.timers.tick(1000);
    await new Promise(setImmediate);
  }
}

/** @param {(call: {method: string, name?: string}) => unknown} handleCall It may throw a failure. */
export function serveCalls(handleCall) {
  /** @type {(url: string, request: {body: string}) => Promise<unknown>} */
  const fetch = async (_, { body }) => {
    try {
      const result = structuredClone(handleCall(JSON.parse(body)));
      return { ok: true, json: async () => result };
    } catch (failure) {
      return { ok: false, json: async () => failure };
    }
  };
  Object.assign(globalThis, { fetch });
}
