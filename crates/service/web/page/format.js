// Numbers, times and names as people read them.

/** @import { Run } from "./api.js" */

/** The colour of each status, in the order of a run's life. @type {Record<string, string>} */
export const STATUS_TONES = {
  queued: "wait",
  running: "busy",
  waiting: "wait",
  succeeded: "good",
  failed: "bad",
  invalid: "bad",
  no_engine: "bad",
  diverged: "bad",
  over_limit: "bad",
  cancelled: "",
};

/** @param {Run} run @returns {[text: string, tone: string]} */
export function statusOf({ status, cancelling }) {
  return cancelling ? ["cancelling", "wait"] : [status, STATUS_TONES[status] ?? "bad"];
}

/** Why it waits, or how it has ended. @param {Run} run */
export function messageOf({ status, waits_for, message }) {
  return waits_for ? `It waits for ${waits_for}.` : status === "succeeded" ? "" : (message ?? "");
}

/** @param {number} bytes */
export function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), units.length - 1);
  const amount = bytes / 1000 ** power;
  return `${amount.toFixed(power > 0 && amount < 100 ? 1 : 0)} ${units[power]}`;
}

/** @param {number} seconds */
export function duration(seconds) {
  if (seconds < 1) return `${Math.max(0, Math.round(seconds * 1000))} ms`;
  if (seconds < 60) return `${Number(seconds.toFixed(1))} s`;
  const [minutes, hours] = [Math.floor(seconds / 60), Math.floor(seconds / 3600)];
  return hours > 0 ? `${hours} h ${minutes % 60} min` : `${minutes} min ${Math.floor(seconds % 60)} s`;
}

/** @param {number} time Unix seconds. */
export function moment(time) {
  return new Date(time * 1000).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}

export function now() {
  return Date.now() / 1000;
}

/**
 * A run that was resumed, or has waited for an approval, began long before its last start.
 * @param {Pick<Run, "status" | "submitted_at" | "queued_at" | "started_at" | "ended_at">} run
 */
export function timeTaken({ status, submitted_at, queued_at, started_at, ended_at }) {
  const end = status === "running" ? now() : ended_at;
  if (started_at === null || end === null) return "";
  return queued_at > submitted_at ? `${duration(end - submitted_at)} with waits` : duration(end - started_at);
}

/** @param {number} count @param {string} noun */
export function counted(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/** The name that all items of an `each` share. @param {string} name */
export function withoutItems(name) {
  return name.replaceAll(/\[[^\]]*\]/g, "");
}

export const byName = new Intl.Collator("en", { numeric: true }).compare;
