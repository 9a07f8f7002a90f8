// Asks before a resume repeats a `once` command.

/** @import { Step } from "./steps.js" */
import { button, html } from "./dom.js";

/**
 * The `once` commands that began and didn't succeed, and any others that the run's last root asked about.
 * @param {Step[]} steps @param {string | null} message
 */
export function spentCommands(steps, message) {
  const isSpent = (/** @type {Step} */ { attempts, outcome }) => attempts.at(-1)?.once && outcome !== "succeeded";
  const named = [...(message ?? "").matchAll(/--again '(.*?)'(?= --again '|`)/g)].map(([, name]) => name);
  return [...new Set([...steps.filter(isSpent).map(({ name }) => name), ...named])];
}

/** @param {string[]} names @returns {Promise<string[] | undefined>} Those to run again, unless the user backs out. */
export function askToRunAgain(names) {
  const choice = (/** @type {string} */ label, answer = "", attributes = {}) =>
    button(label, () => dialog.close(answer), attributes);
  /** @type {HTMLDialogElement} */
  const dialog = html(
    "dialog",
    { "aria-label": "Run again?" },
    html("h2", {}, "Run again?"),
    html("p", {}, "These commands may run only once, and have started before. Check what they did."),
    html("ul", { class: "scroll" }, ...names.map((name) => html("li", {}, html("code", {}, name)))),
    html(
      "div",
      { class: "bar" },
      choice("Don't resume", "", { autofocus: "" }),
      choice("Resume, and fail if one is needed", "without"),
      choice("Resume, and run them again", "again"),
    ),
  );
  document.querySelector("main")?.append(dialog);
  dialog.showModal();
  return new Promise((resolve) =>
    dialog.addEventListener("close", () => {
      dialog.remove();
      resolve({ again: names, without: [] }[dialog.returnValue]);
    }),
  );
}
