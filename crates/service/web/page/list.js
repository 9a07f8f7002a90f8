// The list of runs.

/** @import { Run, RunPage } from "./api.js" */
import { call, keepRefreshing, report } from "./api.js";
import { badge, button, empty, html, show, table } from "./dom.js";
import { STATUS_TONES, moment, statusOf, timeTaken } from "./format.js";

const MESSAGE_LETTERS_MAX = 60;

/** @param {HTMLElement} main @param {AbortSignal} signal */
export async function showList(main, signal) {
  /** The `before` of each page on the way to this one. @type {number[]} */
  const trail = [];
  /** @type {number | null} */
  let next = null;
  const options = Object.keys(STATUS_TONES).map((status) => html("option", {}, status));
  const filter = html("select", { class: "end", "aria-label": "Status" }, html("option", { value: "" }, "any status"));
  const body = html("section", { class: "card", "aria-label": "Runs" });
  const newer = button("Newer", () => turn(() => trail.pop()), { hidden: "" });
  const older = button("Older", () => turn(() => next && trail.push(next)), { hidden: "" });
  const query = () =>
    [filter.value && `status=${filter.value}`, trail.length && `before=${trail.at(-1)}`].filter(Boolean);

  async function refresh() {
    const asked = query().join("&");
    /** @type {RunPage} */
    const page = await call(`runs?${asked}`, signal);
    if (asked !== query().join("&")) return;
    next = page.next;
    [newer.hidden, older.hidden] = [trail.length === 0, next === null];
    const headings = ["Run", "Status", "Submitted", "Took", "Id", "Result"];
    show(body, page.runs.length ? table(headings, page.runs.map(row)) : empty("No runs. `offshoot submit` adds one."));
  }

  /** @param {() => void} change */
  function turn(change) {
    change();
    refresh().catch(report);
  }

  filter.append(...options);
  filter.addEventListener("change", () => turn(() => trail.splice(0)));
  document.title = "Runs · Offshoot";
  main.replaceChildren(html("div", { class: "bar" }, html("h1", {}, "Runs"), filter, newer, older), body);
  await keepRefreshing(signal, refresh);
}

/** @param {Run} run */
function row(run) {
  const message = run.status === "succeeded" ? "" : (run.message ?? "");
  const short = message.length > MESSAGE_LETTERS_MAX ? `${message.slice(0, MESSAGE_LETTERS_MAX)}…` : message;
  return [
    html("a", { href: `#${new URLSearchParams({ run: run.id })}` }, run.name || run.id),
    badge(...statusOf(run)),
    moment(run.submitted_at),
    timeTaken(run),
    html("code", { class: "faint" }, run.id),
    html("span", { class: "faint", title: message }, short),
  ];
}
