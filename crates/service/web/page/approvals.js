// A run's approvals, and the buttons that answer them.

/** @import { Approval } from "./api.js" */
import { call, describeFailure, insist } from "./api.js";
import { ask, badge, button, card, html, show, table } from "./dom.js";
import { moment } from "./format.js";

export class ApprovalsView {
  #rows = html("div", { class: "scroll approvals" });
  #trouble = html("span", { class: "trouble", role: "alert" });
  element = card("Approvals", this.#rows, this.#trouble);

  /** @param {string} path @param {AbortSignal} signal */
  constructor(path, signal) {
    this.path = `${path}/approvals`;
    this.signal = signal;
    this.element.hidden = true;
  }

  /** @param {string | false} answerer This token's name, if it may answer for this run now. @param {boolean} isOver */
  async refresh(answerer, isOver) {
    /** @type {Approval[]} */
    const approvals = await call(this.path, this.signal);
    const mayAnswer = (/** @type {Approval} */ { by, answer }) =>
      answerer !== false && !answer && (by.length === 0 || by.includes(answerer));
    const rows = approvals.map((approval) => [
      approval.name,
      approval.answer || !isOver ? stateOf(approval) : badge("the run ended first", ""),
      html("div", { class: "bar" }, ...(mayAnswer(approval) ? this.#buttons(approval.name) : [])),
    ]);
    this.element.hidden = approvals.length === 0;
    show(
      this.#rows,
      table(["Name", "Answer", ""], rows, (index) => approvals[index].name),
    );
  }

  /** Says whether to resume. The program may have caught a rejection, so the user decides. */
  async confirmResume() {
    /** @type {Approval[]} */
    const approvals = await call(this.path, this.signal);
    const rejected = approvals.filter(({ answer }) => answer?.verdict === "rejected").map(({ name }) => name);
    if (rejected.length === 0) return true;
    const words = " was rejected for good, so a resumed run gets that answer again. A new run asks afresh.";
    const body = html("p", {}, html("code", {}, rejected.join(", ")), words);
    return (await ask("Resume after a rejection?", [body], ["Don't resume", "Resume all the same"])) === 1;
  }

  /** @param {string} name */
  #buttons(name) {
    return ["Approve", "Reject"].map((verb) => button(verb, () => this.#answer(verb, name)));
  }

  /**
   * It is confirmed by name, since the next approval's button may have just moved under the pointer.
   * @param {string} verb @param {string} name
   */
  async #answer(verb, name) {
    const body = html("p", {}, "The first answer to ", html("code", {}, name), " stands for good.");
    const input = html("input", { placeholder: "Comment", "aria-label": "Comment" });
    if ((await ask(`${verb} ${name}?`, [body, input], ["Don't answer", `${verb} ${name}`])) === 0) return;
    show(this.#trouble);
    try {
      const [approve, comment] = [verb === "Approve", input.value.trim()];
      /** @type {Approval} */
      const { answer } = await insist(this.path, this.signal, { name, approve, comment });
      if (comment && answer?.comment !== comment)
        show(this.#trouble, `${name} had already been answered, so your comment wasn't recorded: ${comment}`);
    } catch (error) {
      show(this.#trouble, describeFailure(`The answer to ${name}`, error));
    }
  }
}

/** @param {Approval} approval */
function stateOf({ by, deadline, answer }) {
  const [verdict, tone] = answer
    ? [answer.verdict.replace("_", " "), answer.verdict === "approved" ? "good" : "bad"]
    : ["unanswered", "wait"];
  const words = answer
    ? [answer.by && `by ${answer.by}`, moment(answer.at), answer.comment]
    : [by.length > 0 && `for ${by.join(" or ")}`, `until ${moment(deadline)}`];
  return html("span", { class: "outcome" }, badge(verdict, tone), ` ${words.filter(Boolean).join(" · ")}`);
}
