// The service's API. The token stays in this site's storage in the browser and goes in a header, so no other site can use it.
// Behind a sign-in proxy there is none, and the service checks each request's origin.

/**
 * @typedef {{ has_queue: boolean, may_write: boolean, name: string }} About
 * @typedef {{
 *   id: string, name: string, owner: string, status: string, message: string | null, cancelling: boolean, deaths: number,
 *   submitted_at: number, queued_at: number, started_at: number | null, finished_at: number | null, state: string,
 *   priority: number, group: string | null, superseded_by: string | null, waits_for: string | null,
 *   rerun_of: string | null, cancelled_by: string | null, labels: Record<string, string>,
 *   team: string, trigger: { pipeline: string } | null, ended_at: number | null,
 * }} Run
 * @typedef {{ runs: Run[], next: number | null }} RunPage
 * @typedef {{ name: string, bytes_in: number, bytes_out: number, waits_for: string | null, reason?: string,
 *   runs_on?: number }} Part
 * @typedef {{ path: string, acknowledged_bytes: number, complete: boolean, partly_shown?: boolean,
 *   printed?: boolean }} Output
 * @typedef {{ engines: { engine: number, parts: Part[] }[], outputs: Output[], subgraph?: string | null,
 *   engine_seconds: number, bytes_redone: number, critical_path?: CriticalPath }} Status
 * @typedef {{ path: string, kind: string, bytes: number }} ListedFile
 * @typedef {{ files: ListedFile[], elsewhere: number, only_in_archive: number }} FileList
 * @typedef {{ id: number, parent: number | null, kind: string, label: string, name: string }} GraphPart
 * @typedef {{ from: number, to: number, kind: string, label: string }} GraphEdge
 * @typedef {{ parts: GraphPart[], edges: GraphEdge[] }} Graph
 * @typedef {{ program: string, files: Record<string, string>, parameters: string[] | null,
 *   defaults?: string[] | null, secrets: string[] }} Program
 * @typedef {{ name: string, by: string[], deadline: number,
 *   answer: { verdict: string, by: string, comment: string, at: number } | null }} Approval
 * @typedef {{ passed: number, failed: number, skipped: number, failures: FailedTest[], retried?: FailedTest[] }} Tests
 * @typedef {{ name: string, message: string }} FailedTest
 * @typedef {{ name: string, attempt: number, time?: number, text: string, hex?: string }} LogLine
 * @typedef {{ name: string, items: number[], what: "value" | "files" | "stream" | "place" | "approval" }} Dependency
 * @typedef {"command" | "input" | "slot" | "engine" | "approval" | "starting" | "retry" | "resume" | "finishing"} Spent
 * @typedef {{ seconds: number, floor_seconds: number, totals: Record<string, number>, stretches_left_out: number,
 *   stretches: { what: Spent, name: string, attempt: number | null, engine: number | null, start: number,
 *     seconds: number }[] }} CriticalPath
 * @typedef {{ items?: number[], waits_for?: Dependency[] | null }} Origin Earlier releases recorded neither.
 * @typedef {{ time: number } & (
 *   | { event: "root_started", engine: number }
 *   | { event: "engine_requested", subgraph: string, parent: number, attempt: number }
 *   | { event: "engine_started", subgraph: string, parent: number, attempt: number, engine: number,
 *       host?: string, host_name?: string } & Origin
 *   | { event: "engine_lost", engine: number, reason: string }
 *   | { event: "engine_finished", engine: number }
 *   | { event: "command_started", name: string, attempt: number, log_attempt?: number, engine: number,
 *       once?: boolean, thawed?: boolean } & Origin
 *   | { event: "step_started", name: string, attempt: number, engine: number, step: string }
 *   | { event: "command_finished", name: string, attempt: number, engine: number, outcome: string,
 *       exit_code: number | null, seconds: number, reason?: string, cpu_seconds?: number, peak_memory_bytes?: number,
 *       failed_step?: string, tests?: Tests }
 *   | { event: "output_progress" | "output_acknowledged", path: string, bytes: number }
 *   | { event: "run_finished", status: string, subgraph?: string, again?: string[], parked_for?: string }
 * )} RunEvent
 */

const TOKEN_KEY = "offshoot-token";
const REFRESH_MS = 1000;
const NEWLINE = 10;
const TRIES_MAX = 3;
/** With these, a proxy says that it has had no answer itself. */
const GATEWAY_STATUSES = [502, 504];

export class Refusal extends Error {
  /** @param {number} status @param {string} message */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** An order's answer was lost, so it may have been carried out. */
export class Unanswered extends Error {}

/** @param {string} token */
export function keepToken(token) {
  localStorage.setItem(TOKEN_KEY, token);
}

export function forgetToken() {
  localStorage.removeItem(TOKEN_KEY);
}

export function hasToken() {
  return Boolean(localStorage.getItem(TOKEN_KEY));
}

/** @param {string} path @param {AbortSignal} signal @param {object} [body] */
export async function request(path, signal, method = "GET", body, moreHeaders = {}) {
  const headers = {
    ...moreHeaders,
    ...(hasToken() ? { authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}` } : {}),
    "content-type": "application/json",
  };
  // With the page's own policy, a browser may hide the origin.
  /** @type {RequestInit} */
  const options = { method, headers, signal, body: JSON.stringify(body), referrerPolicy: "same-origin" };
  const response = await fetch(`v1/${path}`, options).catch((error) => {
    throw method === "POST" ? new Unanswered() : error;
  });
  if (response.ok) return response;
  if (method === "POST" && GATEWAY_STATUSES.includes(response.status)) throw new Unanswered();
  // A proxy's answer may not be JSON.
  const problem = await response.json().catch(() => ({}));
  throw new Refusal(response.status, problem.error ?? `the answer had status ${response.status}`);
}

/** @template T @param {string} path @param {AbortSignal} signal @param {object} [body] @returns {Promise<T>} */
export async function call(path, signal, method = "GET", body, moreHeaders = {}) {
  return (await request(path, signal, method, body, moreHeaders)).json().catch((error) => {
    throw method === "POST" ? new Unanswered() : error;
  });
}

/**
 * Gives an order that may be repeated, and does repeat it if its answer is lost.
 * @template T @param {string} path @param {AbortSignal} signal @param {object} [body] @returns {Promise<T>}
 */
export async function insist(path, signal, body, moreHeaders = {}) {
  for (let tries = 1; ; tries += 1) {
    try {
      return await call(path, signal, "POST", body, moreHeaders);
    } catch (error) {
      if (!(error instanceof Unanswered) || tries === TRIES_MAX || signal.aborted) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}

/** @param {string} what @param {unknown} error */
export function describeFailure(what, error) {
  return error instanceof Unanswered
    ? `${what} got no reply, so it may have been carried out.`
    : `${what} failed: ${/** @type {Error} */ (error).message}.`;
}

/**
 * Gives each JSON line as it arrives, with its length in bytes.
 * @template T @param {string} path @param {AbortSignal} signal @param {(line: T, bytes: number) => void} visit
 */
export async function readLines(path, signal, visit) {
  const response = await request(path, signal);
  const reader = response.body?.getReader();
  const decoder = new TextDecoder();
  // The first line also stands for those before it that the run has dropped.
  const wanted = Number(new URLSearchParams(path.split("?")[1]).get("offset"));
  let [text, bytes] = ["", Math.max(0, Number(response.headers.get("offshoot-first-offset")) - wanted)];
  for (let chunk; (chunk = (await reader?.read())?.value);) {
    while (chunk.length > 0 && !signal.aborted) {
      const piece = chunk.subarray(0, chunk.indexOf(NEWLINE) + 1 || chunk.length);
      text += decoder.decode(piece, { stream: true });
      bytes += piece.length;
      chunk = chunk.subarray(piece.length);
      if (piece.at(-1) === NEWLINE) {
        visit(JSON.parse(text), bytes);
        [text, bytes] = ["", 0];
      }
    }
  }
}

/** Shows a failure at the top of the page, or clears the last. @param {unknown} [error] */
export function report(error) {
  const text = error instanceof Refusal ? error.message : `The service can't be reached (${error}). Trying again.`;
  document.getElementById("notice")?.replaceChildren(error ? text : "");
}

/**
 * Refreshes a view while it is open and the tab is in sight. Only a refused token ends this with an error.
 * @param {AbortSignal} signal @param {() => Promise<void>} refresh
 */
export async function keepRefreshing(signal, refresh) {
  while (!signal.aborted) {
    try {
      if (!document.hidden) await refresh();
      report();
    } catch (error) {
      if (error instanceof Refusal && error.status === 401) throw error;
      if (!signal.aborted) report(error);
    }
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
  }
}
