// The page's reasoning, without a browser.

import assert from "node:assert/strict";
import test from "node:test";
import { Activity } from "../page/activity.js";
import { History } from "../page/history.js";
import { layOut, within } from "../page/layout.js";
import { Transcript, coloured, plain } from "../page/transcript.js";
import { timeOf } from "../page/steps.js";

/** @param {string} story Lines of a time, a verb, an engine, its subgraph and its parent. */
function historyOf(story) {
  const history = new History();
  for (const line of story.trim().split("\n")) {
    const [time, verb, engine, subgraph, parent = "0"] = line.trim().split(" ");
    const fields = {
      time: Number(time),
      engine: Number(engine),
      subgraph,
      attempt: 1,
      reason: "it died",
      items: [],
      waits_for: [],
    };
    const owner = subgraph ? { parent: Number(parent) } : {};
    history.add(JSON.parse(JSON.stringify({ event: `engine_${verb}`, ...fields, ...owner })));
  }
  return history;
}

test("a pool's engine counts its items, and a new root ends the old one's engines", () => {
  const history = historyOf(`
    0 requested - t[0]
    0 requested - t[0]
    1 started 1 t[0]
    2 started 2 t[1]
    3 started 1 t[2]
    4 finished 2
    9 requested - t[2] 1000000000`);
  const lives = history.engines.map(({ requested, handOffs, ended, loss }) => [
    requested,
    handOffs.length,
    ended,
    Boolean(loss),
  ]);
  assert.deepEqual(lives, [
    [0, 2, 9, true],
    [0, 1, 4, false],
  ]);
  assert.deepEqual([history.roots.length, [...history.requests.values()].flat().length], [2, 1]);
});

test("a thawed command is timed from its first start", () => {
  const history = new History();
  const command = { name: "sh", items: [], attempt: 1 };
  for (const event of [
    { time: 0, event: "root_started", engine: 0 },
    { time: 1, event: "command_started", ...command, engine: 1 },
    { time: 5, event: "root_started", engine: 1e9 },
    { time: 9, event: "command_started", ...command, engine: 1e9 + 1, log_attempt: 2, thawed: true },
    { time: 9, event: "command_finished", ...command, engine: 1e9 + 1, outcome: "succeeded", seconds: 0.001 },
  ])
    history.add(JSON.parse(JSON.stringify(event)));
  const attempts = history.commands.get("sh") ?? [];
  assert.deepEqual([timeOf(attempts, false), attempts[0].outcome], ["8 s, with a take-over", "carried on"]);
  assert.deepEqual([history.began, history.roots.map(({ ended }) => ended)], [0, [5, undefined]]);
});

test("rates are summed over items, and what is handed off counts once", () => {
  const sample = (/** @type {number} */ bytes) => {
    const part = { bytes_in: bytes, bytes_out: 0, waits_for: null };
    const handed = { engine: 0, parts: [{ ...part, name: "t[1]/xor", runs_on: 1 }] };
    return [handed, ...[1, 2].map((engine) => ({ engine, parts: [{ ...part, name: `t[${engine}]/xor` }] }))];
  };
  const activity = new Activity();
  assert.equal(activity.update(sample(500), 10).get("t/xor")?.rateIn, 0);
  const step = activity.update(sample(700), 12).get("t/xor");
  assert.deepEqual([step?.rateIn, step?.copies, step?.engines.size], [200, 2, 1]);
});

test("readers stand to the right of their producers, and steps inside their box", () => {
  const part = (/** @type {number} */ id, kind = "step", parent = 0) => ({ id, kind, parent, label: "x", name: "x" });
  const parts = [part(1), part(9, "cut"), part(2, "step", 9), part(3, "step", 9), part(4), part(5)];
  const edges = [
    [1, 2],
    [2, 3],
    [1, 4],
    [3, 5],
    [4, 5],
  ].map(([from, to]) => ({ from, to, kind: "stream", label: "" }));
  const shapes = Object.fromEntries(within(layOut({ parts, edges })).map((shape) => [shape.id, shape]));
  const right = (/** @type {number} */ id) => shapes[id].x + shapes[id].width;
  assert.ok(edges.every(({ from, to }) => right(from) < shapes[to].x));
  assert.ok(shapes[9].x < shapes[2].x && right(3) < right(9));
  assert.ok(shapes[9].y + shapes[9].height < shapes[4].y);
});

test("only as many requests are open as the status says are waiting", () => {
  const history = historyOf(`
    0 requested - t[0]
    1 requested - t[1]
    2 requested - docs`);
  const open = history.openRequests((place) => (place === "t" ? 1 : 0));
  assert.deepEqual(
    open.map(({ subgraph }) => subgraph),
    ["t[1]"],
  );
});

test("a transcript joins pieces into lines, counts what it drops, and keeps only text and colours", () => {
  const transcript = new Transcript();
  ["a\nb", "c\nd\n", "e\n"].forEach((text, time) => transcript.add(text, time));
  assert.deepEqual(transcript.times.slice(0, 4), [0, 0, 1, 2]);
  assert.deepEqual(transcript.lines, ["a", "bc", "d", "e"]);
  transcript.halve();
  assert.deepEqual([transcript.dropped, transcript.letters, transcript.lines], [2, 4, ["d", "e"]]);
  const line = "\x1b]0;title\x07\x1b[2Kmake \x1b[31mred\x1b(B\x1b[0m\r";
  assert.deepEqual([coloured(line), plain(line)], ["make \x1b[31mred\x1b[0m", "make red"]);
});

test("each setting of a colour gets a sequence of its own", () => {
  const settings = (/** @type {string} */ given) => coloured(`\x1b[${given}m`).replaceAll("\x1b[", "");
  assert.deepEqual(["", "31;0", ";1", "1;38;5;0;48;2;1;0;3", "38:2::1:2:3", "38:5:196", "4:0", ">4;2"].map(settings), [
    "0m",
    "31m0m",
    "0m1m",
    "1m38;5;0m48;2;1;0;3m",
    "38;2;1;2;3m",
    "38;5;196m",
    "24m",
    "",
  ]);
});
