// Selects the screen for the server's state.

import { announceClosing, openSession, toFailure, watchStatus } from "./api.js";
import {
  createReconnectScreen,
  createSetupScreen,
  createStoppedScreen,
  createUnlockScreen,
} from "./setup.js";
import { createShell } from "./shell.js";
import {
  activeTaskCount,
  checkInOutcome,
  checkInProgress,
  externalChanges,
  hasUnconfirmedPhrase,
  idleWatch,
  inboxScan,
  invitationFailure,
  isNetworkBusy,
  phraseChange,
  profile,
  resetStores,
  transferProgress,
} from "./store.js";

/** @import { Status } from "./types.js" */

const SCREEN_BUILDERS = {
  uninitialized: createSetupScreen,
  locked: createUnlockScreen,
  unlocked: createShell,
};

/** @type {Status["state"] | undefined} */
let shownState;
const reconnectScreen = createReconnectScreen();

/** @param {HTMLElement[]} elements */
function replaceScreen(...elements) {
  document.querySelectorAll("dialog").forEach((dialog) => dialog.remove());
  document.getElementById("root")?.replaceChildren(...elements);
  /** @type {HTMLElement | null} */
  const initialFocus = document.querySelector("[autofocus]");
  initialFocus?.focus();
}

/** @param {Status} status */
function applyStatus(status) {
  if (shownState === "unlocked" && status.state !== "unlocked") {
    // Reloading discards every name and key that the page holds.
    window.onbeforeunload = null;
    replaceScreen();
    location.reload();
    return;
  }
  if (status.profile) profile.setValue(status.profile);
  hasUnconfirmedPhrase.setValue(
    status.has_unconfirmed_phrase ?? !status.profile?.is_phrase_confirmed,
  );
  idleWatch.setValue(status.watch ?? null);
  phraseChange.setValue(status.phrase_change ?? null);
  inboxScan.setValue(status.scan);
  invitationFailure.setValue(status.invitation_failure ?? null);
  isNetworkBusy.setValue(status.is_network_busy ?? false);
  checkInOutcome.setValue(status.check_in_outcome ?? null);
  externalChanges.setValue(status.external_changes ?? {});
  checkInProgress.setValue(status.check_in ?? null);
  transferProgress.setValue(status.transfers ?? {});
  if (status.state !== shownState) replaceScreen(SCREEN_BUILDERS[status.state]());
  shownState = status.state;
}

/**
 * Covers the page while Lock cannot work, and keeps its dialogs and transfers.
 * @param {boolean} isConnected
 */
function showConnection(isConnected) {
  if (isConnected) reconnectScreen.remove();
  else document.body.append(reconnectScreen);
}

window.onpagehide = announceClosing;
window.onbeforeunload = (event) => {
  if (activeTaskCount.value > 0) event.preventDefault();
};
window.onhashchange = () => location.reload();
// By default the browser would open a dropped file as a page. It would also discard a drop whose
// target element has changed since the last `dragover`, unless `dragenter` is cancelled.
for (const type of /** @type {const} */ (["dragenter", "dragover", "drop"])) {
  window.addEventListener(type, (event) => {
    if (
      event.dataTransfer?.types.includes("Files") &&
      !(event.target instanceof HTMLInputElement && event.target.type === "file")
    ) {
      event.preventDefault();
    }
  });
}

let isUnauthorized = false;
try {
  await openSession();
  // Browsers do not freeze a background tab that holds a Web Lock.
  await navigator.locks.request("status", { mode: "shared" }, () =>
    watchStatus(applyStatus, showConnection),
  );
} catch (error) {
  isUnauthorized = toFailure(error).kind === "unauthorized";
}
window.onbeforeunload = null;
reconnectScreen.remove();
resetStores();
document.title = "Tiwa (not running)";
replaceScreen(createStoppedScreen(isUnauthorized));
