// The screens without an unlocked vault: set-up, recovery, unlock and stopped.

import { callDevice } from "./api.js";
import { createGuestButton } from "./check-in-key.js";
import { createChoice, createField, createForm, readTextFile } from "./controls.js";
import { createElement, createHeader, createHint, createLogo } from "./dom.js";
import { createWatchStatus } from "./idle.js";
import { createWipeButton } from "./settings.js";

/** @import { Child } from "./dom.js" */

const PROXY_HINT = "For a network that blocks Tiwa. With Tor Browser open, enter 127.0.0.1:9150.";

/**
 * @param {string} title
 * @param {string} description
 * @param {Child[]} children
 */
function createScreen(title, description, ...children) {
  const card = createElement("div", "card stack", createHeader(title, description), ...children);
  const warning = "Tiwa has had no outside audit. Do not rely on it to protect anyone yet.";
  return createElement("main", "entry-screen stack", createLogo(), card, createHint(warning));
}

/**
 * @param {HTMLInputElement} proxyInput
 * @param {string} hint
 */
function createConnectionOptions(proxyInput, hint) {
  const summary = createElement("summary", {}, "Connection options");
  return createElement("details", {}, summary, createField("SOCKS5 proxy", proxyInput, hint));
}

export function createSetupScreen() {
  const newUser = createElement("input", { type: "radio", name: "mode", checked: true });
  const recovery = createElement("input", { type: "radio", name: "mode" });
  const networkFile = createElement("input", { type: "file", required: true });
  const phrase = createElement("textarea", { rows: 4, required: true });
  const invitation = createElement("input");
  const passphrase = createElement("input", { type: "password", required: true });
  const repeatedPassphrase = createElement("input", { type: "password", required: true });
  const proxy = createElement("input");
  const phraseField = createField("Recovery phrase", phrase, "Your 24 words, in order.");
  const applyMode = () => (phraseField.hidden = phrase.disabled = newUser.checked);
  applyMode();
  const form = createForm({
    content: [
      createElement(
        "div",
        {
          className: "segmented",
          role: "radiogroup",
          ariaLabel: "Set-up type",
          onchange: applyMode,
        },
        createChoice("I am new to Tiwa", newUser),
        createChoice("I have used Tiwa before", recovery),
      ),
      createField("Network file", networkFile, "The file network.toml, from whoever invited you."),
      phraseField,
      createField("Invitation (optional)", invitation, "You need none to receive releases."),
      createField(
        "New passphrase",
        passphrase,
        "It unlocks Tiwa on this device. Use five or more unrelated words.",
      ),
      createField("Repeat the passphrase", repeatedPassphrase),
      createConnectionOptions(proxy, PROXY_HINT),
    ],
    submitLabel: "Set up Tiwa",
    async onSubmit() {
      if (passphrase.value !== repeatedPassphrase.value) {
        throw new Error("the two passphrases differ; type both again");
      }
      await callDevice("set_up", {
        network_toml: await readTextFile(networkFile),
        recovery_phrase: recovery.checked ? phrase.value : null,
        invitation: invitation.value.trim() || null,
        passphrase: passphrase.value,
        proxy: proxy.value.trim() || null,
      });
    },
  });
  const description = "Keep records safe, and receive the records that others release to you.";
  return createScreen("Welcome", description, form, createGuestButton());
}

export function createUnlockScreen() {
  const passphrase = createElement("input", { type: "password", required: true, autofocus: true });
  const proxy = createElement("input");
  const proxyHint = `${PROXY_HINT} Leave it empty to keep the last setting, or enter “none”.`;
  const form = createForm(
    {
      content: [createField("Passphrase", passphrase), createConnectionOptions(proxy, proxyHint)],
      submitLabel: "Unlock",
      onSubmit: () =>
        callDevice("unlock", { passphrase: passphrase.value, proxy: proxy.value.trim() || null }),
    },
    createWipeButton("quiet"),
  );
  return createScreen(
    "Tiwa is locked",
    "Your passphrase unlocks your records and your inbox.",
    createWatchStatus(),
    form,
    createHint(
      "Forgot the passphrase? Wipe this device, then set it up with your recovery phrase.",
    ),
  );
}

export function createReconnectScreen() {
  const screen = createScreen(
    "Reconnecting to Tiwa…",
    "If Tiwa has stopped, open it again from your applications menu, or run “tiwa ui”.",
    createHint("Deadlines keep running."),
  );
  return Object.assign(screen, { id: "reconnect" });
}

/** @param {boolean} isUnauthorized */
export function createStoppedScreen(isUnauthorized) {
  return createScreen(
    isUnauthorized ? "This tab has no access" : "Tiwa has stopped",
    "Open Tiwa from your applications menu, or run “tiwa ui”. You can close this tab.",
    !isUnauthorized && createHint("Deadlines keep running, and your inbox is not being watched."),
  );
}
