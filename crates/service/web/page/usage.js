// Engine time by team, pipeline and kind of engine.

/** @typedef {{ team: string, pipeline: string, kind: string, engine_seconds: number }} Usage */
import { here, linkTo, queryOf } from "./address.js";
import { call, keepRefreshing } from "./api.js";
import { card, empty, html, show, table } from "./dom.js";
import { duration, now } from "./format.js";
import { linkToHistory } from "./pipeline.js";

const DAY_SECONDS = 86_400;
const DAYS_DEFAULT = "30";
const PERIODS = { 1: "Last 24 hours", 7: "Last 7 days", 30: "Last 30 days", all: "All time" };
const ROWS_SHOWN_MAX = 500;

/** @param {HTMLElement} main @param {AbortSignal} signal */
export async function showUsage(main, signal) {
  const { days = DAYS_DEFAULT } = here();
  const options = Object.entries(PERIODS).map(([value, label]) => html("option", { value }, label));
  const period = html("select", { "aria-label": "Period" }, ...options);
  period.value = days;
  period.addEventListener("change", () => location.assign(linkTo({ view: "usage", days: period.value })));
  const total = html("span", { class: "end total" });
  const [teams, kinds, pipelines] = ["teams", "kinds", "pipelines"].map((name) =>
    html("div", { class: `scroll wrapped ${name}` }),
  );
  document.title = "Usage · Offshoot";
  main.replaceChildren(
    html("div", { class: "bar" }, html("h1", {}, "Usage"), total, period),
    card("By team", teams),
    card("By kind of engine", kinds),
    card("By pipeline", pipelines),
  );
  await keepRefreshing(signal, async () => {
    /** @type {{ usage: Usage[] }} */
    const { usage } = await call(`usage?${queryOf({ since: now() - Number(days) * DAY_SECONDS })}`, signal);
    show(total, `${duration(sum(usage))} of engine time, not counting runs under way`);
    show(teams, ...drawSums(usage, ["Team"], ({ team }) => [team]));
    show(kinds, ...drawSums(usage, ["Kind"], ({ kind }) => [kind]));
    show(
      pipelines,
      ...drawSums(usage, ["Pipeline", "Team", "Kind"], (it) => [it.pipeline, it.team, it.kind], drawLink),
    );
  });
}

/** @param {Usage[]} usage */
function sum(usage) {
  return usage.reduce((seconds, { engine_seconds }) => seconds + engine_seconds, 0);
}

/** @param {string[]} names */
function drawLink([pipeline, team, kind]) {
  return [html("a", { href: linkToHistory(team, pipeline) }, pipeline), team, kind];
}

/**
 * @param {Usage[]} usage @param {string[]} headings @param {(one: Usage) => string[]} namesOf
 * @param {(names: string[]) => (Node | string)[]} draw
 */
function drawSums(usage, headings, namesOf, draw = (names) => names) {
  if (usage.length === 0) return [empty("None.")];
  const groups = [...Map.groupBy(usage, (one) => JSON.stringify(namesOf(one)))];
  const sums = groups.map(([key, group]) => ({ key, names: namesOf(group[0]), seconds: sum(group) }));
  sums.sort((a, b) => b.seconds - a.seconds);
  const max = sum(usage);
  const rows = sums
    .slice(0, ROWS_SHOWN_MAX)
    .map(({ names, seconds }) => [...draw(names), html("meter", { value: seconds, max }), duration(seconds)]);
  const rest = sums.length - rows.length;
  return [
    table([...headings, "Share", "Engine time"], rows, (at) => sums[at].key),
    rest ? empty(`And ${rest} more.`) : "",
  ];
}
