// One run: its heading, and its panels, one of its logs or one of its files.

/** @import { About, Graph, LogLine, Program, Run, RunEvent, Status } from "./api.js" */
import { Activity, heldBack, reasonsForWaits } from "./activity.js";
import { amend, here, linkTo } from "./address.js";
import { Refusal, call, insist, keepRefreshing, readLines, request } from "./api.js";
import { ApprovalsView } from "./approvals.js";
import { action, ask, badge, button, card, empty, html, legend, save, searchBox, show, table } from "./dom.js";
import { FileView, FilesView } from "./files.js";
import { duration, messageOf, moment, now, size, statusOf, timeTaken } from "./format.js";
import { drawGraph } from "./graph.js";
import { History } from "./history.js";
import { LogView } from "./logs.js";
import { linkToHistory } from "./pipeline.js";
import { drawPath } from "./path.js";
import { readLastLines } from "./reasons.js";
import { offerNewRun } from "./rerun.js";
import { askToRunAgain, spentCommands } from "./resuming.js";
import { StdoutView } from "./stdout.js";
import { inOrder, stepRow, tally, wordsOf } from "./steps.js";
import { drawTimeline } from "./timeline.js";
import { Waits } from "./waits.js";

/** How many more rows of a table each click shows. */
const ROWS_AT_ONCE = 200;
const LEFT_OUT_NAMES_MAX = 3;
const HOSTS_NAMED_MAX = 4;

/** @param {HTMLElement} main @param {string} id @param {About} about @param {AbortSignal} signal */
export async function showRun(main, id, about, signal) {
  while (!signal.aborted) {
    // It ends when its state folder has come to hold another run.
    const shown = new AbortController();
    const view = new RunView(id, about, AbortSignal.any([signal, shown.signal]), () => shown.abort());
    const { heading, facts, message, detail } = view;
    const content = [heading, ...(detail ? [detail.element] : [facts, message, ...view.panels()])];
    main.replaceChildren();
    await keepRefreshing(view.signal, async () => {
      /** @type {Run} */
      const run = await call(view.path, view.signal).catch((error) => {
        if (error instanceof Refusal && error.status === 404) main.replaceChildren(empty("There is no such run."));
        throw error;
      });
      if (!heading.isConnected) main.replaceChildren(...content);
      await view.refresh(run);
    });
  }
}

class RunView {
  title = html("div", { class: "bar" });
  trouble = html("span", { class: "end trouble", role: "alert" });
  // Each order has a place of its own, so that a second click never gives the other.
  resume = action("Resume", () => this.confirmAndResume(), this.trouble);
  cancel = action("Cancel", () => this.confirmAndCancel(), this.trouble);
  orders = html("div", { class: "bar", hidden: "" }, this.resume, this.cancel);
  rerun = action("New run…", () => offerNewRun(this.path, this.signal), this.trouble);
  heading = html("div", { class: "bar heading" }, this.title, this.trouble, this.rerun, this.orders);
  steps = html("div", { class: "scroll steps" });
  tally = html("div", { class: "bar" });
  rowsShown = { steps: ROWS_AT_ONCE, outputs: ROWS_AT_ONCE };
  /** @type {Status | undefined} */
  status;
  isLive = false;
  isOver = false;
  /** A cancel that gave an error may have stopped the run without being confirmed. */
  isCancelUnconfirmed = false;
  facts = html("dl", { class: "facts" });
  message = html("div", { hidden: "" });
  waiting = html("div", { class: "card message wait waiting", hidden: "" });
  graph = html("div", { class: "scroll" });
  criticalPath = html("div", { class: "scroll" });
  timeline = html("div", { class: "scroll" });
  outputs = html("div", { class: "scroll outputs" });
  downloadNotice = html("span", { class: "trouble", role: "alert" });
  source = html("div", { class: "source" });
  history = new History();
  /** One for each root. @type {Waits[]} */
  waits = [];
  activity = new Activity();
  eventBytes = 0;
  /** @type {Promise<void> | undefined} */
  readingEvents;
  /** @type {Graph | undefined} */
  program;
  /** The end of the run as it was last drawn, after which nothing changes. @type {number | null} */
  drawnEnd = null;

  /** It tells the runs that a state folder has held apart. @type {number | undefined} */
  submittedAt;

  /** @param {string} id @param {About} about @param {AbortSignal} signal @param {() => void} startAfresh */
  constructor(id, about, signal, startAfresh) {
    this.startAfresh = startAfresh;
    this.path = `runs/${encodeURIComponent(id)}`;
    this.about = about;
    this.signal = signal;
    this.id = id;
    this.approvals = new ApprovalsView(this.path, signal);
    this.stdout = about.has_queue ? new StdoutView(this.path, id, signal) : undefined;
    this.files = new FilesView(this.path, id, signal);
    const { step, file } = here();
    /** What is shown in place of the panels. */
    this.detail = step
      ? new LogView(this.path, step, signal)
      : file
        ? new FileView(this.path, file, signal)
        : undefined;
  }

  panels() {
    const search = (/** @type {string} */ what) =>
      searchBox(`Search ${what}`, here()[what], (text) => {
        amend({ [what]: text });
        this.drawTables();
      });
    const trouble = this.downloadNotice;
    const download = this.about.has_queue ? [trouble, action("Download", () => this.download(trouble), trouble)] : [];
    const waits = { starved: "waiting for input", wait: "waiting for an engine" };
    const fates = { busy: "running", good: "finished", stopped: "stopped", bad: "lost or failed" };
    return [
      this.approvals.element,
      card("Steps", this.steps, this.tally, search("steps")),
      this.waiting,
      this.stdout?.element ?? "",
      card("Outputs", this.outputs, search("outputs"), ...download),
      this.files.element,
      card("Critical path", this.criticalPath),
      card("Timeline", this.timeline, legend({ ...waits, ...fates })),
      card("Graph", this.graph, legend({ cut: "on another engine", busy: "working", wait: "waiting" })),
      card("Program", this.source),
    ];
  }

  async confirmAndCancel() {
    const body = html("p", {}, "Its commands are stopped. What it has acknowledged is kept, and it can be resumed.");
    if ((await ask("Cancel this run?", [body], ["Let it run", "Cancel the run"])) === 0) return;
    this.isCancelUnconfirmed = true;
    /** @type {Run} */
    const run = await insist(`${this.path}/cancel`, this.signal);
    this.isCancelUnconfirmed = false;
    this.drawHeading(run);
  }

  async confirmAndResume() {
    if (!(await this.approvals.confirmResume())) return;
    await this.readEvents();
    const spent = spentCommands(inOrder(this.history.commands, false), this.history.again);
    const again = spent.length ? await askToRunAgain(spent) : [];
    if (!again) return;
    this.isCancelUnconfirmed = false;
    this.drawHeading(await call(`${this.path}/resume`, this.signal, "POST", { again }));
  }

  /** @param {Element} notice */
  async download(notice) {
    /** @type {Status | undefined} */
    const status = await this.ifSaved("status");
    const outputs = status?.outputs.filter((it) => !it.printed) ?? [];
    /** @type {Run} */
    const run = await call(this.path, this.signal);
    const isAtRest = run.status !== "running";
    const unfinished = outputs.filter((it) => !it.complete && !(isAtRest && it.partly_shown)).map(({ path }) => path);
    const names = [
      ...unfinished.slice(0, LEFT_OUT_NAMES_MAX),
      ...(unfinished.length > LEFT_OUT_NAMES_MAX ? ["…"] : []),
    ];
    const notes = unfinished.length
      ? [`Left out, since a download has only finished outputs: ${names.join(", ")}.`]
      : [];
    if (status && unfinished.length === outputs.length)
      return show(notice, ["Nothing to download.", ...notes].join(" "));
    const response = await request(`${this.path}/outputs`, this.signal);
    save(await response.blob(), `${this.id}.tar`);
    const elsewhere = Number(response.headers.get("offshoot-outputs-elsewhere"));
    if (elsewhere) notes.push(`Left out, since they aren't in the run's own folder: ${elsewhere}.`);
    show(notice, notes.join(" "));
  }

  /** @param {Run} run */
  async refresh(run) {
    if ((this.submittedAt ??= run.submitted_at) !== run.submitted_at) return this.startAfresh();
    this.drawHeading(run);
    const isDrawn = run.finished_at !== null && run.finished_at === this.drawnEnd;
    if (!isDrawn && this.drawnEnd !== null) show(this.downloadNotice);
    if (!isDrawn) await this.readEvents();
    if (this.detail) await this.detail.update(run, this.history.commands);
    else if (!isDrawn) await this.drawPanels(run);
    this.drawnEnd = run.finished_at;
  }

  readEvents() {
    const offset = this.eventBytes;
    const path = `${this.path}/events?offset=${offset}`;
    this.readingEvents ??= readLines(path, this.signal, (/** @type {RunEvent} */ event, bytes) => {
      this.eventBytes += bytes;
      this.history.add(event);
    }).finally(() => {
      this.readingEvents = undefined;
      if (this.eventBytes > offset) this.waits = this.history.roots.map((root) => new Waits(root));
    });
    return this.readingEvents;
  }

  /** @param {Run} run */
  async drawPanels(run) {
    const { history } = this;
    [this.isLive, this.isOver] = [run.status === "running", run.finished_at !== null];
    // A run from an earlier version has logs, but no events about commands.
    if (history.commands.size === 0 && run.finished_at !== null) {
      const add = (/** @type {LogLine} */ { name }) => history.commands.set(name, []);
      await readLines(`${this.path}/logs`, this.signal, add);
    }
    this.drawFacts(run);
    this.drawSteps();
    await this.approvals.refresh(
      this.about.may_write && !this.isOver && !run.cancelling && this.about.name,
      this.isOver,
    );
    this.program ??= await this.ifSaved("graph");
    this.status = run.status === "queued" ? undefined : await this.ifSaved("status");
    this.drawFacts(run);
    this.drawOutputs();
    const reasons = this.isLive ? reasonsForWaits(this.status?.engines ?? []) : [];
    show(this.waiting, reasons.join("\n"));
    this.waiting.hidden = reasons.length === 0;
    const steps = this.activity.update(this.status?.engines ?? [], performance.now() / 1000);
    const requests = history.openRequests((place) => (this.isLive ? (steps.get(place)?.unplaced ?? 0) : Infinity));
    const held = heldBack(this.status?.engines ?? []);
    for (const request of requests) request.isHeldBack = held.has(request.subgraph);
    show(this.criticalPath, drawPath(this.id, history.commands, this.status?.critical_path, this.isOver));
    show(this.timeline, drawTimeline(history, this.waits, run, this.isLive ? now() : run.ended_at, requests));
    show(this.graph, this.program ? drawGraph(this.program, steps, this.graph.clientWidth) : empty("Not known yet."));
    if (!this.source.hasChildNodes()) this.drawSource(await this.ifSaved("program"));
    await this.stdout?.refresh();
    await readLastLines(inOrder(history.commands, this.isLive), this.path, this.signal, !this.isLive);
    this.drawSteps();
    await this.files.refresh(this.isOver);
  }

  /** @param {Program} [source] */
  drawSource(source) {
    if (!source) return;
    const { program, files, parameters, defaults } = source;
    const file = (/** @type {string} */ name) =>
      html("details", {}, html("summary", {}, name), html("pre", {}, files[name] ?? ""));
    show(
      this.source,
      parameters
        ? html("pre", {}, parameters.join("\n"))
        : html("p", { class: "faint" }, "Parameters are shown only to a token that may submit."),
      ...(defaults?.length
        ? [html("p", { class: "faint" }, "Left to their defaults:"), html("pre", {}, defaults.join("\n"))]
        : []),
      ...[...new Set([program, ...Object.keys(files)])].map(file),
    );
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
    const isOver = !["queued", "running", "waiting"].includes(run.status);
    this.orders.hidden = !this.about.may_write || run.status === "succeeded";
    this.cancel.disabled = (isOver || run.cancelling) && !this.isCancelUnconfirmed;
    this.resume.disabled = !isOver || Boolean(run.superseded_by);
    this.rerun.hidden = !this.about.may_write;
    const place = html("code", { class: "faint" }, this.about.has_queue ? run.id : "");
    const name = this.detail ? html("a", { href: linkTo({ run: this.id }) }, `← ${run.name}`) : run.name;
    show(this.title, html("h1", {}, name), badge(status, tone), place);
    show(this.message, html("p", { class: `card message ${tone}` }, messageOf(run)));
    this.message.hidden = !messageOf(run);
    document.title = [this.detail?.name, run.name, status, "Offshoot"].filter(Boolean).join(" · ");
  }

  /** @param {Run} run */
  drawFacts(run) {
    const { engines, roots, began } = this.history;
    const lost = engines.filter((engine) => engine.loss).length;
    const hosts = [...new Set(engines.flatMap(({ host }) => host ?? []))];
    const isResumed = run.queued_at > run.submitted_at && run.started_at !== null;
    const earlier = roots.filter(({ ended }) => isResumed && ended !== undefined && ended < run.queued_at);
    const secondsBefore = earlier.reduce((sum, { requested, ended = 0 }) => sum + ended - requested, 0);
    const linkToRun = (/** @type {string | null} */ id) => id && html("a", { href: linkTo({ run: id }) }, id);
    const pipeline = run.trigger?.pipeline ?? run.name;
    const facts = {
      [this.about.has_queue ? "Submitted" : "Started"]: moment(run.submitted_at),
      Owner: run.owner,
      "History of": this.about.has_queue && html("a", { href: linkToHistory(run.team, pipeline) }, pipeline),
      Priority: run.priority,
      Group: run.group,
      "New run of": linkToRun(run.rerun_of),
      "Superseded by": run.status !== "succeeded" && linkToRun(run.superseded_by),
      "Cancelled by": run.status !== "succeeded" && run.cancelled_by,
      "Began after": isResumed && began !== undefined && duration(began - run.submitted_at),
      [isResumed ? "Last in the queue" : "In the queue"]:
        this.about.has_queue && run.started_at !== null && duration(run.started_at - run.queued_at),
      [run.status === "running" ? "Running for" : "Took"]: timeTaken(run),
      "Before it was resumed": earlier.length > 0 && duration(secondsBefore),
      Engines: engines.length,
      Hosts: hosts.length > HOSTS_NAMED_MAX ? hosts.length : hosts.join(", "),
      Lost: lost,
      "Roots replaced": run.deaths,
      "Engine time": this.status?.engine_seconds && duration(this.status.engine_seconds),
      Redone: this.status?.bytes_redone && size(this.status.bytes_redone),
    };
    const known = Object.entries(facts).filter(([, value]) => value);
    show(
      this.facts,
      ...known.map(([name, value]) =>
        html("div", {}, html("dt", {}, name), html("dd", {}, value instanceof Node ? value : `${value}`)),
      ),
    );
  }

  drawTables() {
    this.drawSteps();
    this.drawOutputs();
  }

  drawSteps() {
    const steps = inOrder(this.history.commands, this.isLive);
    show(this.tally, ...tally(steps));
    const headings = ["Command", "Outcome", "Took", "Earlier attempts", "Host"];
    this.drawTable("steps", headings, steps, wordsOf, (step) => stepRow(this.id, step, this.isLive));
  }

  /** What is acknowledged comes from the journal, since a root may die before it says so. */
  drawOutputs() {
    const [headings, outputs] = [["Path", "Received", "Acknowledged"], this.status?.outputs ?? []];
    this.drawTable(
      "outputs",
      headings,
      outputs,
      ({ path }) => path,
      ({ path, acknowledged_bytes, complete }) => [
        html("code", {}, path),
        size(complete ? acknowledged_bytes : Math.max(acknowledged_bytes, this.history.received.get(path) ?? 0)),
        complete
          ? badge(`all ${size(acknowledged_bytes)}`, "good")
          : badge(acknowledged_bytes ? size(acknowledged_bytes) : "not yet", "wait"),
      ],
    );
  }

  /**
   * Shows the first items that match the panel's search, and offers the rest.
   * @template T @param {"steps" | "outputs"} panel @param {string[]} headings @param {T[]} items
   * @param {(item: T) => string} nameOf @param {(item: T) => (Node | string)[]} rowOf
   */
  drawTable(panel, headings, items, nameOf, rowOf) {
    const text = here()[panel]?.toLowerCase() ?? "";
    const found = items.filter((item) => nameOf(item).toLowerCase().includes(text));
    const rows = found.slice(0, this.rowsShown[panel]).map(rowOf);
    const showMore = () => {
      this.rowsShown[panel] += ROWS_AT_ONCE;
      this.drawTables();
    };
    const rest = found.length - rows.length;
    show(
      this[panel],
      rows.length
        ? table(headings, rows, (index) => nameOf(found[index]))
        : empty(text ? "None match." : this.isOver ? "None." : "None so far."),
      rest ? html("p", { class: "empty" }, `And ${rest} more. `, button("Show more", showMore)) : "",
    );
  }
}
