// Draws the program, with its cuts and what each step is doing.

/**
 * @import { StepActivity } from "./activity.js"
 * @import { Graph, GraphEdge } from "./api.js"
 * @import { Shape } from "./layout.js"
 */
import { svg } from "./dom.js";
import { counted, size } from "./format.js";
import { PADDING, clipped, layOut, within } from "./layout.js";

/** A wider graph is scrolled, since its text would get too small. */
const SCALE_MIN = 0.75;
/** @type {Record<string, string>} */
const WAITS = { input: "needs input", reader: "held back", credit: "held back", disk: "on the disk" };

/** @param {Graph} graph @param {Map<string, StepActivity>} activity @param {number} room The width to fit. */
export function drawGraph(graph, activity, room) {
  const root = layOut(graph);
  const shapes = within(root).slice(1);
  const byId = new Map(shapes.map((shape) => [shape.id, shape]));
  const edges = graph.edges.flatMap((edge) => {
    const [from, to] = [byId.get(edge.from), byId.get(edge.to)];
    return from && to ? drawEdge(edge, from, to, activity) : [];
  });
  const scale = Math.max(SCALE_MIN, Math.min(1, room / root.width));
  const [width, height] = [root.width, root.height].map((length) => Math.floor(length * scale));
  const arrow = { id: "arrow", viewBox: "0 0 8 8", refX: 7, refY: 4, markerWidth: 8, markerHeight: 8 };
  return svg(
    "svg",
    { class: "graph", viewBox: `0 0 ${root.width} ${root.height}`, width, height },
    svg("marker", { ...arrow, markerUnits: "userSpaceOnUse", orient: "auto" }, svg("path", { d: "M0 0L8 4L0 8z" })),
    ...shapes.filter(({ kind }) => kind !== "step").map((shape) => drawBox(shape, activity.get(shape.name))),
    ...edges,
    ...shapes.filter(({ kind }) => kind === "step").map((shape) => drawStep(shape, activity.get(shape.name))),
  );
}

/** @param {Shape} shape @param {string} tone @param {...SVGElement} texts */
function frame({ x, y, width, height, kind, name, place }, tone, ...texts) {
  const outline = svg("rect", { x, y, width, height, rx: 8 });
  return svg("g", { class: `${kind} ${tone}` }, svg("title", {}, `${name} ${place}`.trim()), outline, ...texts);
}

/** @param {Shape} shape @param {StepActivity} [activity] */
function drawBox(shape, activity) {
  const [x, y] = [shape.x + PADDING, shape.y];
  const title = svg("text", { class: "title", x, y: y + 19 }, clipped(shape.label));
  if (shape.kind !== "cut") return frame(shape, "", title);
  const [engines, unplaced] = [activity?.engines.size, activity?.unplaced];
  const notes = [engines && counted(engines, "engine"), unplaced && `${unplaced} waiting`].filter(Boolean);
  return frame(
    shape,
    "",
    title,
    svg("text", { class: "note", x, y: y + 35 }, clipped(shape.place)),
    svg("text", { class: `note ${unplaced ? "wait" : "busy"}`, x, y: y + shape.height - 8 }, notes.join(", ")),
  );
}

/** @param {Shape} shape @param {StepActivity} [activity] */
function drawStep(shape, activity) {
  const [note, tone] = activity?.copies ? describe(activity) : ["", ""];
  const many = activity && activity.copies > 1 ? ` ×${activity.copies}` : "";
  const x = shape.x + shape.width / 2;
  const label = svg("text", { x, y: shape.y + (note ? 19 : 26) }, clipped(shape.label) + many);
  return frame(shape, tone, label, svg("text", { class: "note", x, y: shape.y + 35 }, note));
}

/** @param {StepActivity} activity @returns {[note: string, tone: string]} */
function describe({ waits, rateIn, rateOut }) {
  const rate = Math.max(rateIn, rateOut);
  if (rate > 0) return [`${size(rate)}/s`, "busy"];
  if (waits.has(null)) return ["working", "busy"];
  const wait = [...waits][0] ?? "";
  return [WAITS[wait] ?? wait, "wait"];
}

/** @param {GraphEdge} edge @param {Shape} from @param {Shape} to @param {Map<string, StepActivity>} activity */
function drawEdge({ kind, label }, from, to, activity) {
  const [x1, y1, x2, y2] = [from.x + from.width, from.y + from.height / 2, to.x, to.y + to.height / 2];
  // It turns just before its reader, so that it passes beside the steps on its way more often than behind them.
  const turn = Math.max(x1, x2 - 72);
  const middle = (turn + x2) / 2;
  const forward = `M${x1} ${y1}H${turn}C${middle} ${y1} ${middle} ${y2} ${x2} ${y2}`;
  const back = `M${x1} ${y1}C${x1 + 60} ${y1 + 70} ${x2 - 60} ${y2 + 70} ${x2} ${y2}`;
  const flows = kind === "stream" && activity.get(from.name)?.rateOut && activity.get(to.name)?.rateIn;
  const attributes = { class: `edge ${kind} ${flows ? "busy" : ""}`, d: x2 > x1 ? forward : back };
  return svg("path", { ...attributes, "marker-end": "url(#arrow)" }, svg("title", {}, label));
}
