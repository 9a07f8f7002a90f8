// Drives the page in Chromium against real runs.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { duration } from "../page/format.js";
import {
  binary,
  cancel,
  downloadLog,
  folder,
  photograph,
  runProgram,
  see,
  service,
  startServer,
  submit,
  token,
  withLog,
  withPage,
} from "./harness.js";
import "./explanations.js";
import "./files.js";
import "./orders.js";
import "./paths.js";
import "./truths.js";

const MARKUP = "<img src=x onerror=alert(1)><b>é</b>";

/** @param {string} id @param {string} subgraph */
function killEngineOf(id, subgraph) {
  const lines = readFileSync(join(folder, ".offshoot/service/runs", id, "events.jsonl"), "utf8")
    .trim()
    .split("\n");
  process.kill(
    lines.map((line) => JSON.parse(line)).findLast((event) => event.pid && event.subgraph === subgraph).pid,
    "SIGKILL",
  );
}

test("a live run shows its cuts, rates, attempts, logs and outputs", async () => {
  const hold = join(folder, "hold");
  writeFileSync(hold, "");
  const id = submit(join(import.meta.dirname, "pipeline.flow"), `hold=${hold}`, "out=dist", "--name", "release 1.4.0");
  await withPage(`${service}/#token=${token}&run=${id}`, async (page) => {
    await see(page, ".graph .cut", "3 engines");
    assert.ok(!page.url().includes(token));
    assert.equal(await page.locator(".graph .cut").count(), 3);
    await page.getByRole("link", { name: "tests[1]/test/sh" }).click();
    await see(page, ".log", "shard_1::group_5 ");
    killEngineOf(id, "tests[1]/test");
    await see(page, "button[aria-pressed=true]", "Attempt 2");
    await see(page, ".log", "shard_1::group_20 ");
    const firstLine = async () => page.locator(".log > div").first().innerText();
    const second = await firstLine();
    await page.getByRole("button", { name: "Attempt 1" }).click();
    assert.notEqual(await firstLine(), second);
    await page.goBack();
    await see(page, ".steps tr", /tests\[1\]\/test\/sh.*running.*1 lost/);
    await see(page, ".timeline rect.bad", "Lost");
    await see(page, ".timeline div", /tests\[1\]\/test.* attempt 2/);
    await see(page, ".graph .step.busy", /zstd.*B\/s/);
    await see(page, "tr", /dist\/VERSION.*all 6 B/);
    await see(page, "tr", /dist\/app.zst.*not yet/);
    await photograph(page, "run");
    rmSync(hold);
    await see(page, ".heading .badge", "succeeded");
    await see(page, "tr", /dist\/report.txt.*all 45 B/);
  });
});

test("users' text stays text, and a run can be cancelled and resumed after signing in", async () => {
  const script = `echo "$TEXT" >&2; while [ -e "$HOLD" ]; do sleep 0.1; done; exit 7`;
  const step = `sh('''${script}''', env: { TEXT: text, HOLD: hold }) on engine(tags: ["${MARKUP}"])`;
  const hold = join(folder, "hold-markup");
  writeFileSync(hold, "");
  writeFileSync(
    join(folder, "markup.flow"),
    `treatment main(text: String, hold: String) { ${step} | write("<b>out") }`,
  );
  submit("markup.flow", `text=${MARKUP}`, `hold=${hold}`, "--name", MARKUP);
  await withPage(service, async (page) => {
    for (const attempt of ["not-the-right-token", token]) {
      await page.getByLabel("Token").fill(attempt);
      await page.getByRole("button", { name: "Sign in" }).click();
      await (attempt === token ? see(page, "td a", MARKUP) : see(page, "#notice", "wrong"));
    }
    await page.getByRole("link", { name: MARKUP }).click();
    await page.locator(".steps a").click();
    await see(page, ".log", MARKUP);
    assert.equal(await page.locator("main img, main b").count(), 0);
    await page.goBack();
    await see(page, ".graph .cut", MARKUP);
    await see(page, ".source > pre", `text=${MARKUP}`);
    await see(page, ".source details", /markup.flow.*treatment main/);
    await page.route("**/cancel", (route) => route.abort());
    await cancel(page);
    await see(page, ".trouble", "Cancel got no reply");
    await page.unroute("**/cancel");
    const place = await page.getByRole("button", { name: "Cancel" }).boundingBox();
    assert.ok(place);
    await cancel(page);
    await see(page, ".badge", "cancelled");
    /** @type {string[]} */
    const orders = [];
    page.on("request", (request) => request.method() === "POST" && orders.push(request.url()));
    await page.mouse.click(place.x + place.width / 2, place.y + place.height / 2);
    await see(page, ".steps .badge", "stopped");
    await see(page, ".timeline rect.stopped");
    assert.equal(await page.locator(".timeline rect.good, .steps .good").count(), 0);
    assert.deepEqual(orders, []);
    rmSync(hold);
    await page.getByRole("button", { name: "Resume" }).click();
    await see(page, ".message", "status 7");
    await page.locator(".steps a").click();
    await see(page, "button[aria-pressed=true]", "Attempt 2");
    await see(page, ".logs .badge", "failed, exit 7");
    await page.goBack();
    await see(page, "td", "<b>out");
    await see(page, ".timeline rect.bad", "Ended as failed");
    assert.equal(await page.locator("main img, main b").count(), 0);
    await photograph(page, "failed");
    await page.getByRole("link", { name: "Offshoot" }).click();
    await see(page, "tr", "succeeded");
    await photograph(page, "list");
    await page.getByLabel("Status").selectOption("queued");
    await see(page, ".empty", "No runs");
  });
});

test("every failed shard is red and first, and its whole log has an address", async () => {
  const id = submit(join(import.meta.dirname, "shards.flow"), "--keep-going", "--name", "forty shards");
  await withPage(`${service}/#token=${token}&run=${id}`, async (page) => {
    await see(page, ".heading .badge", "failed");
    await see(page, ".timeline rect.bad");
    const failures = await page.locator(".steps tr:nth-child(-n+3):has(.bad) a").allInnerTexts();
    assert.deepEqual(
      failures.map((name) => /\d+/.exec(name)?.[0]),
      ["7", "23", "31"],
    );
    await see(page, ".badge", "37 succeeded");
    assert.equal(await page.locator(".timeline rect.bad").count(), 4, "three shards and the root");
    await photograph(page, "shards");

    await page.getByRole("link", { name: failures[1] }).click();
    await see(page, ".extent", "Showing 11002 to 12001 of 12001 lines");
    await see(page, ".log span[style]", "FAILED");
    const lastLine = await page.locator(".log > div").last().boundingBox();
    assert.ok(lastLine && lastLine.y + lastLine.height < 720, "the failing line is in sight");
    await photograph(page, "log");
    await page.getByRole("button", { name: "First" }).click();
    await see(page, ".log > div:first-child", /^0+1$/);
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Download").click()]);
    assert.equal(
      readFileSync(await download.path(), "utf8")
        .trim()
        .split("\n").length,
      12001,
    );
    await page.getByLabel("Search the log").fill("000000123");
    await see(page, ".extent", "11 matching lines");
    await page.getByRole("link", { name: "Line 123", exact: true }).click();

    const tab = await page.context().newPage();
    await tab.goto(page.url());
    await see(tab, ".log .marked", /^0+123$/);
    const marked = await tab.locator(".marked").boundingBox();
    assert.ok(marked && marked.y > 0 && marked.y < 720, "the linked line is in sight");
    await tab.getByRole("button", { name: "Sign out" }).click();
    await see(page, ".sign-in");
  });
});

test("a command's steps are in one log, and a request for an engine shows while it waits", async () => {
  const steps = `steps((fetch: "echo fetched >&2", build: "echo broken >&2; exit 2"))`;
  writeFileSync(join(folder, "steps.flow"), `treatment main() { let ci = ${steps} on engine()\n ci | stdout() }`);
  const id = submit("steps.flow");
  await withPage(`${service}/#token=${token}&run=${id}`, async (page) => {
    await page.locator(".steps tr:has(.bad) a").click();
    await see(page, ".log", /fetch, attempt 1fetched.*build, attempt 1: failed, exit 2broken/);
    await photograph(page, "steps");
  });
  const slow = await startServer("serve", "--listen", "127.0.0.1:0", "--data", "slow", "--delay", "600..601");
  const access = ["submit", "--service", slow, "--token-file", "slow/token"];
  const order = (/** @type {string[]} */ ...words) =>
    execFileSync(binary, [...access, ...words], { cwd: folder, encoding: "utf8" }).trim();
  const [waiting, slowToken] = [order("steps.flow"), readFileSync(join(folder, "slow/token"), "utf8").trim()];
  await withPage(`${slow}/#token=${slowToken}&run=${waiting}`, async (page) => {
    await see(page, ".timeline > div", /ci/);
    await see(page, ".waiting", /ci.* waits for an engine: an engine is starting/);
    await cancel(page);
    await page.locator(".waiting").waitFor({ state: "hidden" });
    await see(page, ".heading .badge", "cancelled");
  }).finally(() => order("--cancel", waiting));
});

test("runs can be searched, Back keeps the filter, and a refresh keeps the focus", async () => {
  writeFileSync(join(folder, "late.flow"), `treatment main() { sh("true") on engine() | stdout() }`);
  writeFileSync(join(folder, "idle.flow"), `treatment main() { sh("sleep 600") | stdout() }`);
  const idle = submit("idle.flow", "--name", "sought idle");
  submit("late.flow", "--deadline", "100ms", "--name", "sought 100%");
  await withPage(`${service}/#token=${token}`, async (page) => {
    await page.setViewportSize({ width: 900, height: 720 });
    await see(page, "tr", /sought idle.*running/);
    const link = page.getByRole("link", { name: "sought idle" });
    await link.focus();
    submit("late.flow", "--name", "newcomer");
    await see(page, "tr", "newcomer");
    assert.equal(await page.locator(":focus").innerText(), "sought idle");
    for (const width of [900, 400]) {
      await page.setViewportSize({ width, height: 720 });
      assert.ok(await page.locator(".runs").evaluate((list) => list.scrollWidth <= list.clientWidth));
      await photograph(page, `list-${width}`);
    }
    await page.getByLabel("Search runs").fill("SOUGHT");
    await page.getByLabel("Status").selectOption("failed");
    await see(page, "tbody tr:only-child", /sought 100%.*no_engine/);
    await page.getByRole("link", { name: "sought 100%" }).click();
    await see(page, ".facts");
    await page.goBack();
    await see(page, "tbody tr:only-child", "sought 100%");
    assert.equal(await page.getByLabel("Status").inputValue(), "failed");
  }).finally(() => submit("--cancel", idle));
});

test("outputs past the first 200 can be seen, found and downloaded", async () => {
  const program = `treatment main() { range(250) | each(n => { "{n}" | bytes() | write("out/{n}.txt") }, width: 8) }`;
  writeFileSync(join(folder, "many.flow"), program);
  submit("many.flow", "--upload", "many.flow", "--name", "many outputs");
  await withPage(`${service}/#token=${token}`, async (page) => {
    await see(page, "tr", /many outputs.*succeeded/);
    await page.getByRole("link", { name: "many outputs" }).click();
    const outputs = page.getByRole("region", { name: "Outputs" });
    await outputs.getByRole("button", { name: "Show more" }).click();
    assert.equal(await outputs.locator("tbody tr").count(), 250);
    await page.getByLabel("Search outputs").fill("/249.");
    assert.equal(await outputs.locator("tbody tr").count(), 1);
    const [download] = await Promise.all([page.waitForEvent("download"), outputs.getByText("Download").click()]);
    assert.equal(execFileSync("tar", ["-xOf", await download.path(), "out/249.txt"], { encoding: "utf8" }), "249");
  });
});

test("view shows a state folder, and offers no orders", async () => {
  const program = join(import.meta.dirname, "../../../../programs/nested.flow");
  writeFileSync(join(folder, "in"), "data");
  execFileSync(
    binary,
    ["run", program, "source=in", "out=nested", "depth=3", "--state", "state", "--delay", "0.1..0.3"],
    { cwd: folder, stdio: "ignore" },
  );
  await withPage(await startServer("view", "state"), async (page) => {
    await page.emulateMedia({ colorScheme: "dark" });
    await see(page, ".badge", "succeeded");
    await see(page, ".graph .edge.recursion");
    await see(page, ".source details", "treatment main");
    assert.ok(!(await page.locator(".source").textContent())?.includes("depth=3"));
    await see(page, "tr", /nested.*all 4 B/);
    assert.ok((await page.locator(".timeline rect.good").count()) > 3);
    assert.equal(await page.getByRole("button", { name: /Cancel|Resume/ }).count(), 0);
    await photograph(page, "view");
  });
});

test("each attempt shows its own steps and no other's", async () => {
  const fetch = `fetch: '''echo fetching >&2; if mkdir "$HERE/tried"; then exit 1; fi'''`;
  runProgram("retried", `let ci = steps((${fetch}, test: "echo passed >&2"), env: { HERE: here }, retries: 1)`);
  await withLog("retried", "ci/steps", async (page) => {
    await see(page, ".log", "passed");
    await page.getByRole("button", { name: "Attempt 1" }).click();
    assert.equal(String(await downloadLog(page)), "fetching\n");
  });
});

test("a resumed command's log is that of the attempt in the title, and the totals are of all roots", async () => {
  const script = `sleep 1; [ -e "$HERE/mended" ] || { echo broken >&2; exit 1; }`;
  runProgram("resumed", `let job = sh('''${script}''', env: { HERE: here }) on engine()`);
  writeFileSync(join(folder, "mended"), "");
  execFileSync(binary, ["resume", "resumed"], { cwd: folder, stdio: "ignore" });
  await withLog("resumed", "job/sh", async (page) => {
    await see(page, ".logs .badge", "succeeded");
    await see(page, ".log .empty", "Nothing was logged.");
    await page.getByRole("button", { name: "Attempt 1" }).click();
    await see(page, ".log", "broken");
    await page.locator("h1 a").click();
    const events = readFileSync(join(folder, "resumed/events.jsonl"), "utf8").trim().split("\n");
    const seconds = events.reduce((sum, line) => sum + (JSON.parse(line).added_engine_seconds ?? 0), 0);
    await see(page, ".facts", `Engine time${duration(seconds)}`);
  });
});

test("the log of a race is the winner's", async () => {
  runProgram("race", `sh("echo winner >&2")`);
  // The loser of a race, which no timing could be relied on to give.
  const [began, started, ...rest] = readFileSync(join(folder, "race/events.jsonl"), "utf8").split("\n");
  const loser = JSON.stringify({ ...JSON.parse(started), attempt: 2, engine: 1 });
  writeFileSync(join(folder, "race/events.jsonl"), [began, started, loser, ...rest].join("\n"));
  await withLog("race", "sh", async (page) => {
    await see(page, "button[aria-pressed=false]", "Attempt 2");
    await see(page, ".log", "winner");
  });
});

test("view starts afresh when its folder holds another run", async () => {
  runProgram("reused", `let first = sh("true")`);
  await withPage(await startServer("view", "reused"), async (page) => {
    await see(page, ".steps a", "first");
    rmSync(join(folder, "reused"), { recursive: true });
    runProgram("reused", `let second = sh("false")`);
    await see(page, ".steps tr", /second.*failed/);
    assert.equal(await page.locator(".steps a").count(), 1);
  });
});

test("a log says if it was cut or is of no step, and its download has the exact bytes", async () => {
  runProgram("odd", `sh('''printf 'caf\\351\\n' >&2; seq 400000 >&2''')`, "--log-limit", "1MiB", "--quiet");
  await withLog("odd", "none", (page) => see(page, ".log .empty", "No command of this name"));
  await withLog("odd", "sh", async (page) => {
    await see(page, ".extent", "--log-limit");
    assert.equal((await downloadLog(page)).toString("latin1", 0, 5), "caf\xe9\n");
  });
});
