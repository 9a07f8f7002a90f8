// Submits a run's program again, with other parameters.

/** @import { Program, Run } from "./api.js" */
import { linkTo } from "./address.js";
import { call, insist } from "./api.js";
import { action, button, html } from "./dom.js";

/** @param {string} path @param {AbortSignal} signal */
export async function offerNewRun(path, signal) {
  /** @type {Program} */
  const { parameters, defaults, secrets } = await call(`${path}/program`, signal);
  if (document.querySelector("dialog[open]")) return;
  const press = () => startButton.click();
  const given = (parameters ?? []).map((parameter) => field(parameter, true, press));
  const fields = [...given, ...(defaults ?? []).map((parameter) => field(parameter, false, press))];
  const hidden = secrets.map((name) => ({ name, input: html("input", { type: "password", autocomplete: "off" }) }));
  const reuse = html("input", { type: "checkbox" });
  const trouble = html("p", { class: "trouble", role: "alert" });
  // So that a second click makes no second run.
  const headers = { "idempotency-key": crypto.randomUUID() };

  async function start() {
    const body = {
      parameters: Object.fromEntries(fields.flatMap(({ entries }) => entries())),
      secrets: Object.fromEntries(hidden.flatMap(({ name, input }) => (input.value ? [[name, input.value]] : []))),
      reuse: reuse.checked,
    };
    /** @type {Run} */
    const run = await insist(`${path}/rerun`, signal, body, headers);
    location.hash = linkTo({ run: run.id });
  }

  const startButton = action("Start", start, trouble);
  /** @type {HTMLDialogElement} */
  const dialog = html(
    "dialog",
    { class: "rerun", "aria-label": "New run" },
    html("h2", {}, "Run this program again"),
    ...fields.map(({ element }) => element),
    ...hidden.map(({ name, input }) => html("label", {}, html("code", {}, name), input)),
    hidden.length
      ? html("p", { class: "faint" }, "A secret may stay empty if you sent it, and the run hasn't succeeded.")
      : "",
    html("label", { class: "bar" }, reuse, "Reuse the commands that this run has finished"),
    trouble,
    html(
      "div",
      { class: "bar" },
      startButton,
      button("Close", () => dialog.close()),
    ),
  );
  dialog.addEventListener("close", () => dialog.remove());
  document.querySelector("main")?.append(dialog);
  dialog.showModal();
}

/**
 * The text counts as it stands. A default may follow the other parameters, so a field that is left to it is empty.
 * @param {string} parameter `NAME=VALUE` @param {boolean} isGiven @param {() => void} start
 */
function field(parameter, isGiven, start) {
  const [name] = parameter.split("=", 1);
  const value = parameter.slice(name.length + 1);
  const input = html("textarea", { rows: 1, "aria-label": name }, value);
  // The field has changed any line ends.
  const untouched = input.value;
  let typed = untouched;
  const byDefault = html("input", { type: "checkbox", "aria-label": `Default ${name}` });
  const draw = () => {
    [input.value, input.placeholder] = byDefault.checked ? ["", "The program's default"] : [typed, ""];
  };
  byDefault.checked = !isGiven;
  draw();
  byDefault.addEventListener("change", draw);
  input.addEventListener("input", () => ([typed, byDefault.checked, input.placeholder] = [input.value, false, ""]));
  input.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    start();
  });
  const entries = () => (byDefault.checked ? [] : [[name, typed === untouched ? value : typed]]);
  const choice = html("label", { class: "bar end" }, byDefault, "default");
  const heading = html("div", { class: "bar" }, html("code", {}, name), choice);
  return { element: html("div", { class: "parameter" }, heading, input), entries };
}
