// Chooses the view by the address: `#run=ID` is a run, and anything else is the list.

/** @import { About, RunPage } from "./api.js" */
import { Refusal, call, hasToken, keepRefreshing, keepToken, report } from "./api.js";
import { html } from "./dom.js";
import { showList } from "./list.js";
import { showRun } from "./run.js";

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
let view = new AbortController();

async function route() {
  view.abort();
  view = new AbortController();
  const address = new URLSearchParams(location.hash.slice(1));
  const token = address.get("token");
  if (token) {
    keepToken(token);
    address.delete("token");
    history.replaceState(null, "", `#${address}`);
  }
  if (!hasToken()) return askForToken();
  const { signal } = view;
  try {
    await keepRefreshing(signal, () => open(address.get("run"), signal));
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    askForToken(error);
  }
}

/** Lasts as long as the view. @param {string | null} id @param {AbortSignal} signal */
async function open(id, signal) {
  /** @type {About} */
  const about = await call("about", signal);
  if (!about.has_queue) id = /** @type {RunPage} */ (await call("runs", signal)).runs[0].id;
  await (id ? showRun(main, id, about, signal) : showList(main, signal));
}

/** @param {Refusal} [refusal] */
function askForToken(refusal) {
  const input = html("input", {
    type: "password",
    autocomplete: "current-password",
    "aria-label": "Token",
    required: "",
    pattern: "\\s*[!-~]+\\s*",
  });
  const advice = "Paste the service's token. By default it is in the file .offshoot/service/token.";
  const form = html(
    "form",
    { class: "card sign-in" },
    html("h1", {}, "Sign in"),
    html("p", { class: "faint" }, advice),
  );
  form.append(input, html("button", {}, "Sign in"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    keepToken(input.value.trim());
    route();
  });
  main.replaceChildren(form);
  report(refusal);
  input.focus();
}

addEventListener("hashchange", route);
route();
