// Makes elements. A string only ever becomes a text node or an attribute's value.

import { describeFailure } from "./api.js";

/** @typedef {Record<string, string | number>} Attributes */

const SAVE_MS_MAX = 60_000;

/** @template {Element} E @param {E} element @param {Attributes} attributes @param {(Node | string)[]} children */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} tag @param {Attributes} attributes @param {...(Node | string)} children
 */
export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} K
 * @param {K} tag @param {Attributes} attributes @param {...(Node | string)} children
 */
export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * Gives an element this content by changing only what differs, so that focus, selections and clicks last. A child with
 * a `data-key` is matched by that, and any other by its position.
 * @param {Element} element @param {...(Node | string)} children
 */
export function show(element, ...children) {
  const keyOf = (/** @type {Node} */ node, /** @type {number} */ index) =>
    (node instanceof Element && node.getAttribute("data-key")) || index;
  const unused = new Map([...element.childNodes].map((node, index) => [keyOf(node, index), node]));
  const nodes = children.map((child, index) => {
    const node = typeof child === "string" ? new Text(child) : child;
    const old = unused.get(keyOf(node, index));
    if (!old || !update(old, node)) return node;
    unused.delete(keyOf(node, index));
    return old;
  });
  unused.forEach((node) => node.remove());
  /** @type {Node | null} */
  let next = element.firstChild;
  for (const node of nodes) {
    if (node === next) next = node.nextSibling;
    else element.insertBefore(node, next);
  }
}

/** Says whether `old` could be made like `node`. A button that differs may act otherwise. @param {Node} old @param {Node} node */
function update(old, node) {
  if (old.isEqualNode(node)) return true;
  if (!(old instanceof Element) || old.localName === "button" || !old.cloneNode().isEqualNode(node.cloneNode()))
    return false;
  show(old, ...node.childNodes);
  return true;
}

/**
 * A button for a request. If that fails, `trouble` says so until the next try.
 * @param {string} label @param {() => Promise<unknown>} act @param {Element} trouble
 */
export function action(label, act, trouble) {
  return button(label, () => {
    show(trouble);
    act().catch((error) => show(trouble, `${describeFailure(label, error)} Press it to try again.`));
  });
}

/** @param {string} label @param {string | undefined} value @param {(text: string) => void} search */
export function searchBox(label, value, search) {
  const input = html("input", { type: "search", placeholder: label, "aria-label": label, value: value ?? "" });
  input.addEventListener("input", () => search(input.value.trim()));
  return input;
}

/** @param {Blob} content @param {string} name */
export function save(content, name) {
  const href = URL.createObjectURL(content);
  html("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), SAVE_MS_MAX);
}

/** @param {string} label @param {() => void} act @param {Attributes} attributes */
export function button(label, act, attributes = {}) {
  const element = html("button", { type: "button", ...attributes }, label);
  element.addEventListener("click", act);
  return element;
}

/**
 * Asks in a dialog. The first choice has the focus, and is what closing the dialog means.
 * @param {string} title @param {Node[]} body @param {string[]} choices @returns {Promise<number>} Which was chosen.
 */
export function ask(title, body, choices) {
  if (document.querySelector("dialog[open]")) return Promise.resolve(0);
  const buttons = choices.map((label, index) =>
    button(label, () => dialog.close(String(index)), index === 0 ? { autofocus: "" } : {}),
  );
  /** @type {HTMLDialogElement} */
  const dialog = html(
    "dialog",
    { "aria-label": title },
    html("h2", {}, title),
    ...body,
    html("div", { class: "bar" }, ...buttons),
  );
  // The second half of a double click was aimed at what opened the dialog.
  dialog.addEventListener("click", (event) => event.detail > 1 && event.stopPropagation(), { capture: true });
  document.querySelector("main")?.append(dialog);
  dialog.showModal();
  return new Promise((resolve) =>
    dialog.addEventListener("close", () => {
      dialog.remove();
      resolve(Number(dialog.returnValue));
    }),
  );
}

/** @param {string} title @param {Node} body @param {...Node} extras */
export function card(title, body, ...extras) {
  const heading = html("div", { class: "bar" }, html("h2", {}, title), html("span", { class: "end" }), ...extras);
  return html("section", { class: "card", "aria-label": title }, heading, body);
}

/** @param {Record<string, string>} meanings By class. */
export function legend(meanings) {
  const keys = Object.entries(meanings).map(([tone, meaning]) => html("span", { class: tone }, meaning));
  return html("div", { class: "legend" }, ...keys);
}

/** @param {string[]} headings @param {(Node | string)[][]} rows @param {(index: number) => string} keyOf */
export function table(headings, rows, keyOf) {
  const head = html("tr", {}, ...headings.map((heading) => html("th", {}, heading)));
  const body = rows.map((cells, index) =>
    html("tr", { "data-key": keyOf(index) }, ...cells.map((cell) => html("td", {}, cell))),
  );
  return html("table", {}, html("thead", {}, head), html("tbody", {}, ...body));
}

/** @param {string} text @param {string} tone */
export function badge(text, tone) {
  return html("span", { class: `badge ${tone}` }, text);
}

/** @param {string} text */
export function empty(text) {
  return html("p", { class: "empty" }, text);
}
