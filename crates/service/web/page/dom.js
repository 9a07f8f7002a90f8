// Makes elements. A string only ever becomes a text node or an attribute's value.

/** @typedef {Record<string, string | number>} Attributes */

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
 * Replaces an element's content unless that would change nothing, so that focus and selections last.
 * @param {Element} element @param {...(Node | string)} children
 */
export function show(element, ...children) {
  const nodes = children.map((child) => (typeof child === "string" ? new Text(child) : child));
  const old = element.childNodes;
  if (old.length !== nodes.length || !nodes.every((node, index) => node.isEqualNode(old[index]))) {
    element.replaceChildren(...nodes);
  }
}

/** @param {string} label @param {() => void} act @param {Attributes} attributes */
export function button(label, act, attributes = {}) {
  const element = html("button", { type: "button", ...attributes }, label);
  element.addEventListener("click", act);
  return element;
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

/** @param {string[]} headings @param {(Node | string)[][]} rows */
export function table(headings, rows) {
  const head = html("tr", {}, ...headings.map((heading) => html("th", {}, heading)));
  const body = rows.map((cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell))));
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
