// One run: its heading and its four panels.

/** @import { About, Graph, Run, RunEvent, Status } from "./api.js" */
import { Activity } from "./activity.js";
import { Refusal, call, keepRefreshing, readLines, report } from "./api.js";
import { badge, button, card, empty, html, legend, show, table } from "./dom.js";
import { duration, moment, now, size, statusOf, timeTaken } from "./format.js";
import { drawGraph } from "./graph.js";
import { History } from "./history.js";
import { LogPanel } from "./logs.js";
import { drawTimeline } from "./timeline.js";

const OUTPUTS_SHOWN_MAX = 200;

/** @param {HTMLElement} main @param {string} id @param {About} about @param {AbortSignal} signal */
export async function showRun(main, id, about, signal) {
  const view = new RunView(id, about, signal);
  const { heading, facts, message, graph, timeline, outputs, logs } = view;
  main.replaceChildren(
    heading,
    facts,
    message,
    card("Graph", graph, legend({ cut: "on another engine", busy: "working", wait: "waiting" })),
    card(
      "Timeline",
      timeline,
      legend({
        wait: "waiting for an engine",
        busy: "running",
        good: "finished",
        bad: "lost or failed",
        critical: "critical path",
      }),
    ),
    html("div", { class: "pair" }, logs.element, card("Outputs", outputs)),
  );
  await keepRefreshing(signal, () => view.refresh());
}

class RunView {
  heading = html("div", { class: "bar" });
  facts = html("dl", { class: "facts" });
  message = html("div", { hidden: "" });
  graph = html("div", { class: "scroll" });
  timeline = html("div", { class: "scroll" });
  outputs = html("div", { class: "scroll" });
  history = new History();
  activity = new Activity();
  eventBytes = 0;
  /** @type {Graph | undefined} */
  program;
  /** The end of the run as it was last drawn, after which nothing changes. @type {number | null} */
  drawnEnd = null;

  /** @param {string} id @param {About} about @param {AbortSignal} signal */
  constructor(id, about, signal) {
    this.path = `runs/${encodeURIComponent(id)}`;
    this.about = about;
    this.signal = signal;
    this.logs = new LogPanel(this.path, signal);
  }

  async refresh() {
    /** @type {Run} */
    const run = await call(this.path, this.signal);
    this.drawHeading(run);
    this.logs.follow(run);
    if (run.finished_at !== null && run.finished_at === this.drawnEnd) return;
    await readLines(
      `${this.path}/events?offset=${this.eventBytes}`,
      this.signal,
      (/** @type {RunEvent} */ event, bytes) => {
        this.eventBytes += bytes;
        this.history.add(event);
      },
    );
    this.drawFacts(run);
    const end = run.status === "running" ? now() : run.finished_at;
    show(this.timeline, drawTimeline(this.history, run, end));
    this.program ??= await this.ifSaved("graph");
    /** @type {Status | undefined} */
    const status = run.status === "queued" ? undefined : await this.ifSaved("status");
    const steps = this.activity.update(status?.engines ?? [], performance.now() / 1000);
    show(this.graph, this.program ? drawGraph(this.program, steps, this.graph.clientWidth) : empty("Not known yet."));
    this.drawOutputs(status);
    this.logs.prefer(status?.subgraph);
    this.drawnEnd = run.finished_at;
  }

  /** Gives nothing while the run has saved nothing. @template T @param {string} what @returns {Promise<T | undefined>} */
  async ifSaved(what) {
    try {
      return await call(`${this.path}/${what}`, this.signal);
    } catch (error) {
      if (!(error instanceof Refusal && error.status === 409)) throw error;
    }
  }

  /** @param {Run} run */
  drawHeading(run) {
    const [status, tone] = statusOf(run);
    const order = ["queued", "running"].includes(run.status) ? "Cancel" : "Resume";
    const send = () => call(`${this.path}/${order.toLowerCase()}`, this.signal, "POST").catch(report);
    const mayOrder = this.about.may_write && run.status !== "succeeded" && !run.cancelling;
    const place = html("code", { class: "faint" }, this.about.has_queue ? run.id : "");
    const orders = mayOrder ? [button(order, send, { class: "end" })] : [];
    show(this.heading, html("h1", {}, run.name), badge(status, tone), place, ...orders);
    show(this.message, html("p", { class: `card message ${tone}` }, run.message ?? ""));
    this.message.hidden = !run.message || run.status === "succeeded";
    document.title = `${run.name} · ${status} · Offshoot`;
  }

  /** @param {Run} run */
  drawFacts(run) {
    const { engines, result } = this.history;
    const lost = engines.filter((engine) => engine.loss).length;
    const totals = run.finished_at === null ? undefined : result;
    const facts = {
      [this.about.has_queue ? "Submitted" : "Started"]: moment(run.submitted_at),
      "In the queue": this.about.has_queue && run.started_at !== null && duration(run.started_at - run.queued_at),
      [run.status === "running" ? "Running for" : "Took"]: timeTaken(run),
      Engines: engines.length,
      Lost: lost,
      "Roots replaced": run.deaths,
      "Engine time": totals?.engine_seconds && duration(totals.engine_seconds),
      Redone: totals?.bytes_redone && size(totals.bytes_redone),
    };
    const known = Object.entries(facts).filter(([, value]) => value);
    show(
      this.facts,
      ...known.map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, `${value}`))),
    );
  }

  /** What is acknowledged comes from the journal, since a root may die before it says so. @param {Status} [status] */
  drawOutputs(status) {
    const outputs = status?.outputs ?? [];
    const rows = outputs
      .slice(0, OUTPUTS_SHOWN_MAX)
      .map(({ path, acknowledged_bytes, complete }) => [
        html("code", {}, path),
        size(complete ? acknowledged_bytes : Math.max(acknowledged_bytes, this.history.received.get(path) ?? 0)),
        complete
          ? badge(`all ${size(acknowledged_bytes)}`, "good")
          : badge(acknowledged_bytes ? size(acknowledged_bytes) : "not yet", "wait"),
      ]);
    const more = outputs.length > rows.length ? [empty(`And ${outputs.length - rows.length} more.`)] : [];
    show(
      this.outputs,
      rows.length ? table(["Path", "Received", "Acknowledged"], rows) : empty("None so far."),
      ...more,
    );
  }
}
