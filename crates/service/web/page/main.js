// Chooses the view by the address: `#run=ID` is a run, with `step=NAME` one of its logs or with `file=PATH` one of its
// files, `#view=NAME` is about many runs, and anything else is the list.

/** @import { About, RunPage } from "./api.js" */
import { amend, here } from "./address.js";
import { Refusal, call, forgetToken, hasToken, keepRefreshing, keepToken, report } from "./api.js";
import { html, show } from "./dom.js";
import { showHosts } from "./hosts.js";
import { showList } from "./list.js";
import { showHistory } from "./pipeline.js";
import { showRun } from "./run.js";
import { showUsage } from "./usage.js";

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const signOut = /** @type {HTMLElement} */ (document.getElementById("sign-out"));
const user = /** @type {HTMLElement} */ (document.getElementById("user"));
const navigation = /** @type {HTMLElement} */ (document.querySelector("nav"));
const VIEWS = new Map(Object.entries({ hosts: showHosts, history: showHistory, usage: showUsage }));
let view = new AbortController();

async function route() {
  view.abort();
  view = new AbortController();
  // Its buttons would do nothing.
  main.replaceChildren();
  const { token, run } = here();
  if (token) {
    keepToken(token);
    amend({ token: null });
  }
  signOut.hidden = !hasToken();
  show(user);
  const { signal } = view;
  try {
    await keepRefreshing(signal, () => open(run, signal));
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    if (!signal.aborted) askForToken(hasToken() ? error : undefined);
  }
}

/** Lasts as long as the view. @param {string | undefined} id @param {AbortSignal} signal */
async function open(id, signal) {
  /** @type {About} */
  const about = await call("about", signal);
  show(user, hasToken() ? "" : about.name);
  navigation.hidden = !about.has_queue;
  const showView = about.has_queue && VIEWS.get(here().view ?? "");
  if (showView) return showView(main, signal);
  if (!about.has_queue) id = /** @type {RunPage} */ (await call("runs", signal)).runs[0].id;
  await (id ? showRun(main, id, about, signal) : showList(main, about, signal));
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
  signOut.hidden = navigation.hidden = true;
  show(user);
  report(refusal);
  input.focus();
}

signOut.addEventListener("click", () => {
  forgetToken();
  route();
});
// Another tab has signed in or out.
addEventListener("storage", route);
addEventListener("hashchange", route);
route();
