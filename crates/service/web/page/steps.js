// A run's commands with their outcomes, failures first.

/**
 * @import { Attempt } from "./history.js"
 * @typedef {{ name: string, which: string, attempts: Attempt[], outcome: string }} Step `which` is empty unless others
 *   share the name.
 */
import { linkTo } from "./address.js";
import { badge, html } from "./dom.js";
import { linkToReports } from "./files.js";
import { byName, duration, now, size } from "./format.js";

/** In the order of the list. @type {Record<string, string>} */
const TONES = {
  failed: "bad",
  lost: "bad",
  tolerated: "wait",
  running: "busy",
  stopped: "",
  unknown: "",
  succeeded: "good",
  cached: "good",
};
const ORDER = Object.keys(TONES);

/**
 * One is `tolerated` if the program has let a bad status or a failed test pass.
 * @param {Attempt | undefined} attempt @param {boolean} isLive Whether the run is.
 */
function outcomeOf(attempt, isLive) {
  if (attempt?.outcome === "succeeded" && (attempt.exitCode || attempt.tests?.failed)) return "tolerated";
  return attempt ? (attempt.outcome ?? (isLive ? "running" : "lost")) : "unknown";
}

/** The status of a command that was killed for a reason would only mislead. @param {Attempt | undefined} attempt @param {boolean} isLive */
export function verdictOf(attempt, isLive) {
  const outcome = outcomeOf(attempt, isLive);
  return attempt?.exitCode && !attempt.reason ? `${outcome}, exit ${attempt.exitCode}` : outcome;
}

/** With the step at fault, and the reason. @param {Attempt[]} attempts @param {boolean} isLive */
export function drawOutcome(attempts, isLive) {
  const last = attempts.at(-1);
  const tone = TONES[outcomeOf(last, isLive)] ?? "";
  const step = tone !== "good" && (last?.failedStep ?? last?.steps.at(-1));
  const why = [step && `in ${step}`, last?.reason].filter(Boolean).join(": ");
  return html("span", { class: "outcome" }, badge(verdictOf(last, isLive), tone), why && ` ${why}`);
}

/** @param {Attempt[]} attempts @param {boolean} isLive */
export function timeOf(attempts, isLive) {
  const last = attempts.at(-1);
  if (!last || (last.seconds === undefined && outcomeOf(last, isLive) !== "running")) return "";
  if (last.firstStarted < last.started)
    return `${duration((last.ended ?? now()) - last.firstStarted)}, with a take-over`;
  if (last.thawed) return "";
  const [seconds, waited] = [last.seconds ?? now() - last.started, (last.fed ?? 0) - last.started];
  if (waited <= 0) return duration(seconds);
  return waited === Infinity
    ? "waiting for files"
    : `${duration(seconds - waited)}, after ${duration(waited)} for files`;
}

/** @param {Attempt[]} attempts */
export function usageOf(attempts) {
  const { cpuSeconds, peakBytes } = attempts.at(-1) ?? {};
  const parts = [
    cpuSeconds !== undefined && `${duration(cpuSeconds)} of processor time`,
    peakBytes !== undefined && `${size(peakBytes)} of memory at its peak`,
  ];
  return parts.filter(Boolean).join(" · ");
}

/** @param {Attempt[]} attempts */
export function earlierOutcomes(attempts) {
  const earlier = [...Map.groupBy(attempts.slice(0, -1), (attempt) => outcomeOf(attempt, false))];
  return earlier.map(([outcome, { length }]) => `${length} ${outcome}`).join(", ");
}

/**
 * Items may share a label. Earlier releases didn't record which item an attempt was of, so there each stands alone.
 * @param {Attempt} attempt
 */
function whichOf({ name, items, inRun }) {
  return items ? `item ${items.join(", ")}` : name.includes("[") ? `attempt ${inRun}` : "";
}

/** @param {Iterable<[string, Attempt[]]>} commands @param {boolean} isLive @returns {Step[]} */
export function inOrder(commands, isLive) {
  const steps = [...commands].flatMap(([name, all]) => {
    const groups = Map.groupBy(all, whichOf);
    return [...(groups.size > 1 ? groups : new Map([["", all]]))].map(([which, attempts]) => {
      return { name, which, attempts, outcome: outcomeOf(attempts.at(-1), isLive) };
    });
  });
  const rank = (/** @type {Step} */ { outcome }) => ORDER.indexOf(outcome);
  return steps.sort((a, b) => rank(a) - rank(b) || byName(a.name, b.name) || byName(a.which, b.which));
}

/** @param {{ outcome: string }[]} steps */
export function tally(steps) {
  const groups = [...Map.groupBy(steps, ({ outcome }) => outcome)];
  return groups.map(([outcome, { length }]) => badge(`${length} ${outcome}`, TONES[outcome] ?? ""));
}

/** @param {string} run @param {Step} step @param {boolean} isLive */
export function stepRow(run, { name, which, attempts }, isLive) {
  const link = html("a", { href: linkTo({ run, step: name, which }) }, name);
  const title = html("span", {}, link, html("span", { class: "faint" }, which && ` ${which}`));
  const last = attempts.at(-1);
  const host = last?.life.host ?? (last?.life.handOffs.length === 0 ? "the root's" : "");
  const outcome = html("div", {}, drawOutcome(attempts, isLive), ...(last ? findings(run, last) : []));
  return [title, outcome, timeOf(attempts, isLive), earlierOutcomes(attempts), host];
}

/** What a search looks in. @param {Step} step */
export function wordsOf({ name, which, attempts }) {
  return [name, which, ...(attempts.at(-1)?.tests?.failures ?? []).map((test) => test.name)].join(" ");
}

/** What its reports say or, unless they name a failure, its last line. @param {string} run @param {Attempt} attempt */
function findings(run, { name, tests, lastLines = [] }) {
  const failures = tests?.failures ?? [];
  const unnamed = (tests?.failed ?? 0) - failures.length;
  const lines = [
    tests && `Tests: ${tests.failed} failed, ${tests.passed} passed, ${tests.skipped} skipped`,
    ...failures.map(({ name, message }) => (message ? `${name}: ${message}` : name)),
    unnamed > 0 && html("a", { href: linkToReports(run, name) }, `And ${unnamed} more, in its reports.`),
    ...(tests?.retried ?? []).map(({ name }) => `${name}: failed, and then passed`),
    ...(failures.length === 0 ? lastLines : []),
  ];
  return lines.flatMap((line) => (line ? [html("code", { class: "finding faint" }, line)] : []));
}
