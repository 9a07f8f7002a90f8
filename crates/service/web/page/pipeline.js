// One pipeline's runs over time, step by step, and its flaky tests.

/**
 * @import { Run } from "./api.js"
 * @typedef {{ attempts: number, seconds: number, outcome: string | null, is_whole: boolean }} StepTotals
 * @typedef {Pick<Run, "id" | "name" | "status" | "submitted_at" | "queued_at" | "started_at" | "ended_at"> &
 *   { commit: string | null, engine_seconds: number, steps: Record<string, StepTotals>, test_results_left_out: number }} PastRun
 * @typedef {{ name: string, command: string, commit: string | null, failed_in: string[], passed_in: string[] }} FlakyTest
 * @typedef {{ runs: PastRun[], flaky_tests: FlakyTest[], next: number | null }} PipelineHistory
 */
import { here, linkTo, queryOf } from "./address.js";
import { call, keepRefreshing } from "./api.js";
import { badge, card, empty, html, legend, show, svg, table } from "./dom.js";
import { STATUS_TONES, byName, counted, duration, moment, timeTaken } from "./format.js";

const [BAR_WIDTH, BAR_HEIGHT, BAR_HEIGHT_MIN] = [12, 28, 2];
const COMMIT_LETTERS = 10;
/** @type {Record<string, string>} */
const TONES = { succeeded: "good", failed: "bad", tolerated: "wait", cached: "cut" };

/** @param {string} team @param {string} pipeline */
export function linkToHistory(team, pipeline) {
  return linkTo({ view: "history", team, pipeline });
}

/** @param {HTMLElement} main @param {AbortSignal} signal */
export async function showHistory(main, signal) {
  const { team = "", pipeline = "", before } = here();
  const [steps, flaky, runs] = ["trends", "flaky", "past"].map((name) =>
    html("div", { class: `scroll wrapped ${name}` }),
  );
  const pages = html("div", { class: "bar pages" });
  document.title = `${pipeline} · History · Offshoot`;
  main.replaceChildren(
    html("div", { class: "bar" }, html("h1", {}, `History of ${pipeline}`), html("span", { class: "faint" }, team)),
    card(
      "Steps",
      steps,
      legend({ good: "succeeded", bad: "failed", wait: "tolerated", cut: "cached", stopped: "stopped or not known" }),
    ),
    card("Flaky tests", flaky),
    card("Runs", runs),
    pages,
  );
  await keepRefreshing(signal, async () => {
    /** @type {PipelineHistory} */
    const history = await call(`history?team=${encodeURIComponent(team)}&${queryOf({ pipeline, before })}`, signal);
    show(steps, drawSteps(history.runs.toReversed()));
    show(flaky, drawFlakyTests(history.flaky_tests), drawLeftOut(history.runs));
    show(runs, drawRuns(history.runs));
    show(
      pages,
      before ? html("a", { href: linkToHistory(team, pipeline) }, "Newest") : "",
      history.next ? html("a", { href: linkTo({ ...here(), before: history.next }) }, "Older") : "",
    );
  });
}

/** @param {number[]} values */
function median(values) {
  const sorted = values.toSorted((a, b) => a - b);
  return (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
}

/** The step that has grown the most comes first. @param {PastRun[]} runs Oldest first. */
function drawSteps(runs) {
  const names = [...new Set(runs.flatMap((run) => Object.keys(run.steps)))];
  if (names.length === 0) return empty("None.");
  const trends = names.map((name) => {
    const totals = runs.map((run) => (Object.hasOwn(run.steps, name) ? run.steps[name] : undefined));
    const times = totals.flatMap((step) => (step?.is_whole ? [step.seconds] : []));
    const half = times.length >> 1;
    const [earlier, later] = half ? [times.slice(0, half), times.slice(-half)].map(median) : [];
    return { name, totals, earlier, later, growth: half ? later - earlier : -Infinity };
  });
  trends.sort((a, b) => b.growth - a.growth || byName(a.name, b.name));
  const rows = trends.map(({ name, totals, earlier, later, growth }) => [
    html("code", {}, name),
    drawBars(runs, totals),
    ...(Number.isFinite(growth)
      ? [duration(earlier), duration(later), `${growth < 0 ? "−" : "+"}${duration(Math.abs(growth))}`]
      : ["", "", ""]),
  ]);
  return table(
    ["Command", "Oldest to newest", "Earlier median", "Later median", "Change"],
    rows,
    (at) => trends[at].name,
  );
}

/** @param {PastRun[]} runs @param {(StepTotals | undefined)[]} totals One for each of those. */
function drawBars(runs, totals) {
  const longest = Math.max(...totals.map((step) => step?.seconds ?? 0)) || 1;
  const bars = totals.flatMap((step, index) => {
    if (!step) return [];
    const [run, height] = [runs[index], Math.max(BAR_HEIGHT_MIN, (step.seconds / longest) * BAR_HEIGHT)];
    const tone = TONES[step.outcome ?? ""] ?? "stopped";
    const outcome = step.outcome ?? "with its waits";
    const several = step.attempts > 1 ? ` in ${counted(step.attempts, "attempt")}` : "";
    const place = { x: index * BAR_WIDTH, y: BAR_HEIGHT - height, width: BAR_WIDTH - 2, height };
    const title = svg("title", {}, `${moment(run.submitted_at)}: ${duration(step.seconds)}${several}, ${outcome}`);
    return [svg("a", { href: linkTo({ run: run.id }) }, title, svg("rect", { class: tone, ...place }))];
  });
  return svg("svg", { width: runs.length * BAR_WIDTH, height: BAR_HEIGHT }, ...bars);
}

/** @param {string | null} commit */
function drawCommit(commit) {
  return html("code", { title: commit ?? "" }, commit?.slice(0, COMMIT_LETTERS) ?? "");
}

/** @param {FlakyTest[]} tests */
function drawFlakyTests(tests) {
  if (tests.length === 0)
    return empty("No test has both passed and failed on one commit with the same parameters, in these runs.");
  const links = (/** @type {string[]} */ ids, /** @type {string} */ step) =>
    html("div", {}, ...ids.map((run) => html("div", {}, html("a", { href: linkTo({ run, step }) }, run))));
  const rows = tests.map(({ name, command, commit, failed_in, passed_in }) => [
    html("div", {}, name, html("code", { class: "finding faint" }, command)),
    drawCommit(commit),
    links(failed_in, command),
    links(passed_in, command),
  ]);
  return table(["Test", "Commit", "Failed in", "Passed in"], rows, () => "");
}

/** @param {PastRun[]} runs */
function drawLeftOut(runs) {
  const count = runs.reduce((sum, run) => sum + run.test_results_left_out, 0);
  return count ? empty(`There may be more: the results of ${counted(count, "attempt")} were too many to keep.`) : "";
}

/** @param {PastRun[]} runs */
function drawRuns(runs) {
  if (runs.length === 0) return empty("None has ended yet.");
  const rows = runs.map((run) => [
    html("a", { href: linkTo({ run: run.id }) }, moment(run.submitted_at)),
    badge(run.status, STATUS_TONES[run.status] ?? "bad"),
    drawCommit(run.commit),
    timeTaken(run),
    duration(run.engine_seconds),
  ]);
  return table(["Submitted", "Status", "Commit", "Took", "Engine time"], rows, (index) => runs[index].id);
}
