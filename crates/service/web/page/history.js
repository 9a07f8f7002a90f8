// Works out each engine's life, and each command's attempts, from a run's events.

/** @import { Dependency, RunEvent, Tests } from "./api.js" */
import { withoutItems } from "./format.js";

/**
 * @typedef {object} Life One engine, or a request that no engine has answered.
 * @property {string} subgraph The first that it took.
 * @property {Work[]} handOffs All that it has taken.
 * @property {number} attempt
 * @property {number} requested
 * @property {number} [started]
 * @property {number} [ended]
 * @property {boolean} [isHeldBack] Whether the root keeps an engine from the request until its inputs are due.
 * @property {string} [host]
 * @property {string} [loss] Why it was given up.
 * @property {string} [outcome] The status of a run that didn't succeed, on its root and on the engine at fault.
 * @property {string} [parkedFor] What the run went on waiting for, when this root gave up its place.
 * @property {Life[]} children
 * @property {Attempt[]} commands Those that ran on it.
 * @typedef {object} Work An attempt at a command or at a hand-off.
 * @property {string} name
 * @property {number[]} [items]
 * @property {Dependency[] | null} [waitsFor]
 * @property {Life} life
 * @property {number} [requested] Only of a hand-off.
 * @property {number} started
 * @property {number} [ended]
 * @property {number} [fed] When the last of the files that it needs before it runs were made.
 * @property {string} [outcome] It has none while it runs.
 * @property {boolean} [isAtFault] Whether the run's failure names it, or something in it.
 * @property {Work} [handOff] The one that a command is in.
 * @typedef {Work & {
 *   number: number, inRun: number, inLog: number | null, engine: number, steps: string[], once?: boolean,
 *   exitCode?: number | null, seconds?: number, reason?: string, cpuSeconds?: number, peakBytes?: number,
 *   failedStep?: string, tests?: Tests, lastLines?: string[], thawed?: boolean, firstStarted: number,
 * }} Attempt At a command. `number` counts under its root, and `inRun` over all roots. One that is `thawed`
 *   carries on an earlier root's, which began at `firstStarted`.
 */

/** Each root of a run numbers its engines within a range of its own, and has the first number itself. */
const ENGINES_PER_ROOT = 1e9;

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
  /** When the first root began, if the events still say so. @type {number | undefined} */
  began;
  lastTime = 0;
  /** The commands that the last root to end has asked about. @type {string[]} */
  again = [];
  /** Of the present root. @type {Map<number, Life>} */
  #lives = new Map();
  /** The attempt that started last under each name. @type {Map<string, Attempt>} */
  #latest = new Map();

  /** @param {RunEvent} event */
  add(event) {
    const root = this.#rootOf(event);
    switch (event.event) {
      case "root_started":
        if (event.engine === 0) this.began = event.time;
        break;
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
      case "command_started":
        this.#startCommand(event, root);
        break;
      case "step_started":
        this.#attemptOf(event)?.steps.push(event.step);
        break;
      case "command_finished":
        this.#finishCommand(event);
        break;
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

  /** No event says that a root has died, but its successor's numbers do. @param {RunEvent} event */
  #rootOf(event) {
    const isStart = event.event === "command_started" || event.event === "root_started";
    const engine = "parent" in event ? event.parent : isStart ? event.engine : undefined;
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
    const lives = [...this.#lives.values()];
    const commands = lives.flatMap((life) => life.commands);
    for (const command of commands) conclude(command, event.time, "stopped");
    end(root, event.time);
    this.again = event.again ?? [];
    if (event.status !== "no_engine") this.requests.clear();
    root.parkedFor = event.parked_for;
    if (event.status === "succeeded" || event.parked_for) return;
    root.outcome = event.status;
    // Items may share the name, so a command that failed under it says which it was.
    const named = { name: event.subgraph ?? "" };
    const failed = commands.filter((command) => command.outcome === "failed" && isWithin(named, command));
    const holdsFault = (/** @type {Work} */ work) =>
      (failed.length ? failed : [named]).some((it) => isWithin(it, work));
    for (const work of [...failed, ...lives.flatMap((life) => life.handOffs).filter(holdsFault)]) {
      [work.isAtFault, work.life.outcome] = [true, event.status];
    }
  }

  /** @param {RunEvent & { event: "command_started" }} event @param {Life} root */
  #startCommand(event, root) {
    const { name, items, waits_for: waitsFor, attempt: number, log_attempt: inLog = number, engine, once } = event;
    const [attempts, latest] = [this.commands.get(name) ?? [], this.#latest.get(name)];
    // Earlier releases gave the numbers of attempts that had printed nothing out again after a resume.
    if (inLog <= (latest?.inLog ?? 0)) for (const it of attempts) if (inLog <= (it.inLog ?? 0)) it.inLog = null;
    const life = this.#lives.get(engine) ?? root;
    const handOff = life.handOffs.findLast((outer) => isWithin(event, outer));
    const numbers = { number, inLog, inRun: Math.max(inLog, (latest?.inRun ?? 0) + 1) };
    const { time: started, thawed } = event;
    const frozen = thawed ? attempts.findLast((it) => `${it.items}` === `${items}`) : undefined;
    if (frozen) frozen.outcome = "carried on";
    const times = { started, thawed, firstStarted: frozen?.firstStarted ?? started };
    const attempt = { name, items, waitsFor, life, handOff, ...times, ...numbers, engine, steps: [], once };
    attempts.push(attempt);
    life.commands.push(attempt);
    this.commands.set(name, attempts);
    this.#latest.set(name, attempt);
  }

  /** @param {RunEvent & { event: "command_finished" }} event */
  #finishCommand(event) {
    const [attempt, attempts] = [this.#attemptOf(event), this.commands.get(event.name) ?? []];
    if (!attempt) return;
    const { time: ended, outcome, exit_code: exitCode, seconds, reason } = event;
    Object.assign(attempt, { ended, outcome, exitCode, seconds, reason });
    Object.assign(attempt, { cpuSeconds: event.cpu_seconds, peakBytes: event.peak_memory_bytes });
    Object.assign(attempt, { failedStep: event.failed_step, tests: event.tests });
    // Of two duplicates, the one that succeeded counts, although the other may have started later.
    if (outcome === "succeeded") attempts.push(...attempts.splice(attempts.lastIndexOf(attempt), 1));
  }

  /** @param {{ name: string, attempt: number, engine: number }} event */
  #attemptOf({ name, attempt, engine }) {
    return this.commands.get(name)?.findLast((one) => one.number === attempt && one.engine === engine);
  }

  /** @param {RunEvent & { event: "engine_started" }} event @param {Life} root */
  #start(event, root) {
    const known = this.#lives.get(event.engine);
    const { subgraph: name, items, waits_for: waitsFor, time: started } = event;
    if (known && known.ended === undefined) {
      // No event says that a pool's item has ended, but the next takes its place.
      known.handOffs.slice(-1).forEach((last) => (last.ended = started));
      known.handOffs.push({ name, items, waitsFor, life: known, requested: started, started });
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
    life.host = event.host_name ?? event.host;
    life.handOffs.push({ name, items, waitsFor, life, requested: life.requested, started });
    const parent = this.#lives.get(event.parent) ?? root;
    parent.children.push(life);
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
  return { subgraph, attempt, requested, handOffs: [], children: [], commands: [] };
}

/** @param {Work} work @param {number} time @param {string} outcome */
function conclude(work, time, outcome) {
  if (!work.outcome) [work.ended, work.outcome] = [time, outcome];
}

/** @param {{ name: string, items?: number[] }} inner @param {Work} outer */
function isWithin({ name, items }, outer) {
  const isNamed = [`${outer.name}/`, `${outer.name}[`].some((start) => `${name}/`.startsWith(start));
  return isNamed && (!items || (outer.items ?? []).every((number, at) => number === items[at]));
}

/** Children share their parent's fate. @param {Life | undefined} life @param {number} time @param {string} [loss] */
function end(life, time, loss) {
  if (!life || life.ended !== undefined) return;
  [life.ended, life.loss] = [time, loss];
  for (const handOff of life.handOffs) handOff.ended ??= time;
  if (loss) for (const command of life.commands) conclude(command, time, "lost");
  for (const child of life.children) end(child, time, loss && "its parent was lost");
}
