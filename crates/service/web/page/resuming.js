// Asks before a resume repeats a `once` command.

/** @import { Step } from "./steps.js" */
import { ask, html } from "./dom.js";

/**
 * The `once` commands that began and didn't succeed, and any others that the run's last root asked about.
 * @param {Step[]} steps @param {string[]} named
 */
export function spentCommands(steps, named) {
  const isSpent = (/** @type {Step} */ { attempts }) =>
    attempts.at(-1)?.once && attempts.at(-1)?.outcome !== "succeeded";
  return [...new Set([...steps.filter(isSpent).map(({ name }) => name), ...named])];
}

/** @param {string[]} names @returns {Promise<string[] | undefined>} Those to run again, unless the user backs out. */
export async function askToRunAgain(names) {
  const body = [
    html("p", {}, "These commands may run only once, and have started before. Check what they did."),
    html("ul", { class: "scroll" }, ...names.map((name) => html("li", {}, html("code", {}, name)))),
  ];
  const choices = ["Don't resume", "Resume, and fail if one is needed", "Resume, and run them again"];
  return [undefined, [], names][await ask("Run again?", body, choices)];
}
