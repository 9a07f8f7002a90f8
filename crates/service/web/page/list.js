// The list of runs.

/** @import { About, Program, Run, RunPage } from "./api.js" */
import { amend, here, linkTo, queryOf } from "./address.js";
import { call, keepRefreshing, report } from "./api.js";
import { badge, button, empty, html, searchBox, show, table } from "./dom.js";
import { STATUS_TONES, messageOf, moment, statusOf, timeTaken } from "./format.js";

const MESSAGE_LETTERS_MAX = 160;

/** @param {HTMLElement} main @param {About} about @param {AbortSignal} signal */
export async function showList(main, about, signal) {
  const options = Object.keys(STATUS_TONES).map((status) => html("option", {}, status));
  const filter = html("select", { "aria-label": "Status" }, html("option", { value: "" }, "any status"), ...options);
  const search = searchBox("Search runs", here().search, (search) => narrow({ search }));
  const body = html("section", { class: "card runs", "aria-label": "Runs" });
  const pages = html("div", { class: "bar pages" });
  /** Of the runs that were asked about. Each takes a request, and a URL among them may hold a password. @type {Map<string, string>} */
  const parameters = new Map();

  /** @param {Run} run */
  function drawParameters({ id }) {
    const reveal = async () => {
      /** @type {Program} */
      const program = await call(`runs/${encodeURIComponent(id)}/program`, signal);
      parameters.set(id, program.parameters?.join(" ") ?? "They are no longer known.");
      await refresh();
    };
    if (parameters.has(id)) return html("code", { class: "finding" }, parameters.get(id) || "No parameters.");
    return about.may_write ? button("Parameters", () => reveal().catch(report), { class: "quiet" }) : "";
  }

  async function refresh() {
    const [asked, { status, search, before }] = [location.hash, here()];
    const which = status === "failed" ? { failed: "true" } : { status };
    /** @type {RunPage} */
    const { runs, next } = await call(`runs?${queryOf({ ...which, search, before })}`, signal);
    if (asked !== location.hash) return;
    const nothing = next
      ? "None of these runs match, but older ones may."
      : status || search || before
        ? "No runs match."
        : "No runs. `offshoot submit` adds one.";
    const headings = ["Run", "Status", "Owner", "Submitted", "Took"];
    const rows = runs.map((run) => row(run, drawParameters(run)));
    show(body, runs.length ? table(headings, rows, (index) => runs[index].id) : empty(nothing));
    show(
      pages,
      before ? html("a", { href: linkTo({ status, search }) }, "Newest") : "",
      next ? html("a", { href: linkTo({ status, search, before: next }) }, "Older") : "",
    );
  }

  /** @param {import("./address.js").Place} changes */
  function narrow(changes) {
    amend({ ...changes, before: null });
    refresh().catch((error) => signal.aborted || report(error));
  }

  filter.value = here().status ?? "";
  filter.addEventListener("change", () => narrow({ status: filter.value }));
  document.title = "Runs · Offshoot";
  const heading = html("div", { class: "bar" }, html("h1", {}, "Runs"), html("span", { class: "end" }), search, filter);
  main.replaceChildren(heading, body, pages);
  await keepRefreshing(signal, refresh);
}

/** @param {Run} run @param {Node | string} parameters */
function row(run, parameters) {
  const message = messageOf(run);
  const short = message.length > MESSAGE_LETTERS_MAX ? `${message.slice(0, MESSAGE_LETTERS_MAX)}…` : message;
  return [
    html(
      "div",
      {},
      html("a", { href: linkTo({ run: run.id }) }, run.name || run.id),
      " ",
      html("code", { class: "faint" }, run.id),
      parameters,
      html("div", { class: "faint", title: message }, short),
    ),
    badge(...statusOf(run)),
    run.owner,
    moment(run.submitted_at),
    timeTaken(run),
  ];
}
