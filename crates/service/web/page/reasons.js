// The last line that each failed command printed, which mostly says why.

/** @import { LogLine } from "./api.js" @import { Step } from "./steps.js" */
import { queryOf } from "./address.js";
import { readLines } from "./api.js";
import { createPainter } from "./colours.js";
import { html } from "./dom.js";
import { Transcript } from "./transcript.js";

const TAIL_BYTES = 200;
/** Each takes a request. */
const STEPS_MAX = 20;

/**
 * Gives the failed attempts their `lastLine`.
 * @param {Step[]} steps @param {string} path @param {AbortSignal} signal
 * @param {boolean} isFinal A log in a bucket can lag behind the events, so each is read once more.
 */
export async function readLastLines(steps, path, signal, isFinal) {
  for (const { name, attempts } of steps.filter(({ outcome }) => outcome === "failed").slice(0, STEPS_MAX)) {
    const attempt = attempts.at(-1);
    if (!attempt?.inLog || (attempt.lastLine !== undefined && !isFinal)) continue;
    const [step, transcript] = [attempt.failedStep ?? attempt.steps.at(-1), new Transcript()];
    const query = queryOf({ name: step ? `${name}/${step}` : name, attempt: attempt.inLog, tail: TAIL_BYTES });
    await readLines(`${path}/logs?${query}`, signal, (/** @type {LogLine} */ { text }) => transcript.add(text));
    const plain = (/** @type {string} */ line) => html("span", {}, ...createPainter()(line)).textContent.trim();
    attempt.lastLine = plain(transcript.lines.findLast(plain) ?? "").slice(-TAIL_BYTES);
  }
}
