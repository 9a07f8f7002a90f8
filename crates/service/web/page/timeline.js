// Draws a row for each engine under its parent: its wait, its work and how it ended.

/**
 * @import { Run } from "./api.js"
 * @import { History, Life } from "./history.js"
 * @import { Waits } from "./waits.js"
 * @typedef {{ life: Life, depth: number, waits?: Waits }} Row
 */
import { empty, html, svg } from "./dom.js";
import { STATUS_TONES, byName, duration, size } from "./format.js";

/** Beyond these, only lost or failed engines are drawn, and only so many of them. */
const ROWS_MAX = 300;
const MARKS_MAX = 300;
const TICKS_MAX = 10;
const TICK_SECONDS = [0.001, 0.005, 0.02, 0.1, 0.2, 0.5, 1, 2, 5, 10, 30, 60, 120, 300, 900, 1800, 3600, 21600, 86400];
const NOT_RECORDED = "An earlier release didn't record what steps waited for. Any bar may include a wait for input.";

/**
 * @param {History} history @param {Waits[]} waits One for each root. @param {Run} run @param {number | null} end
 * @param {Life[]} requests Those that are open.
 */
export function drawTimeline(history, waits, run, end, requests) {
  if (history.roots.length === 0)
    return empty(run.status === "queued" ? "It waits in the queue." : "No events so far.");
  const start = Math.min(history.roots[0].requested, run.started_at ?? Infinity);
  const axis = new Axis(start, Math.max(end ?? 0, history.lastTime, start + TICK_SECONDS[0]));
  // The first root was there before its first event.
  const { roots } = history;
  Object.assign(roots[0], { requested: start, started: start });
  const rows = [
    ...roots.flatMap((root, at) => rowsOf(root, 0, waits[at])),
    ...requests.flatMap((life) => rowsOf(life, 1)),
  ];
  const matters = (/** @type {Row} */ { life }, /** @type {number} */ index) =>
    index < ROWS_MAX || fateOf(life, run)[0] === "bad";
  const shown = rows.filter(matters).slice(0, 2 * ROWS_MAX);
  const note = shown.length < rows.length ? `${rows.length - shown.length} engines not shown` : "";
  return html(
    "div",
    { class: "timeline" },
    html("p", { class: "note faint" }, waits.every((it) => it.areRecorded) ? "" : NOT_RECORDED),
    html("div", { class: "faint" }, note),
    axis.scale(),
    ...shown.flatMap((row) => [label(row, run), drawLife(row, axis, run)]),
    html("div", { class: "faint" }, "acknowledged"),
    axis.lane(...drawAcknowledgements(history, axis)),
  );
}

export class Axis {
  /** @param {number} start @param {number} end */
  constructor(start, end) {
    this.start = start;
    this.end = end;
    const step = TICK_SECONDS.find((seconds) => seconds * TICKS_MAX > end - start) ?? (end - start) / TICKS_MAX;
    this.ticks = Array.from({ length: Math.floor((end - start) / step) + 1 }, (_, index) => start + index * step);
  }

  /** @param {number} time */
  x(time) {
    return `${((time - this.start) / (this.end - this.start)) * 100}%`;
  }

  /** @param {number} from @param {number} to @param {string} tone @param {string} title */
  bar(from, to, tone, title) {
    const place = { x: this.x(from), width: this.x(this.start + Math.max(0, to - from)), y: 5, height: 12, rx: 2 };
    return svg("rect", { class: tone, ...place }, svg("title", {}, `${title}: ${duration(to - from)}`));
  }

  scale() {
    const label = (/** @type {number} */ time) => (time > this.start ? duration(time - this.start) : "0");
    return svg("svg", {}, ...this.ticks.map((time) => svg("text", { x: this.x(time), y: 16 }, label(time))));
  }

  /** @param {...SVGElement} marks */
  lane(...marks) {
    const grid = this.ticks.map((time) => svg("line", { x1: this.x(time), x2: this.x(time), y1: 0, y2: 24 }));
    return svg("svg", {}, ...grid, ...marks);
  }
}

/** @param {Life} life @param {number} depth @param {Waits} [waits] @returns {Row[]} */
function rowsOf(life, depth, waits) {
  const children = life.children.toSorted((a, b) => byName(a.subgraph, b.subgraph));
  return [{ life, depth, waits }, ...children.flatMap((child) => rowsOf(child, depth + 1, waits))];
}

/** A short bar is easily missed, so the name is red too. @param {Row} row @param {Run} run */
function label({ life, depth }, run) {
  const { attempt, handOffs, commands } = life;
  const failed = commands.find(({ outcome }) => outcome === (life.loss ? "lost" : "failed"));
  const culprit = failed?.handOff ?? handOffs.findLast(({ isAtFault }) => isAtFault || life.loss);
  const [subgraph, taken] = [culprit?.name ?? life.subgraph, handOffs.length];
  const tone = life.started !== undefined && fateOf(life, run)[0] === "bad" ? "trouble" : "";
  const notes = [taken > 1 ? ` and ${taken - 1} more` : "", attempt > 1 ? ` attempt ${attempt}` : ""];
  return html(
    "div",
    { title: subgraph, class: tone },
    "  ".repeat(depth) + subgraph,
    html("span", { class: "faint" }, ...notes),
  );
}

/** @param {Row} row @param {Axis} axis @param {Run} run */
function drawLife({ life, waits }, axis, run) {
  const { requested, started = axis.end, ended = axis.end } = life;
  const fed = Math.min(ended, Math.max(requested, life.isHeldBack ? ended : (waits?.starvedUntil(life) ?? 0)));
  const bars = [];
  if (requested < fed) bars.push(axis.bar(requested, fed, "starved", "Waiting for input"));
  const isTakenOver = life.commands[0]?.thawed;
  if (fed < started && isTakenOver) bars.push(axis.bar(fed, started, "stopped", "Still the earlier root's"));
  else if (fed < started) bars.push(axis.bar(fed, started, "wait", "Waiting for an engine"));
  if (life.started !== undefined && (fed < ended || life.ended))
    bars.push(axis.bar(Math.max(fed, started), ended, ...fateOf(life, run)));
  return axis.lane(...bars, ...drawItems(life, axis));
}

/** The commands of an engine that has taken several hand-offs, as a pool's does. @param {Life} life @param {Axis} axis */
function drawItems({ handOffs, commands }, axis) {
  const visible = commands.filter(
    ({ started, ended = axis.end }) => ended - started > (axis.end - axis.start) / MARKS_MAX,
  );
  return (handOffs.length > 1 ? visible.slice(0, MARKS_MAX) : []).map(({ name, started, ended = axis.end }) =>
    axis.bar(started, ended, "item", name),
  );
}

/** @param {Life} life @param {Run} run @returns {[tone: string, title: string]} */
function fateOf({ ended, loss, outcome, parkedFor, commands }, run) {
  if (parkedFor) return ["stopped", `Gave up its place to wait for an ${parkedFor}`];
  if (loss) return ["bad", `Lost (${loss})`];
  if (outcome) return [STATUS_TONES[outcome] ?? "bad", `Ended as ${outcome}`];
  const [failed, stopped] = ["failed", "stopped"].map((how) => commands.find((command) => command.outcome === how));
  if (ended !== undefined && failed) return ["bad", `${failed.name} failed`];
  if (ended !== undefined && stopped) return ["stopped", `${stopped.name} was stopped`];
  if (ended !== undefined) return ["good", "Finished"];
  return run.status === "running" ? ["busy", "Running"] : ["bad", "Lost (the root died)"];
}

/** @param {History} history @param {Axis} axis */
function drawAcknowledgements({ acknowledgements }, axis) {
  const stride = Math.ceil(acknowledgements.length / MARKS_MAX);
  return acknowledgements
    .filter((_, index) => (acknowledgements.length - 1 - index) % stride === 0)
    .map(({ time, path, bytes }) =>
      svg("circle", { class: "good", cx: axis.x(time), cy: 11, r: 4 }, svg("title", {}, `${path}: ${size(bytes)}`)),
    );
}
