// Text for sizes, times, keys and errors.

/** @import { ContentSummary, Failure, Profile } from "./types.js" */

/** @type {[string, number][]} */
const UNIT_SECONDS = [
  ["day", 86400],
  ["hour", 3600],
  ["minute", 60],
  ["second", 1],
];
const SIZE_UNITS = ["kB", "MB", "GB", "TB"];
const MAX_LISTED_NAMES = 5;
/** Its group is the cause that all guards' failures have in common, if that is on the user's side. */
const UNREACHABLE_PATTERN = /no guard is reachable(: (?:this device|the proxy) [^(]*[^ (])?.*/;

/**
 * The next step for each `Failure.kind`.
 * @type {Record<string, string>}
 */
const HINTS = {
  already_exists: "Choose Retry to replace it.",
  conflict: "Download the current version and check it, then try again.",
  disconnected: "Check that Tiwa is running, then try again.",
  fired: "Assume that the recipients have the content.",
  unavailable: "Check your internet connection and any proxy. It is safe to try again.",
  unconfirmed: "Try again later, in case the missing peers return.",
  wrong_passphrase: "Check Caps Lock and the keyboard layout.",
};

/**
 * @param {number} count
 * @param {string} noun
 */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  const index = SIZE_UNITS.findLastIndex((_, exponent) => byteCount >= 1000 ** (exponent + 1));
  if (index < 0) return formatCount(byteCount, "byte");
  return `${(byteCount / 1000 ** (index + 1)).toFixed(1)} ${SIZE_UNITS[index]}`;
}

/** @param {ContentSummary} content */
export function describeContent(content) {
  return `${content.is_directory ? "Folder" : "File"}, ${formatSize(content.size_bytes)}`;
}

/**
 * Formats the largest unit and the next one, rounded down, so that no deadline seems later.
 * @param {number} durationMs
 */
export function formatDuration(durationMs) {
  let seconds = Math.max(0, Math.floor(durationMs / 1000));
  const units = UNIT_SECONDS.filter(([, unitSeconds]) => unitSeconds <= seconds).slice(0, 2);
  const terms = units.flatMap(([unit, unitSeconds]) => {
    const count = Math.floor(seconds / unitSeconds);
    seconds %= unitSeconds;
    return count > 0 ? [formatCount(count, unit)] : [];
  });
  return terms.join(" ") || "0 seconds";
}

/**
 * Names the month and the time zone, so that the text has one reading everywhere.
 * @param {number} unixMs
 */
export function formatTime(unixMs) {
  return new Date(unixMs).toLocaleString("en-GB", {
    weekday: "short",
    day: "numeric",
    month: "short",
    year: "numeric",
    hour: "2-digit",
    minute: "2-digit",
    timeZoneName: "short",
  });
}

/**
 * Makes control characters and bidirectional overrides visible, which could disguise a file type.
 * @param {string} name
 */
export function formatName(name) {
  return name.replace(
    /[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu,
    (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );
}

/** @param {string[]} names */
export function formatNames(names) {
  const listed = names.slice(0, MAX_LISTED_NAMES).map((name) => `“${formatName(name)}”`);
  const omittedCount = names.length - listed.length;
  return listed.join(", ") + (omittedCount ? ` and ${omittedCount} more` : "");
}

/**
 * @param {string[]} addresses
 * @param {Pick<Profile, "contacts" | "former_addresses">} profile
 */
export function formatRecipients(addresses, { contacts, former_addresses }) {
  const formatAddress = (/** @type {string} */ address) =>
    address in former_addresses
      ? `the FORMER address of ${former_addresses[address]}`
      : (contacts.find((contact) => contact.address === address)?.name ?? address);
  return addresses.map(formatAddress).join(", ");
}

/** @param {Failure} failure */
export function formatFailure({ kind, message }) {
  // The address and the socket error of each guard would not help this page's users.
  const text = message.replace(UNREACHABLE_PATTERN, "the network is unreachable$1");
  const sentence = text.charAt(0).toUpperCase() + text.slice(1).replace(/\.$/, "");
  return `${sentence}. ${HINTS[kind] ?? ""}`.trim();
}

/** @param {Failure?} failure */
export function isNetworkUnreachable(failure) {
  return UNREACHABLE_PATTERN.test(failure?.message ?? "");
}
