// The last line that each failed command printed, which mostly says why.

/** @import { LogLine } from "./api.js" @import { Step } from "./steps.js" */
import { queryOf } from "./address.js";
import { readLines } from "./api.js";
import { createPainter } from "./colours.js";
import { html } from "./dom.js";
import { Transcript } from "./transcript.js";

/** There is room for Offshoot's notes too. */
const TAIL_BYTES = 4000;
const LINE_LETTERS_MAX = 200;
const LINES_MAX = 4;
/** Offshoot's own notes look like this. A command's lines may too, so they are shown after the one before, not dropped. */
const NOTE = /^\[.*\]$/;
/** Each takes a request. */
const STEPS_MAX = 20;

/**
 * Gives the failed attempts their `lastLines`.
 * @param {Step[]} steps @param {string} path @param {AbortSignal} signal
 * @param {boolean} isFinal A log in a bucket can lag behind the events, so each is read once more.
 */
export async function readLastLines(steps, path, signal, isFinal) {
  for (const { name, attempts } of steps
    .filter(({ outcome }) => ["failed", "tolerated"].includes(outcome))
    .slice(0, STEPS_MAX)) {
    const attempt = attempts.at(-1);
    if (!attempt?.inLog || (attempt.lastLines !== undefined && !isFinal)) continue;
    const [step, transcript] = [attempt.failedStep ?? attempt.steps.at(-1), new Transcript()];
    const query = queryOf({ name: step ? `${name}/${step}` : name, attempt: attempt.inLog, tail: TAIL_BYTES });
    await readLines(`${path}/logs?${query}`, signal, (/** @type {LogLine} */ { text }) => transcript.add(text));
    const plain = (/** @type {string} */ line) => html("span", {}, ...createPainter()(line)).textContent.trim();
    const lines = transcript.lines.map(plain).filter(Boolean);
    const own = lines.findLastIndex((line) => !NOTE.test(line));
    const shown = own < 0 ? lines.slice(-LINES_MAX) : lines.slice(own, own + LINES_MAX);
    attempt.lastLines = shown.map((line) => line.slice(-LINE_LETTERS_MAX));
  }
}
