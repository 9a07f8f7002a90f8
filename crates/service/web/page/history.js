// Works out each engine's life, and the critical path, from a run's events.

/** @import { RunEvent } from "./api.js" */
import { withoutItems } from "./format.js";

/**
 * @typedef {object} Life One engine, or a request that no engine has answered.
 * @property {string} subgraph The first that it took.
 * @property {number} taken How many it has taken.
 * @property {number} attempt
 * @property {number} requested
 * @property {number} [started]
 * @property {number} [ended]
 * @property {string} [loss] Why it was given up.
 * @property {string} [outcome] The status of a run that didn't succeed, on its root and on the engine at fault.
 * @property {Life[]} children
 * @property {Attempt[]} commands Those that ran on it.
 * @typedef {{ life: Life, from: number, to: number }} Stretch
 * @typedef {{
 *   name: string, number: number, inLog: number, engine: number, started: number, outcome?: string,
 *   exitCode?: number | null, seconds?: number,
 * }} Attempt At a command. It has no outcome while it runs.
 */

/** Each root of a run numbers its engines within a range of its own, and has the first number itself. */
const ENGINES_PER_ROOT = 1e9;
/** Engines that stream to each other end together, give or take this share of their parent's life. */
const TIE_SHARE = 0.02;

export class History {
  /** @type {Life[]} */
  roots = [];
  /** All but the roots. @type {Life[]} */
  engines = [];
  /** Requests that are unanswered, oldest first, by parent and place in the program. @type {Map<string, Life[]>} */
  requests = new Map();
  /** By name, oldest first. @type {Map<string, Attempt[]>} */
  commands = new Map();
  /** Bytes by path. @type {Map<string, number>} */
  received = new Map();
  /** @type {{ time: number, path: string, bytes: number }[]} */
  acknowledgements = [];
  /** Over all roots that lived to say them. */
  totals = { engineSeconds: 0, bytesRedone: 0 };
  lastTime = 0;
  /** Of the present root. @type {Map<number, Life>} */
  #lives = new Map();

  /** @param {RunEvent} event */
  add(event) {
    const root = this.#rootOf(event);
    switch (event.event) {
      case "engine_requested": {
        const queue = this.requests.get(placeOf(event)) ?? [];
        queue.push(newLife(event.subgraph, event.attempt, event.time));
        this.requests.set(placeOf(event), queue);
        break;
      }
      case "engine_started":
        this.#start(event, root);
        break;
      case "engine_lost":
        end(this.#lives.get(event.engine), event.time, event.reason);
        break;
      case "engine_finished":
        end(this.#lives.get(event.engine), event.time);
        break;
      case "command_started": {
        const { name, attempt: number, log_attempt: inLog = number, engine, time: started } = event;
        const [attempt, attempts] = [{ name, number, inLog, engine, started }, this.commands.get(name) ?? []];
        attempts.push(attempt);
        this.commands.set(name, attempts);
        this.#lives.get(engine)?.commands.push(attempt);
        break;
      }
      case "command_finished": {
        const { name, attempt, engine, outcome, exit_code: exitCode, seconds } = event;
        const begun = this.commands.get(name)?.findLast((one) => one.number === attempt && one.engine === engine);
        if (begun) Object.assign(begun, { outcome, exitCode, seconds });
        // Of two duplicates, the one that succeeded counts, although the other may have started later.
        if (begun && outcome === "succeeded") this.commands.get(name)?.sort((a, b) => +(a === begun) - +(b === begun));
        break;
      }
      case "output_acknowledged":
        this.acknowledgements.push(event);
        break;
      case "output_progress":
        this.received.set(event.path, event.bytes);
        break;
      case "run_finished":
        this.#finish(event, root);
    }
    this.lastTime = event.time;
  }

  /**
   * No event says that a request was withdrawn, as a pool's are, so the status tells how many still wait.
   * @param {(place: string) => number} waitingAt
   */
  openRequests(waitingAt) {
    /** @type {Map<string, number>} */
    const seen = new Map();
    const isOpen = (/** @type {Life} */ { subgraph }) => {
      const place = withoutItems(subgraph);
      const later = seen.get(place) ?? 0;
      seen.set(place, later + 1);
      return later < waitingAt(place);
    };
    return [...this.requests.values()].flat().reverse().filter(isOpen).reverse();
  }

  /** No event says that a root has started or died, but its successor's numbers do. @param {RunEvent} event */
  #rootOf(event) {
    const engine = "parent" in event ? event.parent : event.event === "command_started" ? event.engine : undefined;
    const id = engine === undefined ? undefined : engine - (engine % ENGINES_PER_ROOT);
    let root = this.roots.at(-1);
    if (!root || root.ended !== undefined || (id !== undefined && this.#lives.size > 0 && !this.#lives.has(id))) {
      end(root, event.time, "the root died");
      root = { ...newLife("root", this.roots.length + 1, event.time), started: event.time };
      this.roots.push(root);
      this.#lives.clear();
      this.requests.clear();
    }
    if (id !== undefined) this.#lives.set(id, root);
    return root;
  }

  /** @param {RunEvent & { event: "run_finished" }} event @param {Life} root */
  #finish(event, root) {
    this.totals.engineSeconds += event.engine_seconds;
    this.totals.bytesRedone += event.bytes_redone;
    for (const life of this.#lives.values()) for (const command of life.commands) command.outcome ??= "stopped";
    end(root, event.time);
    if (event.status !== "no_engine") this.requests.clear();
    if (event.status === "succeeded") return;
    const holdsFault = (/** @type {Life} */ { subgraph }) => `${event.subgraph}/`.startsWith(`${subgraph}/`);
    for (const life of [root, ...[...this.#lives.values()].filter(holdsFault)]) life.outcome = event.status;
  }

  /** @param {RunEvent & { event: "engine_started" }} event @param {Life} root */
  #start(event, root) {
    const known = this.#lives.get(event.engine);
    if (known && known.ended === undefined) {
      known.taken += 1;
      return;
    }
    // A pool asks in the name of one item, and may give the engine to another.
    const queue = this.requests.get(placeOf(event)) ?? [];
    const [request] = queue.splice(
      Math.max(
        0,
        queue.findIndex(({ subgraph }) => subgraph === event.subgraph),
      ),
      1,
    );
    const life = { ...newLife(event.subgraph, event.attempt, request?.requested ?? event.time), started: event.time };
    (this.#lives.get(event.parent) ?? root).children.push(life);
    this.#lives.set(event.engine, life);
    this.engines.push(life);
  }
}

/** @param {{ parent: number, subgraph: string }} event */
function placeOf({ parent, subgraph }) {
  return `${parent} ${withoutItems(subgraph)}`;
}

/** @param {string} subgraph @param {number} attempt @param {number} requested @returns {Life} */
function newLife(subgraph, attempt, requested) {
  return { subgraph, attempt, requested, taken: 1, children: [], commands: [] };
}

/** Children share their parent's fate. @param {Life | undefined} life @param {number} time @param {string} [loss] */
function end(life, time, loss) {
  if (!life || life.ended !== undefined) return;
  [life.ended, life.loss] = [time, loss];
  if (loss) for (const command of life.commands) command.outcome ??= "lost";
  for (const child of life.children) end(child, time, loss && "its parent was lost");
}

/**
 * The chain of waits and engines that ended last, from `until` back to this life's request. Events don't say which
 * engine fed which, so it goes by time: of children that end together, it blames the one that started last.
 * @param {Life} life @param {number} until @returns {Stretch[]}
 */
export function criticalPath(life, until) {
  const endOf = (/** @type {Life} */ child) => Math.min(child.ended ?? until, until);
  const tie = (until - life.requested) * TIE_SHARE;
  const children = life.children.toSorted((a, b) => endOf(a) - endOf(b));
  /** @type {Stretch[]} */
  const path = [];
  let time = until;
  for (let last; (last = children.pop());) {
    if (endOf(last) > time) continue;
    const earliest = endOf(last) - tie;
    const tied = children.splice(children.findLastIndex((child) => endOf(child) < earliest) + 1);
    const blamed = tied.reduce((one, other) => ((other.started ?? 0) > (one.started ?? 0) ? other : one), last);
    children.push(...[...tied, last].filter((child) => endOf(child) <= blamed.requested && child !== blamed));
    path.push({ life, from: endOf(blamed), to: time }, ...criticalPath(blamed, endOf(blamed)));
    time = blamed.requested;
  }
  return [...path, { life, from: life.requested, to: time }].filter(({ from, to }) => from < to);
}
