// Element builders. Strings always become text nodes, so no name or content is parsed as HTML.

/** @import { Store } from "./store.js" */
/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {"neutral" | "success" | "warning" | "danger"} Severity */

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const ICON_PATHS = {
  check: "M5 12.5l4.5 4.5L19 7.5",
  clock: "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18zM12 7v5l3 2",
  contact: "M12 4a4 4 0 1 0 0 8 4 4 0 0 0 0-8zM4.5 20c1-6 14-6 15 0",
  directory: "M3 5h6l2 3h10v11H3z",
  download: "M12 4v11M7 10l5 5 5-5M4 16v4h16v-4",
  file: "M6 3h8l5 5v13H6zM14 3v5h5",
  inbox: "M3 13l3-8h12l3 8v6H3zM3 13h5l1 3h6l1-3h5",
  lock: "M5 11h14v9H5zM8 11V8a4 4 0 0 1 8 0v3",
  settings: "M4 7h16M4 17h16M9 4v6M15 14v6",
  upload: "M12 15V4M7 9l5-5 5 5M4 16v4h16v-4",
};

/** @typedef {keyof typeof ICON_PATHS} IconName */

/** @param {Child[]} children */
function filterChildren(children) {
  return children.flatMap((child) => (child ? [child] : []));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]> | string} properties A string is the class name.
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties = {}, ...children) {
  const element = document.createElement(tag);
  element.append(...filterChildren(children));
  Object.assign(element, typeof properties === "string" ? { className: properties } : properties);
  return element;
}

/**
 * Focuses the button with the label of `previous` if that element was removed, or else the heading.
 * @param {Element | null} previous
 */
export function restoreFocus(previous) {
  if (!previous || previous.isConnected) return;
  const getLabel = (/** @type {Element} */ element) => element.ariaLabel ?? element.textContent;
  const buttons = [...document.querySelectorAll("button")];
  const matches = buttons.filter((button) => getLabel(button) === getLabel(previous));
  const candidates = [...matches, ...document.querySelectorAll("h1")];
  candidates.find((element) => element.checkVisibility())?.focus();
}

/**
 * @param {HTMLElement} container
 * @param {Child[]} children
 */
export function replaceContent(container, ...children) {
  const focusedElement = document.activeElement;
  container.replaceChildren(...filterChildren(children));
  restoreFocus(focusedElement);
}

/**
 * Returns an element whose children are rebuilt whenever one of `stores` changes.
 * @param {Pick<Store<unknown>, "subscribe">[]} stores
 * @param {() => Child[]} createChildren
 */
export function createDynamicContent(stores, createChildren) {
  const container = createElement("div", "stack");
  for (const store of stores) store.subscribe(() => replaceContent(container, ...createChildren()));
  return container;
}

/** @param {IconName} name */
export function createIcon(name) {
  const icon = document.createElementNS(SVG_NAMESPACE, "svg");
  icon.setAttribute("viewBox", "0 0 24 24");
  icon.ariaHidden = "true";
  const path = icon.appendChild(document.createElementNS(SVG_NAMESPACE, "path"));
  path.setAttribute("d", ICON_PATHS[name]);
  return icon;
}

export function createLogo() {
  return createElement("div", "logo", createElement("img", { src: "icon.svg", alt: "" }), "Tiwa");
}

/** @param {Child[]} children */
export function createParagraph(...children) {
  return createElement("p", {}, ...children);
}

/** @param {Child[]} children */
export function createHint(...children) {
  return createElement("p", "hint", ...children);
}

/** @param {Child[]} buttons */
export function createActions(...buttons) {
  return createElement("div", "actions", ...buttons);
}

/**
 * @param {Severity} severity
 * @param {string} text
 * @param {Child[]} buttons
 */
export function createNotice(severity, text, ...buttons) {
  const role = severity === "danger" ? "alert" : "status";
  const className = `notice ${severity}`;
  return createElement("div", { className, role }, createParagraph(text), ...buttons);
}

/**
 * @param {Severity} severity
 * @param {string} text
 */
export function createBadge(severity, text) {
  return createElement("span", `badge ${severity}`, text);
}

/**
 * @param {string} title
 * @param {string} description
 * @param {Child[]} buttons
 */
export function createHeader(title, description, ...buttons) {
  const heading = createElement("h1", { tabIndex: -1 }, title);
  const text = createElement("div", {}, heading, createElement("p", "description", description));
  return createElement("header", "view-header", text, createActions(...buttons));
}

/**
 * @param {string} title
 * @param {Child[]} children
 */
export function createCard(title, ...children) {
  return createElement("section", "card stack", createElement("h2", {}, title), ...children);
}

/** @param {{icon: IconName, title: string, badges?: Child[], details: Child[], buttons: Child[]}} row */
export function createRow({ icon, title, badges = [], details, buttons }) {
  for (const button of buttons) {
    if (button instanceof HTMLElement) button.ariaLabel = `${button.textContent}: ${title}`;
  }
  const heading = createElement("div", "row-title", createElement("bdi", {}, title), ...badges);
  const text = createElement("div", "row-text", heading, ...details);
  return createElement("li", "row", createIcon(icon), text, createActions(...buttons));
}

/**
 * @param {string} label
 * @param {HTMLElement[]} rows
 */
export function createList(label, rows) {
  return createElement("ul", { className: "list", ariaLabel: label }, ...rows);
}

/**
 * @param {IconName} icon
 * @param {string} text
 */
export function createEmptyState(icon, text) {
  return createElement("div", "empty-state", createIcon(icon), createParagraph(text));
}

/** @param {Record<string, Child>} definitions By term. Empty ones are left out. */
export function createDefinitions(definitions) {
  const items = Object.entries(definitions).flatMap(([term, value]) =>
    value ? [createElement("dt", {}, term), createElement("dd", {}, value)] : [],
  );
  return createElement("dl", {}, ...items);
}

/**
 * Shows an address or a fingerprint in groups of 4 characters, for reading aloud.
 * @param {string} key
 */
export function createKeyText(key) {
  const groups = (key.match(/[^-]{1,4}-?/g) ?? []).map((group) => createElement("span", {}, group));
  return createElement("code", key.includes("-") ? "key" : "key spaced", ...groups);
}
