// A run's commands with their outcomes, failures first.

/** @import { Attempt } from "./history.js" */
import { linkTo } from "./address.js";
import { badge, html } from "./dom.js";
import { byName, duration, now } from "./format.js";

/** In the order of the list. @type {Record<string, string>} */
const TONES = {
  failed: "bad",
  lost: "bad",
  running: "busy",
  stopped: "",
  unknown: "",
  succeeded: "good",
  cached: "good",
};
const ORDER = Object.keys(TONES);

/** @param {Attempt | undefined} attempt @param {boolean} isLive Whether the run is. */
function outcomeOf(attempt, isLive) {
  return attempt ? (attempt.outcome ?? (isLive ? "running" : "lost")) : "unknown";
}

/** @param {Attempt[]} attempts @param {boolean} isLive */
export function outcomeBadge(attempts, isLive) {
  const [outcome, code] = [outcomeOf(attempts.at(-1), isLive), attempts.at(-1)?.exitCode];
  return badge(code ? `${outcome}, exit ${code}` : outcome, TONES[outcome] ?? "");
}

/** @param {Attempt[]} attempts @param {boolean} isLive */
export function timeOf(attempts, isLive) {
  const last = attempts.at(-1);
  if (last?.seconds !== undefined) return duration(last.seconds);
  return last && outcomeOf(last, isLive) === "running" ? duration(now() - last.started) : "";
}

/** @param {Attempt[]} attempts */
export function earlierOutcomes(attempts) {
  const earlier = [...Map.groupBy(attempts.slice(0, -1), (attempt) => outcomeOf(attempt, false))];
  return earlier.map(([outcome, { length }]) => `${length} ${outcome}`).join(", ");
}

/** @param {Map<string, Attempt[]>} commands @param {boolean} isLive */
export function inOrder(commands, isLive) {
  const steps = [...commands].map(([name, attempts]) => ({
    name,
    attempts,
    outcome: outcomeOf(attempts.at(-1), isLive),
  }));
  return steps.sort((a, b) => ORDER.indexOf(a.outcome) - ORDER.indexOf(b.outcome) || byName(a.name, b.name));
}

/** @param {{ outcome: string }[]} steps */
export function tally(steps) {
  const groups = [...Map.groupBy(steps, ({ outcome }) => outcome)];
  return groups.map(([outcome, { length }]) => badge(`${length} ${outcome}`, TONES[outcome] ?? ""));
}

/** @param {string} run @param {{ name: string, attempts: Attempt[] }} step @param {boolean} isLive */
export function stepRow(run, { name, attempts }, isLive) {
  const link = html("a", { href: linkTo({ run, step: name }) }, name);
  return [link, outcomeBadge(attempts, isLive), timeOf(attempts, isLive), earlierOutcomes(attempts)];
}
