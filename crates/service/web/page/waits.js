// Follows what the events say each step waited for: to when its input was ready, and along the critical path.

/**
 * @import { Dependency } from "./api.js"
 * @import { Life, Work } from "./history.js"
 * @typedef {{ life: Life, from: number, to: number }} Stretch
 * @typedef {{ work: Work, until: number, isStreamed: boolean }} Cause What held some work up, and until when.
 */

/** @param {Work} work */
const endOf = (work) => work.ended ?? Infinity;
/** @param {Work} work */
const isCleanUp = (work) => work.name.startsWith("finally/");
/** With its wait for an engine. @param {Work} work */
const beginningOf = (work) => work.handOff?.requested ?? work.requested ?? work.started;

/** The name, and those of the subgraphs around it. @param {string} name */
function namesAround(name) {
  return [...[...name.matchAll(/\[[^\]]*\]|\//g)].map(({ index }) => name.slice(0, index)), name];
}

/** A subgraph's name has a pair of brackets for each item that it is in. @param {string} name @param {number[]} [items] */
function keyOf(name, items = []) {
  return `${items.slice(0, name.split("[").length - 1)} ${name}`;
}

/** @param {Life} life @returns {Life[]} */
function withDescendants(life) {
  return [life, ...life.children.flatMap(withDescendants)];
}

/** Of one root's commands, and its hand-offs that ran none. */
export class Waits {
  /** The work in each subgraph, in the order in which it ended. @type {Map<string, Work[]>} */
  #within = new Map();
  /** @type {Work[]} */
  #all;
  #root;

  /** Also notes on each command when it was fed. @param {Life} root */
  constructor(root) {
    const lives = withDescendants(root);
    const keysOf = (/** @type {Work} */ { name, items }) => namesAround(name).map((outer) => keyOf(outer, items));
    const commands = lives.flatMap((life) => life.commands);
    const withCommands = new Set(commands.flatMap(keysOf));
    const handOffs = lives.flatMap((life) => life.handOffs).filter((it) => !withCommands.has(keyOf(it.name, it.items)));
    this.#all = [...commands, ...handOffs].sort((a, b) => endOf(a) - endOf(b));
    this.#root = root;
    for (const work of this.#all) {
      for (const key of keysOf(work)) if (!this.#within.get(key)?.push(work)) this.#within.set(key, [work]);
    }
    for (const command of commands) {
      const files = command.waitsFor?.filter(({ what }) => what === "files") ?? [];
      const makers = files.flatMap((it) => this.#causeOf(command, it)).filter(({ isStreamed }) => !isStreamed);
      command.fed = Math.max(...makers.map(({ until }) => until));
    }
    /** Earlier releases didn't. */
    this.areRecorded = this.#all.every(({ waitsFor }) => waitsFor !== undefined);
  }

  /** Until when an engine had nothing to work on. @param {Life} life */
  starvedUntil(life) {
    const [first] = life.handOffs;
    if (!first) return 0;
    const commands = life.commands.filter(({ handOff }) => handOff === first);
    const readyAt = (/** @type {Work} */ work) => {
      const causes = Map.groupBy(this.#causesOf(work), ({ isStreamed }) => isStreamed);
      const streams = causes.get(true)?.map((cause) => cause.work.started) ?? [0];
      return Math.max(Math.min(...streams, first.started), ...(causes.get(false) ?? []).map(({ until }) => until));
    };
    return (commands.length ? commands : [first]).reduce((time, work) => Math.min(time, readyAt(work)), Infinity);
  }

  /**
   * From the work that ended last, back through what held each up the longest.
   * @param {number} end @returns {{ steps: Work[], stretches: Stretch[], isWhole: boolean }}
   */
  criticalPath(end) {
    const root = this.#root;
    /** @type {[Set<Work>, Stretch[]]} */
    const [steps, stretches] = [new Set(), []];
    let [work, time, isWhole] = [this.#last(), end, true];
    while (work) {
      steps.delete(work);
      steps.add(work);
      /** @type {Work} */
      const { name, items = [], started, life } = work;
      const isLeftEarly = endOf(work) > end;
      // Its earlier attempts, and the hand-offs inside it that it had to outlast.
      const own = this.#causeOf(work, {
        name,
        items,
        what: work.requested === undefined || isLeftEarly ? "place" : "files",
      });
      const around = life.outer ? [{ work: life.outer, until: life.outer.started, isStreamed: false }] : [];
      const causes = [...around, ...this.#causesOf(work), ...own, ...this.#endOfMain(work)].filter(
        (cause) => cause.work === life.outer || !steps.has(cause.work),
      );
      isWhole = work.waitsFor !== null;
      /** @type {Cause | undefined} */
      const cause = isWhole ? causes.sort((a, b) => a.until - b.until).at(-1) : undefined;
      const waited = cause && !cause.isStreamed ? cause.until : 0;
      const [from, to] = [isWhole ? Math.max(beginningOf(work), waited) : started, Math.min(endOf(work), end)];
      stretches.push({ life: root, from: to, to: time }, { life, from, to });
      end = Math.min(to, cause && cause.work !== life.outer ? cause.until : from);
      [work, time] = [cause?.work, Math.min(time, from)];
    }
    if (isWhole) stretches.push({ life: root, from: root.requested, to: time });
    return { steps: [...steps].reverse(), stretches: stretches.filter(({ from, to }) => from < to), isWhole };
  }

  /** What is stopped because the run has succeeded, or another command has failed, held nothing up. */
  #last(among = this.#all) {
    const isDecided = !this.#root.outcome || this.#all.some(({ isAtFault }) => isAtFault);
    return among.findLast(({ outcome }) => !isDecided || outcome !== "stopped");
  }

  /** All of `finally` waits for that. @param {Work} work @returns {Cause[]} */
  #endOfMain(work) {
    const last = isCleanUp(work) && this.#last(this.#all.filter((other) => !isCleanUp(other)));
    return last && endOf(last) <= work.started ? [{ work: last, until: endOf(last), isStreamed: false }] : [];
  }

  /** @param {Work} work */
  #causesOf(work) {
    return (work.waitsFor ?? []).flatMap((dependency) => this.#causeOf(work, dependency));
  }

  /** @param {Work} work @param {Dependency} dependency @returns {Cause[]} */
  #causeOf(work, { name, items, what }) {
    const candidates = this.#within.get(keyOf(name, items)) ?? [];
    const neededBy = what === "value" || what === "place" ? work.started : endOf(work);
    let [endedCount, bound] = [0, candidates.length];
    while (endedCount < bound) {
      const middle = (endedCount + bound) >>> 1;
      if (endOf(candidates[middle]) <= neededBy) endedCount = middle + 1;
      else bound = middle;
    }
    const ended = candidates.slice(Math.max(0, endedCount - 2), endedCount).findLast((other) => other !== work);
    const running = what !== "place" && name !== work.name && candidates.at(endedCount);
    const overlaps = running && running.started <= neededBy;
    // Word of a producer's end may reach the root after that of its reader's.
    if (overlaps && (what === "stream" || !ended)) {
      const isInside = running.handOff === work.handOff;
      const until = what !== "value" || isInside ? neededBy : beginningOf(work);
      return [{ work: running, until, isStreamed: what !== "value" }];
    }
    return ended ? [{ work: ended, until: endOf(ended), isStreamed: what === "stream" }] : [];
  }
}
