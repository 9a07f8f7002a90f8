// One command's log, at full size.

/**
 * @import { LogLine, Run } from "./api.js"
 * @import { Attempt } from "./history.js"
 * @typedef {{ number: number, text: string, time?: number, heading?: boolean }} Line
 */
import { amend, here, linkTo, queryOf } from "./address.js";
import { readLines } from "./api.js";
import { createPainter } from "./colours.js";
import { action, button, html, save, searchBox, show } from "./dom.js";
import { counted, moment } from "./format.js";
import { drawOutcome, earlierOutcomes, inOrder, timeOf, usageOf, verdictOf } from "./steps.js";
import { Transcript } from "./transcript.js";

const LETTERS_HELD_MAX = 64 << 20;
/** Each key of a search, and each burst of a log that grows, may replace them all. */
const LINES_SHOWN_MAX = 1000;
const REDRAW_MS = 200;
/** No event says whether a command has printed anything there. */
const UNLOGGED = "A stdout that another step reads is logged only if the command fails, or with `log: true`.";
const CLOCK = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });

export class LogView {
  #title = html("div", { class: "bar" });
  #attempts = html("div", { class: "bar" });
  #extent = html("div", { class: "bar extent" });
  #trouble = html("span", { class: "trouble", role: "alert" });
  #text = html("div", { class: "log", tabindex: 0, role: "region", "aria-label": "Log" });
  /** By name and attempt. A command with `steps` has a name for each. @type {Map<string, Map<number, Transcript>>} */
  #parts = new Map();
  /** @type {Map<string, Attempt[]>} */
  #commands = new Map();
  /** Of the items that share the name, the one that is shown. @type {import("./steps.js").Step | undefined} */
  #step;
  #isLive = false;
  #reading = new AbortController();
  /** What the present reading is of. Empty if it must start again. */
  #subject = "";
  #isComplete = false;
  #isDrawDue = false;
  /** Where the user has turned to, among the lines that match. @type {number | undefined} */
  #start;
  /** The number of the first line that is drawn. It stays while the user has scrolled up. @type {number | undefined} */
  #firstShown;
  #mustReveal = Boolean(here().line);

  /** @param {string} path @param {string} name @param {AbortSignal} signal */
  constructor(path, name, signal) {
    this.path = `${path}/logs`;
    this.name = name;
    this.signal = signal;
    const search = searchBox("Search the log", here().find, (find) => this.#choose({ find, line: null }));
    const download = action("Download", () => this.#download(), this.#trouble);
    const tools = html("div", { class: "bar" }, this.#attempts, this.#extent, this.#trouble);
    tools.append(html("span", { class: "end" }), search, download);
    this.element = html("section", { class: "card logs" }, this.#title, tools, this.#text);
    this.#text.addEventListener("click", (event) => {
      if (!(event.target instanceof HTMLAnchorElement) || event.ctrlKey || event.metaKey) return;
      event.preventDefault();
      search.value = "";
      this.#mustReveal = true;
      this.#choose({ attempt: this.#attempt(), line: event.target.dataset.line, find: null });
    });
    // A browser gives all its tabs only a few connections to one server.
    document.addEventListener("visibilitychange", () => this.#isComplete || this.#stop(), { signal });
  }

  /** @param {Run} run @param {Map<string, Attempt[]>} commands */
  update(run, commands) {
    this.#commands = commands;
    const isLive = (this.#isLive = run.status === "running");
    const steps = inOrder([[this.name, commands.get(this.name) ?? []]], isLive);
    const ofAttempt = steps.find((step) => step.attempts.some(({ inRun }) => inRun === Number(here().attempt)));
    const { attempts, which } = (this.#step = ofAttempt ?? steps.find((it) => it.which === here().which) ?? steps[0]);
    const last = attempts.at(-1);
    const notes = [
      last && `started ${moment(last.started)}`,
      timeOf(attempts, isLive),
      usageOf(attempts),
      attempts.length > 1 && `earlier attempts: ${earlierOutcomes(attempts)}`,
    ];
    const note = html("span", { class: "faint" }, notes.filter(Boolean).join(" · "));
    const latest = attempts.length > 1 ? "Latest attempt:" : "";
    show(this.#title, html("h2", {}, this.name, which && `, ${which}`), latest, drawOutcome(attempts, isLive), note);
    this.#follow(`${run.started_at} ${isLive}`);
    if (isLive) this.#drawSoon();
  }

  /** Starts reading again if the last reading broke, or the run has ended or was resumed. @param {string} subject */
  #follow(subject) {
    if (subject === this.#subject || (this.#subject && !this.#isComplete)) return;
    const reading = (this.#reading = new AbortController());
    [this.#subject, this.#parts, this.#isComplete] = [subject, new Map(), false];
    const path = `${this.path}?${queryOf({ follow: "true", name: this.name })}`;
    readLines(path, AbortSignal.any([this.signal, reading.signal]), (line) => this.#add(line)).then(
      () => {
        this.#isComplete = true;
        this.#draw();
      },
      () => reading.signal.aborted || this.#stop(),
    );
  }

  #stop() {
    this.#reading.abort();
    this.#subject = "";
  }

  /** The service also sends the commands whose names start with this one's. @param {string} name */
  #owns(name) {
    return name === this.name || !this.#commands.has(name);
  }

  /** @param {LogLine} line */
  #add({ name, attempt, time, text }) {
    if (!this.#owns(name)) return;
    const attempts = this.#parts.get(name) ?? new Map();
    const transcript = attempts.get(attempt) ?? new Transcript();
    this.#parts.set(name, attempts.set(attempt, transcript));
    transcript.add(text, time);
    if (transcript.letters > LETTERS_HELD_MAX) transcript.halve();
    this.#drawSoon();
  }

  #drawSoon() {
    if (!this.#isDrawDue) setTimeout(() => this.signal.aborted || this.#draw(), REDRAW_MS);
    this.#isDrawDue = true;
  }

  /** @param {import("./address.js").Place} changes */
  #choose(changes) {
    amend(changes);
    this.#start = this.#firstShown = undefined;
    this.#draw();
  }

  /** An attempt is there even if it has printed nothing, and the first release's are only in the log. */
  #attemptNumbers() {
    const announced = new Set(this.#commands.get(this.name)?.map(({ inLog }) => inLog));
    const logged = [...this.#parts.values()].flatMap((attempts) => [...attempts.keys()]);
    const started = this.#step?.attempts.map(({ inRun }) => inRun) ?? [];
    return [...new Set([...logged.filter((number) => !announced.has(number)), ...started])].sort((a, b) => a - b);
  }

  /** By default, the one whose outcome is in the title. */
  #attempt() {
    return Number(here().attempt) || (this.#step?.attempts.at(-1)?.inRun ?? Math.max(1, ...this.#attemptNumbers()));
  }

  #chosen() {
    const number = this.#attempt();
    return this.#step?.attempts.find(({ inRun }) => inRun === number);
  }

  /** The log's number for the chosen attempt, or 0 if it has none. */
  #inLog() {
    const chosen = this.#chosen();
    return chosen ? (chosen.inLog ?? 0) : this.#attempt();
  }

  /** One for each of a command's `steps` that began in the chosen attempt. */
  #sections() {
    const [begun, inLog] = [this.#chosen()?.steps.map((step) => `${this.name}/${step}`) ?? [], this.#inLog()];
    const failed = this.#chosen()?.failedStep;
    return [...new Set([...begun, ...this.#parts.keys()])].flatMap((name) => {
      const transcript = this.#parts.get(name)?.get(inLog) ?? (begun.includes(name) && new Transcript());
      return transcript
        ? [{ name, transcript, isLast: name === (failed ? `${this.name}/${failed}` : begun.at(-1)) }]
        : [];
    });
  }

  /** @param {string} [find] Only those that hold this, which is in lower case. */
  #lines(find) {
    /** @type {Line[]} */
    const lines = [];
    let number = 0;
    for (const { name, transcript, isLast } of this.#sections()) {
      if (name !== this.name) {
        const ending = isLast ? [verdictOf(this.#chosen(), this.#isLive), this.#chosen()?.reason] : [];
        const text = [`${name}, attempt ${this.#attempt()}`, ...ending].filter(Boolean).join(": ");
        number += 1;
        if (!find || text.toLowerCase().includes(find)) lines.push({ number, text, heading: true });
      }
      number += transcript.dropped;
      transcript.lines.forEach((text, at) => {
        number += 1;
        if (!find || transcript.matches(at, find)) lines.push({ number, text, time: transcript.times[at] });
      });
    }
    return lines;
  }

  #draw() {
    this.#isDrawDue = false;
    const [attempt, find, marked] = [this.#attempt(), here().find?.toLowerCase(), Number(here().line)];
    const attemptButton = (/** @type {number} */ other) =>
      button(`Attempt ${other}`, () => this.#choose({ attempt: other, line: null }), {
        "aria-pressed": `${other === attempt}`,
      });
    show(this.#attempts, ...this.#attemptNumbers().map(attemptButton));
    const lines = this.#lines(find);
    const [last, wanted] = [lines.length - LINES_SHOWN_MAX, lines.findIndex(({ number }) => number === marked)];
    const text = this.#text;
    const wasAtEnd = text.scrollHeight - text.scrollTop - text.clientHeight < 8;
    const held = wasAtEnd || this.#mustReveal ? -1 : lines.findIndex(({ number }) => number === this.#firstShown);
    const turnedTo = this.#start ?? (wanted < 0 ? last : wanted - LINES_SHOWN_MAX / 2);
    const start = Math.max(0, Math.min(last, held < 0 ? turnedTo : held));
    const shown = lines.slice(start, start + LINES_SHOWN_MAX);
    this.#firstShown = shown[0]?.number;
    this.#drawExtent(start, lines.length, find ? "matching line" : "line");

    const place = { run: here().run, step: this.name, attempt };
    const nothing = this.#whyEmpty(Boolean(find));
    let paint = createPainter();
    const rows = shown.map((line, at) => {
      // A line that isn't shown may have ended a colour.
      if (line.heading || line.number !== shown[at - 1]?.number + 1) paint = createPainter();
      return drawLine(line, paint(line.text), place, line.number === marked);
    });
    show(text, ...(rows.length ? rows : [html("p", { class: "empty" }, nothing)]));
    if (this.#mustReveal && wanted >= 0) {
      text.querySelector(".marked")?.scrollIntoView({ block: "center" });
      this.#mustReveal = false;
    } else if (wasAtEnd && wanted < 0) text.scrollTop = text.scrollHeight;
  }

  /** @param {boolean} isSearched */
  #whyEmpty(isSearched) {
    const [attempts, soFar] = [this.#attemptNumbers(), this.#isComplete ? "" : " so far"];
    if (attempts.length === 0) return `No command of this name has started${soFar}.`;
    if (!attempts.includes(this.#attempt())) return `There is no such attempt${soFar}.`;
    const reason = this.#chosen()?.reason;
    if (isSearched) return `No line matches. ${UNLOGGED}`;
    return reason ? `It failed: ${reason}` : `Nothing was logged${soFar}. ${UNLOGGED}`;
  }

  /** @param {number} start @param {number} count @param {string} noun */
  #drawExtent(start, count, noun) {
    const end = Math.min(count, start + LINES_SHOWN_MAX);
    const dropped = this.#sections().reduce((sum, { transcript }) => sum + transcript.dropped, 0);
    const turn = (/** @type {string} */ label, /** @type {number} */ to) => {
      const go = () => {
        [this.#start, this.#firstShown] = [to, undefined];
        this.#draw();
        this.#text.scrollTop = label === "First" || label === "Later" ? 0 : this.#text.scrollHeight;
      };
      return button(label, go, { "data-to": to });
    };
    show(
      this.#extent,
      html("span", {}, (end - start < count ? `Showing ${start + 1} to ${end} of ` : "") + counted(count, noun)),
      dropped ? `${dropped} earlier lines are only in the download.` : "",
      [...new Set(this.#sections().flatMap(({ transcript }) => [...transcript.cuts]))].join(" "),
      ...(start > 0 ? [turn("First", 0), turn("Earlier", start - LINES_SHOWN_MAX)] : []),
      ...(end < count ? [turn("Later", end), turn("Last", Infinity)] : []),
    );
  }

  /** Reads it again, since the view may have dropped its start. */
  async #download() {
    /** @type {Map<string, BlobPart[]>} */
    const texts = new Map(this.#sections().map(({ name }) => [`${this.#inLog()} ${name}`, []]));
    await readLines(`${this.path}?${queryOf({ name: this.name })}`, this.signal, (/** @type {LogLine} */ line) =>
      texts.get(`${line.attempt} ${line.name}`)?.push(line.hex ? bytesOf(line.hex) : line.text),
    );
    save(new Blob([...texts.values()].flat()), `${this.name}.log`);
  }
}

/** @param {string} hex */
function bytesOf(hex) {
  return Uint8Array.from(hex.match(/../g) ?? [], (pair) => parseInt(pair, 16));
}

/**
 * @param {Line} line @param {(Node | string)[]} pieces
 * @param {import("./address.js").Place} place @param {boolean} isMarked
 */
function drawLine({ number, time, heading }, pieces, place, isMarked) {
  const link = { href: linkTo({ ...place, line: number }), "data-line": number, "aria-label": `Line ${number}` };
  const look = `${heading ? "heading" : ""} ${isMarked ? "marked" : ""}`;
  return html(
    "div",
    { class: look, "data-key": number },
    html("a", { ...link, tabindex: -1 }),
    html("time", { "data-clock": time ? CLOCK.format(time * 1000) : "" }),
    html("span", {}, ...pieces),
  );
}
