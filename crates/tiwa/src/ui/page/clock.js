// The page's clock, for countdowns and delays, and its time zone.

const DAY_MS = 86_400_000;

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

/**
 * Parses the value of a `datetime-local` input. `Date` alone would shift a time that a clock change
 * skips, and choose the earlier of a repeated one.
 * @param {string} text
 */
export function parseLocalTime(text) {
  const utcMs = Date.parse(`${text}Z`);
  if (Number.isNaN(utcMs)) throw new Error(`${text} is not a valid date and time`);
  const getOffsetMs = (/** @type {number} */ unixMs) =>
    new Date(unixMs).getTimezoneOffset() * 60_000;
  const offsetsMs = [...new Set([utcMs - DAY_MS, utcMs + DAY_MS].map(getOffsetMs))];
  const validOffsetsMs = offsetsMs.filter((offsetMs) => getOffsetMs(utcMs + offsetMs) === offsetMs);
  if (validOffsetsMs.length !== 1) {
    throw new Error("a clock change skips or repeats this local time; choose another time");
  }
  return new Date(utcMs + validOffsetsMs[0]);
}
