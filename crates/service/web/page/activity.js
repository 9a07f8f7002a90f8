// What each step is doing, summed over the items of an `each`. Rates come from two statuses in turn.

/** @import { Part, Status } from "./api.js" */
import { withoutItems } from "./format.js";

/**
 * @typedef {object} StepActivity
 * @property {number} copies Those that run, and haven't been handed off.
 * @property {Set<string | null>} waits What they wait for. `null` is one that works.
 * @property {number} rateIn Bytes a second.
 * @property {number} rateOut
 * @property {Set<number>} engines Those that it has been handed to.
 * @property {number} unplaced Copies that wait for an engine.
 */

/** The hand-offs that wait for their inputs before they get an engine. @param {Status["engines"]} engines */
export function heldBack(engines) {
  const parts = engines.flatMap((engine) => engine.parts).filter(({ reason }) => reason?.includes("when its inputs"));
  return new Set(parts.map(({ name }) => name));
}

/** Why hand-offs have no engine, other than for their inputs. @param {Status["engines"]} engines */
export function reasonsForWaits(engines) {
  const held = heldBack(engines);
  const parts = engines.flatMap((engine) => engine.parts);
  const unplaced = parts.filter((it) => it.waits_for === "engine" && it.runs_on === undefined && !held.has(it.name));
  return [...Map.groupBy(unplaced, ({ reason }) => reason)].flatMap(([reason, [{ name }, ...others]]) =>
    reason ? [`${name}${others.length ? ` and ${others.length} more wait` : " waits"} for an engine: ${reason}`] : [],
  );
}

export class Activity {
  /** By engine and name. @type {Map<string, Part>} */
  #last = new Map();
  #lastTime = -Infinity;

  /** @param {Status["engines"]} engines @param {number} time In seconds. @returns {Map<string, StepActivity>} */
  update(engines, time) {
    const [steps, seen] = [new Map(), new Map()];
    const elapsed = time - this.#lastTime;
    for (const { engine, parts } of engines) {
      for (const part of parts) {
        const [name, key] = [withoutItems(part.name), `${engine} ${part.name}`];
        /** @type {StepActivity} */
        const step = steps.get(name) ?? {
          copies: 0,
          waits: new Set(),
          rateIn: 0,
          rateOut: 0,
          engines: new Set(),
          unplaced: 0,
        };
        steps.set(name, step);
        if (part.runs_on !== undefined) {
          step.engines.add(part.runs_on);
        } else if (part.waits_for === "engine") {
          step.unplaced += 1;
        } else {
          const before = this.#last.get(key);
          step.copies += 1;
          step.waits.add(part.waits_for);
          step.rateIn += Math.max(0, part.bytes_in - (before?.bytes_in ?? 0)) / elapsed;
          step.rateOut += Math.max(0, part.bytes_out - (before?.bytes_out ?? 0)) / elapsed;
          seen.set(key, part);
        }
      }
    }
    [this.#last, this.#lastTime] = [seen, time];
    return steps;
  }
}
