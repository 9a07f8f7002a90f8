// What commands printed, by command and attempt.

/** @import { LogLine, Run } from "./api.js" */
import { readLines } from "./api.js";
import { button, card, html, show } from "./dom.js";

/** Only the end of a longer attempt is kept. */
const TEXT_LETTERS_MAX = 200_000;
const READ_BYTES_MAX = 64 << 20;
const COMMANDS_SHOWN_MAX = 500;
/** Colours and cursor movements, which are meant for a terminal. */
const ESCAPES = new RegExp(`${String.fromCharCode(27)}\\[[0-?]*[ -/]*[@-~]`, "g");

export class LogPanel {
  #names = html("nav", { "aria-label": "Commands" });
  #text = html("pre", { tabindex: 0 });
  #attempts = html("div", { class: "bar" });
  #notice = html("span", { class: "faint" });
  #within = html("input", { type: "search", placeholder: "Only within a subgraph", "aria-label": "Subgraph" });
  element = card(
    "Logs",
    html("div", { class: "logs" }, this.#names, this.#text),
    this.#notice,
    this.#attempts,
    this.#within,
  );
  /** Text by name and attempt. @type {Map<string, Map<number, string>>} */
  #commands = new Map();
  /** @type {{ name?: string, attempt?: number }} */
  #chosen = {};
  #reading = new AbortController();
  /** What the present reading is of. Empty if it must start again. */
  #subject = "";
  #isDrawDue = false;

  /** @param {string} path @param {AbortSignal} signal */
  constructor(path, signal) {
    this.path = path;
    this.signal = signal;
    // A browser gives all its tabs only a few connections to one server.
    document.addEventListener("visibilitychange", () => this.#stop(), { signal });
  }

  /** Starts reading again if the last reading broke, or the run was resumed, or the filter changed. @param {Run} run */
  follow(run) {
    const query = new URLSearchParams({ follow: "true", name: this.#within.value.trim() });
    const subject = `${query} ${run.started_at} ${run.status === "running"}`;
    if (subject === this.#subject) return;
    this.#stop();
    const reading = (this.#reading = new AbortController());
    let bytesRead = 0;
    [this.#subject, this.#commands] = [subject, new Map()];
    show(this.#notice);
    readLines(
      `${this.path}/logs?${query}`,
      AbortSignal.any([this.signal, reading.signal]),
      (/** @type {LogLine} */ line, bytes) => {
        this.#add(line);
        if ((bytesRead += bytes) > READ_BYTES_MAX) {
          reading.abort();
          show(this.#notice, "Only the first 64 MiB are shown");
        }
      },
    ).then(
      () => this.#draw(),
      () => reading.signal.aborted || this.#stop(),
    );
  }

  /** Opens this command, unless the user has chosen one. @param {string | null | undefined} name */
  prefer(name) {
    if (name && !this.#chosen.name) this.#choose({ name });
  }

  #stop() {
    this.#reading.abort();
    this.#subject = "";
  }

  /** @param {LogLine} line */
  #add({ name, attempt, text }) {
    const attempts = this.#commands.get(name) ?? new Map();
    const whole = (attempts.get(attempt) ?? "") + text;
    const kept = whole.length > 2 * TEXT_LETTERS_MAX ? `…${whole.slice(-TEXT_LETTERS_MAX)}` : whole;
    this.#commands.set(name, attempts.set(attempt, kept));
    if (!this.#isDrawDue) requestAnimationFrame(() => this.#draw());
    this.#isDrawDue = true;
  }

  /** @param {{ name?: string, attempt?: number }} chosen */
  #choose(chosen) {
    this.#chosen = chosen;
    this.#draw();
    this.#text.scrollTop = this.#text.scrollHeight;
  }

  #draw() {
    this.#isDrawDue = false;
    const names = [...this.#commands.keys()].sort(new Intl.Collator("en", { numeric: true }).compare);
    const name = names.find((name) => name === this.#chosen.name) ?? names[0];
    const attempts = this.#commands.get(name) ?? new Map();
    const attempt = attempts.has(this.#chosen.attempt) ? this.#chosen.attempt : Math.max(...attempts.keys());
    const nameButton = (/** @type {string} */ other) =>
      button(other, () => this.#choose({ name: other }), { "aria-pressed": `${other === name}` });
    const attemptButton = (/** @type {number} */ other) =>
      button(`Attempt ${other}`, () => this.#choose({ name, attempt: other }), {
        "aria-pressed": `${other === attempt}`,
        title: name,
      });
    const more = names.length > COMMANDS_SHOWN_MAX ? [`And ${names.length - COMMANDS_SHOWN_MAX} more`] : [];
    show(this.#names, ...names.slice(0, COMMANDS_SHOWN_MAX).map(nameButton), ...more);
    show(this.#attempts, ...[...attempts.keys()].sort((a, b) => a - b).map(attemptButton));
    const text = this.#text;
    const wasAtEnd = text.scrollHeight - text.scrollTop - text.clientHeight < 8;
    show(text, attempts.get(attempt)?.replace(ESCAPES, "") || "Nothing was printed.");
    if (wasAtEnd) text.scrollTop = text.scrollHeight;
  }
}
