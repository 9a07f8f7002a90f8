// The hosts with their load and their runs, and the runs that wait.

/**
 * @typedef {{ id: string, name: string, team: string }} NamedRun
 * @typedef {{ reserved: number, offered: number | null }} Load
 * @typedef {{ name: string, state: string, version: string, tags: string[], os: string, arch: string,
 *   load: Record<string, Load>, runs: (NamedRun & { engines: number })[] }} Host
 * @typedef {{ hosts: Host[], waiting: (NamedRun & { status: string, waits_for: string })[],
 *   trouble: string | null }} HostList
 */
import { amend, here, linkTo } from "./address.js";
import { call, keepRefreshing } from "./api.js";
import { badge, card, empty, html, searchBox, show, table } from "./dom.js";
import { STATUS_TONES, byName, counted, size } from "./format.js";

const HOSTS_SHOWN_MAX = 200;
const RUNS_SHOWN_MAX = 20;
/** In the order in which they are shown. @type {Record<string, (amount: number) => string>} */
const AMOUNTS = { engines: String, cpus: String, memory: size, disk: size, gpus: String, roots: String };
/** @type {Record<string, string>} */
const STATE_TONES = { ready: "good", slow: "wait", failing: "bad", silent: "bad" };

/** @param {HTMLElement} main @param {AbortSignal} signal */
export async function showHosts(main, signal) {
  const [hosts, waiting] = [html("div", { class: "hosts" }), html("div", { class: "scroll wrapped waits" })];
  /** @type {HostList | undefined} */
  let list;
  const search = searchBox("Search hosts", here().search, (search) => {
    amend({ search });
    if (list) show(hosts, ...drawHosts(list));
  });
  document.title = "Hosts · Offshoot";
  main.replaceChildren(card("Waiting", waiting), card("Hosts", hosts, search));
  await keepRefreshing(signal, async () => {
    list = /** @type {HostList} */ (await call("hosts", signal));
    show(hosts, ...drawHosts(list));
    show(waiting, drawWaits(list));
  });
}

/** @param {HostList} list */
function drawWaits({ waiting }) {
  if (waiting.length === 0) return empty("No run waits.");
  const rows = waiting.map((run) => [linkToRun(run), badge(run.status, STATUS_TONES[run.status]), run.waits_for]);
  return table(["Run", "Status", "Waits for"], rows, (index) => `${waiting[index].id} ${waiting[index].waits_for}`);
}

/** @param {HostList} list */
function drawHosts({ hosts, trouble }) {
  if (trouble) return [empty(`Not known: ${trouble}.`)];
  const text = here().search?.toLowerCase() ?? "";
  const wordsOf = (/** @type {Host} */ { name, state, tags, runs }) =>
    [name, state, ...tags, ...runs.flatMap((run) => [run.name, run.id])].join(" ").toLowerCase();
  const found = hosts.filter((host) => wordsOf(host).includes(text)).sort((a, b) => byName(a.name, b.name));
  if (found.length === 0) return [empty(text ? "None match." : "No host has joined the orchestrator.")];
  const rows = found.slice(0, HOSTS_SHOWN_MAX).map(hostRow);
  const rest = found.length - rows.length;
  return [table(["Host", "State", "Reserved", "Runs"], rows, () => ""), rest ? empty(`And ${rest} more.`) : ""];
}

/** @param {Host} host */
function hostRow({ name, state, version, tags, os, arch, load, runs }) {
  const about = html("div", { class: "faint" }, [...tags, `${os}-${arch}`, version].join(" · "));
  const loads = Object.keys(AMOUNTS).flatMap((what) => (load[what] ? drawLoad(what, load[what]) : []));
  const lines = runs
    .slice(0, RUNS_SHOWN_MAX)
    .map((run) => html("div", {}, linkToRun(run), ` · ${counted(run.engines, "engine")}`));
  return [
    html("div", {}, html("strong", {}, name), about),
    badge(state, STATE_TONES[state] ?? ""),
    html("div", {}, ...loads),
    html("div", {}, ...lines, runs.length > lines.length ? `And ${runs.length - lines.length} more.` : ""),
  ];
}

/** @param {string} what @param {Load} load */
function drawLoad(what, { reserved, offered }) {
  const spell = AMOUNTS[what];
  if (offered === 0) return [];
  // A host without a limit offers the largest number.
  if (offered === null || offered >= Number.MAX_SAFE_INTEGER) return [html("div", {}, `${what}: ${spell(reserved)}`)];
  const meter = html("meter", { value: reserved, max: offered });
  return [html("div", {}, meter, ` ${what}: ${spell(reserved)} of ${spell(offered)}`)];
}

/** @param {NamedRun} run */
function linkToRun({ id, name, team }) {
  const link = html("a", { href: linkTo({ run: id }) }, name || id);
  return html("span", {}, link, html("span", { class: "faint" }, ` ${team}`));
}
