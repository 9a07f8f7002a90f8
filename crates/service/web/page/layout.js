// Places a graph from left to right. Each box lays out its own children in columns, by their longest chain of inputs.

/** @import { Graph, GraphPart } from "./api.js" */

/**
 * @typedef {GraphPart & {
 *   place: string, children: Shape[], x: number, y: number, width: number, height: number,
 * }} Shape `place` is a cut's `on ...`.
 */

/** The width of a letter in the graph's font. */
const LETTER = 7.3;
const LABEL_LETTERS_MAX = 40;
const STEP = { width: 116, height: 44 };
const GAP = { column: 44, row: 14 };
export const PADDING = 12;
const TITLE_HEIGHT = 17;

/** The whole graph, as a box with no title. @param {Graph} graph */
export function layOut({ parts, edges }) {
  const root = toShape({ id: 0, parent: null, kind: "root", label: "", name: "" });
  const shapes = new Map(parts.map((part) => [part.id, toShape(part)]));
  for (const shape of shapes.values()) (shapes.get(shape.parent ?? 0) ?? root).children.push(shape);
  /** @type {Map<number, number[]>} */
  const feeders = new Map();
  for (const { from, to, kind } of edges) {
    if (kind !== "recursion") feeders.set(to, [...(feeders.get(to) ?? []), from]);
  }
  root.children = root.children.map(unwrap);
  measure(root, feeders);
  moveChildren(root);
  return root;
}

/** A shape and all that it holds. @param {Shape} shape @returns {Shape[]} */
export function within(shape) {
  return [shape, ...shape.children.flatMap(within)];
}

/** @param {string} text */
export function clipped(text) {
  return text.length > LABEL_LETTERS_MAX ? `${text.slice(0, LABEL_LETTERS_MAX - 1)}…` : text;
}

/** @param {GraphPart} part @returns {Shape} */
function toShape(part) {
  const start = part.kind === "cut" ? part.label.search(/\bon (engine|pool)\(/) : -1;
  const [label, place] = start < 0 ? [part.label, ""] : [part.label.slice(0, start).trim(), part.label.slice(start)];
  return { ...part, label, place, children: [], x: 0, y: 0, width: 0, height: 0 };
}

/** A plain box around one thing only lends it its name. @param {Shape} shape @returns {Shape} */
function unwrap(shape) {
  const children = shape.children.map(unwrap);
  if (shape.kind !== "box" || children.length !== 1) return { ...shape, children };
  const label =
    shape.name === children[0].name ? shape.label : [shape.label, children[0].label].filter(Boolean).join("/");
  return { ...children[0], label: label || children[0].label };
}

/** Sizes a shape, and places its children relative to it. @param {Shape} shape @param {Map<number, number[]>} feeders */
function measure(shape, feeders) {
  const text = Math.max(clipped(shape.label).length, clipped(shape.place).length * 0.92) * LETTER + 2 * PADDING;
  if (shape.kind === "step") {
    [shape.width, shape.height] = [Math.max(STEP.width, text), STEP.height];
    return;
  }
  shape.children.forEach((child) => measure(child, feeders));
  const columns = toColumns(shape.children, feeders);
  const widths = columns.map((column) => Math.max(...column.map((child) => child.width)));
  const heights = columns.map((column) =>
    extent(
      column.map((child) => child.height),
      GAP.row,
    ),
  );
  const [width, height] = [extent(widths, GAP.column), Math.max(0, ...heights)];
  const top = PADDING + (shape.kind === "root" ? 0 : shape.kind === "cut" ? 2 * TITLE_HEIGHT : TITLE_HEIGHT);
  const bottom = shape.kind === "cut" ? PADDING + TITLE_HEIGHT - 4 : PADDING;
  [shape.width, shape.height] = [Math.max(width + 2 * PADDING, text), top + height + bottom];
  let x = (shape.width - width) / 2;
  columns.forEach((column, index) => {
    let y = top + (height - heights[index]) / 2;
    for (const child of column) {
      [child.x, child.y] = [x + (widths[index] - child.width) / 2, y];
      y += child.height + GAP.row;
    }
    x += widths[index] + GAP.column;
  });
}

/**
 * Producers come before their readers, so one pass ranks them all. Within a column, a shape follows the order of what
 * feeds it, which avoids most crossings.
 * @param {Shape[]} siblings @param {Map<number, number[]>} feeders
 */
function toColumns(siblings, feeders) {
  /** For each step so far, where the sibling that holds it went. @type {Map<number, { rank: number, order: number }>} */
  const placed = new Map();
  /** @type {{ shape: Shape, order: number }[][]} */
  const columns = [];
  siblings.forEach((shape, index) => {
    const ids = within(shape).map(({ id }) => id);
    const inputs = ids.flatMap((id) => feeders.get(id) ?? []).flatMap((id) => placed.get(id) ?? []);
    const rank = inputs.reduce((deepest, input) => Math.max(deepest, input.rank + 1), 0);
    const order = inputs.length ? inputs.reduce((sum, input) => sum + input.order, 0) / inputs.length : index;
    ids.forEach((id) => placed.set(id, { rank, order: order + index / siblings.length ** 2 }));
    (columns[rank] ??= []).push({ shape, order });
  });
  return columns.map((column) => column.sort((a, b) => a.order - b.order).map(({ shape }) => shape));
}

/** @param {number[]} lengths @param {number} gap */
function extent(lengths, gap) {
  return Math.max(
    0,
    lengths.reduce((sum, length) => sum + length + gap, -gap),
  );
}

/** @param {Shape} shape */
function moveChildren(shape) {
  for (const child of shape.children) {
    [child.x, child.y] = [child.x + shape.x, child.y + shape.y];
    moveChildren(child);
  }
}
