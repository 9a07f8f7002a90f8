// What one attempt printed, as numbered lines.

/** Sequences for a terminal other than colours: titles, links, character sets and cursor movements. */
// eslint-disable-next-line no-control-regex
const CONTROLS = /\x1b(?:\][^\x07\x1b]*(?:\x07|\x1b\\)|\[[0-?]*[ -/]*[@-ln-~]|[ -/]+[0-~]|(?!\[[0-?]*m))/g;
// eslint-disable-next-line no-control-regex
const COLOURS = /\x1b\[[0-?]*m/g;
/** One of a sequence's settings. A colour from the table, or of three parts, takes several numbers. */
const SETTING = /(?<=^|;)(?:[345]8;5;\d*|[345]8;2(?:;\d*){3}|[^;]*)/g;
/** What the log has in place of text that it left out, and what its heading then says. @type {[RegExp, string][]} */
const CUTS = [
  [/^\[offshoot: .*--log-limit/m, "More was printed than --log-limit keeps."],
  [/^(\[offshoot: the middle|The end) of its stdout/m, "Part of its stdout is left out, since it has no `log: true`."],
  [/^\[offshoot: lines are missing/m, "Some lines were lost with an earlier root."],
];

export class Transcript {
  /** The last is still open. */
  #lines = [""];
  /** The finished lines that have been searched, as a search sees them. @type {string[]} */
  #searched = [];
  /** When each line began. @type {(number | undefined)[]} */
  times = [];
  /** How many lines are no longer held. */
  dropped = 0;
  letters = 0;
  /** @type {Set<string>} */
  cuts = new Set();

  /** @param {string} text @param {number} [time] */
  add(text, time) {
    const [first, ...rest] = text.split("\n");
    if (!this.#lines.at(-1)) this.times[this.#lines.length - 1] = time;
    this.#lines[this.#lines.length - 1] += first;
    for (const line of rest) this.times[this.#lines.push(line) - 1] = time;
    this.letters += text.length;
    for (const [note, words] of CUTS) if (note.test(text)) this.cuts.add(words);
  }

  /** Forgets the older half of its lines. */
  halve() {
    const gone = this.#lines.splice(0, Math.floor(this.#lines.length / 2));
    this.times.splice(0, gone.length);
    this.#searched.splice(0, gone.length);
    this.dropped += gone.length;
    this.letters -= gone.reduce((sum, line) => sum + line.length + 1, 0);
  }

  /** @param {number} at A line. @param {string} wanted In lower case. */
  matches(at, wanted) {
    const text = this.#searched[at] ?? plain(this.#lines[at]).toLowerCase();
    if (at < this.#lines.length - 1) this.#searched[at] = text;
    return text.includes(wanted);
  }

  get lines() {
    return this.#lines.at(-1) ? this.#lines : this.#lines.slice(0, -1);
  }
}

/**
 * A sequence for each setting, as the parser needs: it skips an empty one, which is a reset, takes resets out of order,
 * and doesn't know colons.
 * @param {string} sequence
 */
function spelledOut(sequence) {
  const spell = (/** @type {string} */ setting) => {
    const [code, form, ...rest] = setting.split(/[:;]/).map(Number);
    if (code === 38 || code === 48) return [code, form, ...rest.slice(-3)].join(";");
    return code === 4 && form === 0 ? 24 : code;
  };
  const settings = /^[\d:;]*$/.exec(sequence.slice(2, -1))?.[0].match(SETTING) ?? [];
  return settings.map((setting) => `\x1b[${spell(setting)}m`).join("");
}

/** Only text and colours, with each redrawing of a progress bar on a row of its own. @param {string} line */
export function coloured(line) {
  return line.replace(CONTROLS, "").replace(COLOURS, spelledOut).split("\r").filter(Boolean).join("\n");
}

/** @param {string} line */
export function plain(line) {
  return line.includes("\x1b") ? coloured(line).replace(COLOURS, "") : line;
}
