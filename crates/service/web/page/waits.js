// Follows what the events say each step waited for, to when its input was ready.

/**
 * @import { Dependency } from "./api.js"
 * @import { Life, Work } from "./history.js"
 * @typedef {{ work: Work, until: number, isStreamed: boolean }} Cause What held some work up, and until when.
 */

/** @param {Work} work */
const endOf = (work) => work.ended ?? Infinity;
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

  /** Also notes on each command when it was fed. @param {Life} root */
  constructor(root) {
    const lives = withDescendants(root);
    const keysOf = (/** @type {Work} */ { name, items }) => namesAround(name).map((outer) => keyOf(outer, items));
    const commands = lives.flatMap((life) => life.commands);
    const withCommands = new Set(commands.flatMap(keysOf));
    const handOffs = lives.flatMap((life) => life.handOffs).filter((it) => !withCommands.has(keyOf(it.name, it.items)));
    const all = [...commands, ...handOffs].sort((a, b) => endOf(a) - endOf(b));
    for (const work of all) {
      for (const key of keysOf(work)) if (!this.#within.get(key)?.push(work)) this.#within.set(key, [work]);
    }
    for (const command of commands) {
      const files = command.waitsFor?.filter(({ what }) => what === "files") ?? [];
      const makers = files.flatMap((it) => this.#causeOf(command, it)).filter(({ isStreamed }) => !isStreamed);
      command.fed = Math.max(...makers.map(({ until }) => until));
    }
    /** Earlier releases didn't. */
    this.areRecorded = all.every(({ waitsFor }) => waitsFor !== undefined);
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
