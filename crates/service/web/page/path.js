// Draws the critical path that `offshoot status` gives. Nothing of it is worked out here.

/** @import { CriticalPath, Spent } from "./api.js" @import { Attempt } from "./history.js" */
import { linkTo } from "./address.js";
import { empty, html } from "./dom.js";
import { counted, duration } from "./format.js";
import { Axis } from "./timeline.js";

/** A stretch gets a row if it is at least this share of the run. */
const SHARE_MIN = 0.005;
/** @type {Record<Spent, [tone: string, words: string]>} */
const KINDS = {
  command: ["busy", "running"],
  input: ["starved", "waiting for input"],
  slot: ["wait", "waiting for a slot"],
  engine: ["wait", "waiting for an engine"],
  approval: ["wait", "waiting for an approval"],
  starting: ["stopped", "starting"],
  retry: ["stopped", "before another attempt"],
  resume: ["stopped", "before the run was resumed"],
  finishing: ["stopped", "after the last command"],
};

/**
 * @param {string} run @param {Map<string, Attempt[]>} commands
 * @param {CriticalPath | undefined} path @param {boolean} isOver
 */
export function drawPath(run, commands, path, isOver) {
  if (!path)
    return empty(
      isOver
        ? "None: the run had no commands or too many, or is from an earlier release."
        : "It is known once the run has ended.",
    );
  const { seconds, floor_seconds, totals, stretches, stretches_left_out } = path;
  const axis = new Axis(0, seconds);
  const matters = (/** @type {number} */ part) => part >= seconds * SHARE_MIN;
  const shown = stretches.filter((it) => matters(it.seconds));
  const rest = stretches.length - shown.length + stretches_left_out;
  const sums = Object.entries(KINDS).flatMap(([what, [, words]]) =>
    matters(totals[what] ?? 0) ? `${duration(totals[what])} ${words}` : [],
  );
  const rows = shown.flatMap(({ what, name, attempt, engine, start, seconds }) => {
    const [tone, words] = KINDS[what];
    const own = commands.get(name)?.find((it) => it.number === attempt && it.engine === engine);
    const href = linkTo({ run, step: name, attempt: own?.inRun });
    const title = what === "command" ? html("a", { href }, name) : name || "main";
    return [
      html(
        "div",
        { title: name, class: what },
        title,
        html("span", { class: "faint" }, ` ${words} ${duration(seconds)}`),
      ),
      axis.lane(axis.bar(start, start + seconds, tone, words)),
    ];
  });
  const summary = `It took ${duration(seconds)}: ${sums.join(", ")}. Its floor, the longest chain of commands, is ${duration(floor_seconds)}.`;
  return html(
    "div",
    { class: "path" },
    html("p", { class: "note" }, summary),
    html("div", { class: "faint" }, rest ? `${counted(rest, "brief part")} not shown` : ""),
    axis.scale(),
    ...rows,
  );
}
