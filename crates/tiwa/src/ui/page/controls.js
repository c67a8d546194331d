// Buttons, fields, forms and dialogs. Each shows the error of the action that it starts.

import { toFailure } from "./api.js";
import {
  createActions,
  createElement,
  createNotice,
  createParagraph,
  restoreFocus,
} from "./dom.js";
import { formatFailure, formatSize } from "./format.js";

/** @import { Child } from "./dom.js" */

const MAX_TEXT_FILE_BYTES = 1_000_000;
/** A dialog whose action takes longer shows the emergency buttons. */
const EMERGENCY_DELAY_MS = 500;

/**
 * The unlocked screen adds Lock and Wipe, because a modal dialog disables the rest of the page.
 * @type {(() => HTMLElement)[]}
 */
export const emergencyButtonBuilders = [];

/**
 * Runs `action` unless `button` is busy. A disabled button would lose the keyboard focus.
 * @param {HTMLButtonElement} button
 * @param {() => unknown} action
 * @param {(notice: HTMLElement) => void} showError
 */
async function runAction(button, action, showError) {
  if (button.ariaBusy) return;
  button.ariaBusy = "true";
  try {
    await action();
  } catch (error) {
    showError(createNotice("danger", formatFailure(toFailure(error))));
  } finally {
    button.ariaBusy = null;
  }
}

/**
 * @param {string} label
 * @param {() => unknown} action
 * @param {"" | "primary" | "quiet" | "destructive"} className
 */
export function createButton(label, action, className = "") {
  const button = createElement("button", { type: "button", className }, label);
  button.onclick = () =>
    runAction(button, action, (notice) => showMessage("That did not work", notice));
  return button;
}

/**
 * @param {string} label
 * @param {HTMLInputElement | HTMLTextAreaElement | HTMLSelectElement} input
 * @param {string} [hint]
 */
export function createField(label, input, hint) {
  input.id = crypto.randomUUID();
  // Otherwise the browser stores the value on disk, for autofill and session restore.
  input.autocomplete = "off";
  const hintId = `${input.id}-hint`;
  if (hint) input.setAttribute("aria-describedby", hintId);
  return createElement(
    "div",
    "field",
    createElement("label", { htmlFor: input.id }, label),
    input,
    hint && createElement("p", { className: "hint", id: hintId }, hint),
  );
}

/**
 * @param {string} label
 * @param {HTMLInputElement} input A checkbox or a radio button.
 */
export function createChoice(label, input) {
  return createElement("label", "choice", input, label);
}

/** @param {HTMLInputElement} input */
export async function readTextFile(input) {
  const file = input.files?.[0];
  if (!file) throw new Error("no file is chosen");
  if (file.size > MAX_TEXT_FILE_BYTES) {
    throw new Error(`the file exceeds ${formatSize(MAX_TEXT_FILE_BYTES)}; choose another file`);
  }
  return file.text();
}

/**
 * @typedef {object} FormOptions
 * @property {Child[]} content
 * @property {string} submitLabel
 * @property {() => unknown} [onSubmit]
 * @property {boolean} [isDestructive]
 */

/**
 * @param {FormOptions} options
 * @param {Child[]} otherButtons
 */
export function createForm({ content, submitLabel, onSubmit, isDestructive }, ...otherButtons) {
  const className = isDestructive ? "primary destructive" : "primary";
  const submitButton = createElement("button", { className }, submitLabel);
  const errorContainer = createElement("div", "stack");
  const actions = createActions(...otherButtons, submitButton);
  const form = createElement("form", "stack", ...content, errorContainer, actions);
  form.onsubmit = (event) => {
    event.preventDefault();
    errorContainer.replaceChildren();
    runAction(
      submitButton,
      () => onSubmit?.(),
      (notice) => {
        errorContainer.append(notice);
        actions.scrollIntoView({ block: "nearest" });
      },
    );
  };
  return form;
}

/**
 * Shows a modal form until `onSubmit` succeeds or the user cancels. It stays open while `onSubmit`
 * runs, because closing it would not undo the action and would hide the outcome.
 * @param {FormOptions & {title: string, cancelLabel?: string | null}} options
 * @returns {Promise<boolean>} Whether `onSubmit` succeeded.
 */
export async function showDialog({ title, cancelLabel = "Cancel", ...options }) {
  const opener = document.activeElement;
  const dialog = createElement("dialog", { ariaLabel: title }, createElement("h2", {}, title));
  const { promise, resolve } = Promise.withResolvers();
  const emergencyActions = createActions();
  let isSubmitting = false;
  const onSubmit = async () => {
    isSubmitting = true;
    const timer = setTimeout(
      () => emergencyActions.replaceChildren(...emergencyButtonBuilders.map((build) => build())),
      EMERGENCY_DELAY_MS,
    );
    try {
      await options.onSubmit?.();
      dialog.close("submitted");
    } finally {
      isSubmitting = false;
      clearTimeout(timer);
    }
  };
  const cancelButton = cancelLabel && createButton(cancelLabel, () => dialog.close());
  dialog.append(createForm({ ...options, onSubmit }, cancelButton), emergencyActions);
  dialog.onclose = () => (isSubmitting ? dialog.showModal() : resolve(undefined));
  document.body.appendChild(dialog).showModal();
  await promise;
  dialog.remove();
  restoreFocus(opener);
  return dialog.returnValue === "submitted";
}

/**
 * @param {string} title
 * @param {string | HTMLElement} message
 */
export function showMessage(title, message) {
  const content = [typeof message === "string" ? createParagraph(message) : message];
  return showDialog({ title, content, submitLabel: "Close", cancelLabel: null });
}
