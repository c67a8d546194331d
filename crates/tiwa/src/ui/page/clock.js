// The page's clock, for countdowns and delays.

const clock = { elapsedMs: 0, wallMs: Date.now(), monotonicMs: performance.now() };

/** Returns a time that advances during suspend, and that setting the device's clock cannot delay. */
export function readClockMs() {
  const [wallMs, monotonicMs] = [Date.now(), performance.now()];
  const [wallStepMs, monotonicStepMs] = [wallMs - clock.wallMs, monotonicMs - clock.monotonicMs];
  const wasSuspended = wallStepMs > monotonicStepMs + 1000;
  const elapsedMs = clock.elapsedMs + (wasSuspended ? wallStepMs : monotonicStepMs);
  return Object.assign(clock, { elapsedMs, wallMs, monotonicMs }).elapsedMs;
}

/** @param {number} delayMs */
export function sleep(delayMs) {
  return new Promise((resolve) => setTimeout(resolve, delayMs));
}
