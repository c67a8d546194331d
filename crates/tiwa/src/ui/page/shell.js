// The unlocked screen: navigation, the check-in bar, the transfers and the views.

import { callDevice } from "./api.js";
import { createCheckInBar } from "./check-in.js";
import { createContactsView } from "./contacts.js";
import { createButton, emergencyButtonBuilders, showDialog } from "./controls.js";
import {
  createActions,
  createDynamicContent,
  createElement,
  createIcon,
  createLogo,
  createNotice,
  createParagraph,
} from "./dom.js";
import { startActivityReports } from "./idle.js";
import { createInboxView } from "./inbox.js";
import { createUnreadCounter, startNotifications } from "./notifications.js";
import { confirmPhrase } from "./phrase.js";
import { createRecordsView } from "./records.js";
import { startRefresh } from "./refresh.js";
import { createReleasesView } from "./releases.js";
import { createPhraseChangeNotice } from "./security.js";
import { createSettingsView, createWipeButton } from "./settings.js";
import { activeTaskCount, isNetworkBusy, profile } from "./store.js";
import { transferPanel } from "./transfers.js";
import { acceptDroppedFiles } from "./uploads.js";

/** @import { IconName } from "./dom.js" */

/** @type {{label: string, icon: IconName, createView: () => HTMLElement[]}[]} */
const VIEWS = [
  { label: "Inbox", icon: "inbox", createView: createInboxView },
  { label: "Records", icon: "file", createView: createRecordsView },
  { label: "Releases", icon: "clock", createView: createReleasesView },
  { label: "Contacts", icon: "contact", createView: createContactsView },
  { label: "Settings", icon: "settings", createView: createSettingsView },
];

/**
 * @param {string} label
 * @param {"lock" | "quit"} method
 */
function createExitButton(label, method) {
  // A call fails only if the server has stopped, which the status stream then shows.
  const onSubmit = () => callDevice(method).catch(() => {});
  const confirmInterruption = () =>
    showDialog({
      title: `${label} now?`,
      content: [
        createParagraph("A transfer, a check-in or a change is in progress, and may not finish."),
      ],
      submitLabel: label,
      onSubmit,
    });
  return createButton(label, () => (activeTaskCount.value ? confirmInterruption() : onSubmit()));
}

export function createShell() {
  const views = VIEWS.map(({ label, icon, createView }) => {
    const button = createButton(label, () => selectView(label), "quiet");
    button.prepend(createIcon(icon));
    if (label === "Inbox") button.append(createUnreadCounter());
    return { label, button, element: createElement("div", "stack", ...createView()) };
  });

  /** @param {string} selectedLabel */
  function selectView(selectedLabel) {
    for (const { label, button, element } of views) {
      element.hidden = label !== selectedLabel;
      button.ariaCurrent = element.hidden ? null : "page";
      if (!element.hidden) element.querySelector("h1")?.focus();
    }
    window.scrollTo(0, 0);
  }

  const phraseButton = createButton("Show the phrase", confirmPhrase);
  const phraseWarning =
    "Write down your recovery phrase. Without it, a lost device loses everything.";
  const phraseNotice = createDynamicContent([profile], () => [
    !profile.value.is_phrase_confirmed && createNotice("warning", phraseWarning, phraseButton),
  ]);
  if (!profile.value.is_phrase_confirmed) phraseButton.click();
  const busyText = "The network is busy. Tiwa retries in a few seconds. Check-ins go first.";
  const busyNotice = createDynamicContent([isNetworkBusy], () => [
    isNetworkBusy.value && createNotice("warning", busyText),
  ]);

  emergencyButtonBuilders.push(
    () => createExitButton("Lock", "lock"),
    () => createWipeButton("destructive"),
  );
  selectView("Inbox");
  acceptDroppedFiles(() => selectView("Records"));
  startRefresh();
  startNotifications();
  startActivityReports();

  const sidebar = createElement(
    "header",
    "sidebar",
    createLogo(),
    createElement("nav", {}, ...views.map((view) => view.button)),
    createActions(createExitButton("Lock", "lock"), createExitButton("Quit", "quit")),
  );
  const elements = views.map((view) => view.element);
  const main = createElement(
    "main",
    "stack",
    phraseNotice,
    busyNotice,
    createPhraseChangeNotice(),
    ...elements,
  );
  const workspace = createElement("div", "workspace", createCheckInBar(), main, transferPanel);
  return createElement("div", "shell", sidebar, workspace);
}
