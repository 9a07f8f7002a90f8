// One command's log, at full size.

/**
 * @import { LogLine, Run } from "./api.js"
 * @import { Attempt } from "./history.js"
 * @typedef {{ number: number, text: string, time?: number, heading?: boolean }} Line
 */
import { amend, here, linkTo, queryOf } from "./address.js";
import { readLines } from "./api.js";
import { action, button, html, save, searchBox, show } from "./dom.js";
import { counted, moment } from "./format.js";
import { earlierOutcomes, outcomeBadge, timeOf } from "./steps.js";
import { Transcript, coloured, plain } from "./transcript.js";
import { createAnsiSequenceParser, createColorPalette } from "./vendor/ansi.js";

const LETTERS_HELD_MAX = 64 << 20;
const LINES_SHOWN_MAX = 10_000;
const REDRAW_MS = 200;
const CLOCK = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });
const palette = createColorPalette();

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
  #reading = new AbortController();
  /** What the present reading is of. Empty if it must start again. */
  #subject = "";
  #isComplete = false;
  #isDrawDue = false;
  /** Where the user has turned to, among the lines that match. @type {number | undefined} */
  #start;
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
    const [attempts, isLive] = [commands.get(this.name) ?? [], run.status === "running"];
    const last = attempts.at(-1);
    const notes = [
      last && `started ${moment(last.started)}`,
      timeOf(attempts, isLive),
      attempts.length > 1 && `earlier attempts: ${earlierOutcomes(attempts)}`,
    ];
    const note = html("span", { class: "faint" }, notes.filter(Boolean).join(" · "));
    const which = attempts.length > 1 ? "Latest attempt:" : "";
    show(this.#title, html("h2", {}, this.name), which, outcomeBadge(attempts, isLive), note);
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
    this.#start = undefined;
    this.#draw();
  }

  /** An attempt is there even if it has printed nothing. */
  #attemptNumbers() {
    const logged = [...this.#parts.values()].flatMap((attempts) => [...attempts.keys()]);
    const started = this.#commands.get(this.name)?.map(({ inLog }) => inLog) ?? [];
    return [...new Set([...logged, ...started])].sort((a, b) => a - b);
  }

  /** By default, the one whose outcome is in the title. */
  #attempt() {
    const latest = this.#commands.get(this.name)?.at(-1)?.inLog;
    return Number(here().attempt) || (latest ?? Math.max(1, ...this.#attemptNumbers()));
  }

  /** One for each of a command's `steps` that printed in the chosen attempt. */
  #sections() {
    const attempt = this.#attempt();
    return [...this.#parts].flatMap(([name, attempts]) => {
      const transcript = attempts.get(attempt);
      return transcript ? [{ name, attempt, transcript }] : [];
    });
  }

  #lines() {
    /** @type {Line[]} */
    const lines = [];
    let number = 0;
    for (const { name, attempt, transcript } of this.#sections()) {
      if (name !== this.name) lines.push({ number: ++number, text: `${name}, attempt ${attempt}`, heading: true });
      number += transcript.dropped;
      transcript.lines.forEach((text, at) => lines.push({ number: ++number, text, time: transcript.times[at] }));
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
    const lines = this.#lines().filter(({ text }) => !find || plain(text).toLowerCase().includes(find));
    const [last, wanted] = [lines.length - LINES_SHOWN_MAX, lines.findIndex(({ number }) => number === marked)];
    const start = Math.max(0, Math.min(last, this.#start ?? (wanted < 0 ? last : wanted - LINES_SHOWN_MAX / 2)));
    const shown = lines.slice(start, start + LINES_SHOWN_MAX);
    this.#drawExtent(start, lines.length, find ? "matching line" : "line");

    const [text, parser] = [this.#text, createAnsiSequenceParser()];
    const wasAtEnd = text.scrollHeight - text.scrollTop - text.clientHeight < 8;
    const place = { run: here().run, step: this.name, attempt };
    const nothing = this.#whyEmpty(Boolean(find));
    const rows = shown.map((line) => drawLine(line, parser, place, line.number === marked));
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
    return isSearched ? "No line matches." : `Nothing was printed${soFar}.`;
  }

  /** @param {number} start @param {number} count @param {string} noun */
  #drawExtent(start, count, noun) {
    const end = Math.min(count, start + LINES_SHOWN_MAX);
    const dropped = this.#sections().reduce((sum, { transcript }) => sum + transcript.dropped, 0);
    const turn = (/** @type {string} */ label, /** @type {number} */ to) => {
      const go = () => {
        this.#start = to;
        this.#draw();
        this.#text.scrollTop = label === "First" || label === "Later" ? 0 : this.#text.scrollHeight;
      };
      return button(label, go, { "data-to": to });
    };
    show(
      this.#extent,
      html("span", {}, (end - start < count ? `Showing ${start + 1} to ${end} of ` : "") + counted(count, noun)),
      dropped ? `${dropped} earlier lines are only in the download.` : "",
      this.#sections().some(({ transcript }) => transcript.isCut) ? "More was printed than --log-limit keeps." : "",
      ...(start > 0 ? [turn("First", 0), turn("Earlier", start - LINES_SHOWN_MAX)] : []),
      ...(end < count ? [turn("Later", end), turn("Last", Infinity)] : []),
    );
  }

  /** Reads it again, since the view may have dropped its start. */
  async #download() {
    /** @type {Map<string, BlobPart[]>} */
    const texts = new Map(this.#sections().map(({ name, attempt }) => [`${attempt} ${name}`, []]));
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
 * @param {Line} line @param {ReturnType<typeof createAnsiSequenceParser>} parser
 * @param {import("./address.js").Place} place @param {boolean} isMarked
 */
function drawLine({ number, text, time, heading }, parser, place, isMarked) {
  const pieces = parser.parse(coloured(text)).map(({ value, foreground, decorations }) => {
    if (!foreground && decorations.size === 0) return value;
    const piece = html("span", { class: [...decorations].map((name) => `ansi-${name}`).join(" ") }, value);
    // Lightened, since a terminal's blue and black can't be read on the log's background.
    if (foreground) piece.style.color = `color-mix(in srgb, ${palette.value(foreground)} 60%, white)`;
    return piece;
  });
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
