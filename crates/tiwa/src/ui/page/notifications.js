// Desktop notifications and unread counts. The desktop logs notifications and the browser logs
// titles, so neither holds a name.

import { createButton } from "./controls.js";
import { createDynamicContent, createElement, createHint } from "./dom.js";
import { inboxScan, profile, Store } from "./store.js";

function listUnreadReleases() {
  return profile.value.received_releases.filter((release) => !release.is_read);
}

/**
 * Shows `body` whenever `listKeys` returns a key that it did not return the time before.
 * @param {string} body
 * @param {{subscribe: (subscriber: () => void) => void}[]} stores What `listKeys` reads.
 * @param {() => string[]} listKeys
 */
export function notifyOnNewKeys(body, stores, listKeys) {
  let previousKeys = new Set();
  const compareKeys = () => {
    const keys = listKeys();
    if (keys.some((key) => !previousKeys.has(key)) && Notification.permission === "granted") {
      const notification = new Notification("Tiwa", { body, requireInteraction: true });
      notification.onclick = () => window.focus();
    }
    previousKeys = new Set(keys);
  };
  for (const store of stores) store.subscribe(compareKeys);
}

export function startNotifications() {
  notifyOnNewKeys("Something new is in your inbox.", [profile, inboxScan], () => [
    ...listUnreadReleases().map((release) => release.id),
    ...(inboxScan.value?.unopened_count ? ["unopened"] : []),
  ]);
  notifyOnNewKeys(
    "A deadline is approaching. Check in.",
    [profile],
    () => profile.value.approaching_names,
  );
}

/** Also keeps the count in the tab's title. */
export function createUnreadCounter() {
  const counter = createElement("span", { className: "counter", role: "status" });
  profile.subscribe(() => {
    const unreadCount = listUnreadReleases().length;
    counter.textContent = unreadCount ? String(unreadCount) : "";
    counter.ariaLabel = unreadCount ? `${unreadCount} unread` : null;
    document.title = unreadCount ? `(${unreadCount}) Tiwa` : "Tiwa";
  });
  return counter;
}

export function createPermissionPrompt() {
  const permission = new Store(Notification.permission);
  const requestPermission = async () => permission.setValue(await Notification.requestPermission());
  return createDynamicContent([permission], () => [
    permission.value === "default" &&
      createButton("Turn on notifications", requestPermission, "primary"),
    permission.value === "granted" && createHint("Notifications are on."),
    permission.value === "denied" && createHint("Your browser blocks notifications."),
  ]);
}
