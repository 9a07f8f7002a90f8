// What the page says of why a run failed or took long, and what it does with a run that was cut short.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  binary,
  cancel,
  folder,
  photograph,
  press,
  runProgram,
  see,
  service,
  startServer,
  submit,
  token,
  withLog,
  withPage,
} from "./harness.js";

/** @param {string} name @param {string} body @param {...string} words @returns {string} Its page. */
function submitProgram(name, body, ...words) {
  writeFileSync(
    join(folder, `${name}.flow`),
    `treatment main(here: String, shards: Int = 2 + 2, tags: List<String> = ["a"]) { ${body} }`,
  );
  return `${service}/#token=${token}&run=${submit(`${name}.flow`, `here=${folder}`, ...words)}`;
}

/** @param {string} state @returns {Record<string, any>[]} */
function eventsOf(state) {
  const text = readFileSync(join(folder, state, "events.jsonl"), "utf8");
  return text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
}

/** Stores them with only what release 0.2.0 recorded. @param {string} state */
function storeAsEarlierRelease(state, events = eventsOf(state)) {
  const later = ["items", "waits_for", "once"];
  const lines = events.map((event) => JSON.stringify(event, (key, value) => (later.includes(key) ? undefined : value)));
  writeFileSync(join(folder, state, "events.jsonl"), `${lines.join("\n")}\n`);
}

/** The titles of an engine's bars. @param {Page} page @param {string} subgraph */
async function barsOf(page, subgraph) {
  const titles = await page.locator(`.timeline > div[title="${subgraph}"] + svg rect`).allTextContents();
  return titles.map((title) => title.split(":")[0]);
}

test("items that share a label each have their own outcome and log", async () => {
  const item = `sh('''echo "shard $N"; [ $N != 0 ]''', env: { N: n })`;
  runProgram("labels", `let tests = range(3) | each(n => ${item}, label: n => "linux", width: 1, keep_going: true)`);
  for (const which of ["item 0", "attempt 1"]) {
    await withPage(await startServer("view", "labels"), async (page) => {
      await see(page, ".badge", "1 failed");
      await see(page, ".badge", "2 succeeded");
      await photograph(page, `labels ${which}`);
      await page.locator(".steps tr:has(.bad)", { hasText: which }).getByRole("link").click();
      await see(page, ".log", /^shard 0$/);
      await see(page, ".logs .badge", "failed, exit 1");
    });
    storeAsEarlierRelease("labels");
  }
});

test("a wait for input is told apart, and isn't guessed where that wasn't recorded", async () => {
  runProgram(
    "chain",
    `
    let build = sh('''sleep 1; touch a "$HERE/built"''', keep: ["a"], env: { HERE: here }) on engine()
    let lint = sh('''until [ -e "$HERE/built" ]; do sleep 0.05; done''', env: { HERE: here }) on engine()
    let test = sh('''until grep -q 'command_finished.*lint' "$HERE/chain/events.jsonl"; do sleep 0.05; done; sleep 1; cp a b''',
        files: build.files, keep: ["b"], env: { HERE: here }) on engine()
    let pack = sh('''cat b''', files: test.files) on engine()
    let ship = sh("true", after: [pack]) on engine()`,
    "--delay",
    "0.3..0.6",
  );
  await withPage(await startServer("view", "chain"), async (page) => {
    await see(page, ".timeline rect.starved");
    await photograph(page, "chain");
    assert.ok(!(await barsOf(page, "lint/sh")).includes("Waiting for input"));
    const bars = await barsOf(page, "pack/sh");
    assert.deepEqual([bars[0], bars.at(-1)], ["Waiting for input", "Finished"]);
  });
  storeAsEarlierRelease("chain");
  await withPage(await startServer("view", "chain"), async (page) => {
    await see(page, ".timeline .note", "didn't record");
    assert.equal(await page.locator(".timeline rect.starved").count(), 0);
    assert.equal(await page.locator(".timeline rect.good").count(), 6);
  });
});

test("a live hand-off that waits for files isn't said to wait for an engine", async () => {
  const body = `let build = sh("sleep 600", keep: ["a"]) on engine()
    let pack = sh("cat a", files: build.files) on engine()`;
  await withPage(submitProgram("starved", body), async (page) => {
    await see(page, ".timeline rect.starved");
    assert.deepEqual(await barsOf(page, "pack/sh"), ["Waiting for input"]);
    await cancel(page);
    await see(page, ".heading .badge", "cancelled");
  });
});

test("an attempt that printed nothing is still there after a resume", async () => {
  const script = `until [ -e "$HERE/speak" ]; do sleep 0.1; done; echo spoken`;
  const seeBoth = async (/** @type {Page} */ page) => {
    await see(page, "button[aria-pressed=true]", "Attempt 2");
    await see(page, ".log", "spoken");
    await press(page, "Attempt 1");
    await see(page, ".log", "Nothing was logged");
  };
  await withPage(submitProgram("silent", `sh('''${script}''', env: { HERE: here })`), async (page) => {
    await page.locator(".steps a").click();
    await see(page, ".log");
    await cancel(page);
    await see(page, ".heading .badge", "cancelled");
    writeFileSync(join(folder, "speak"), "");
    await press(page, "Resume");
    await seeBoth(page);
  });
  // Without the first root's events, the second numbers its attempts as release 0.2.0 did.
  runProgram(
    "renumbered",
    `sh('''if mkdir "$HERE/began" 2>/dev/null; then exit 1; fi; echo spoken''', env: { HERE: here })`,
  );
  const first = eventsOf("renumbered");
  rmSync(join(folder, "renumbered/events.jsonl"));
  execFileSync(binary, ["resume", "renumbered"], { cwd: folder, stdio: "ignore" });
  storeAsEarlierRelease("renumbered", [...first, ...eventsOf("renumbered")]);
  await withLog("renumbered", "sh", seeBoth);
});

test("a failed shard's stdout is in its log, though it was meant for a file", async () => {
  runProgram("unwritten", `sh('''seq 30000; echo FAILED; seq 30000; exit 1''') | write("unwritten.log")`, "--quiet");
  await withLog("unwritten", "sh", async (page) => {
    await page.getByLabel("Search the log").fill("failed");
    await see(page, ".log", /^FAILED$/);
  });
});

test("a download says which outputs it leaves out, and gives no empty archive", async () => {
  const files = `range(2) | each(n => sh('''sleep $((N * 600)); seq 9''', env: { N: n }) | file("{n}"))`;
  await withPage(submitProgram("half", `${files} | write_files("dist")`, "--upload", "half.flow"), async (page) => {
    await see(page, ".outputs .badge", "18 B");
    await press(page, "Download");
    await see(page, ".trouble", /Nothing to download.*only finished outputs: dist/);
    // Once the run is at rest, what it has shown of the folder comes too.
    await cancel(page);
    await see(page, ".heading .badge", "cancelled");
    const [download] = await Promise.all([page.waitForEvent("download"), press(page, "Download")]);
    const names = execFileSync("tar", ["-tf", await download.path()], { encoding: "utf8" });
    assert.deepEqual(names.match(/dist\/\d/g), ["dist/0"]);
    await see(page, ".source", /here=.*Left to their defaults.*shards=4\ntags=\["a"\]/s);
    await photograph(page, "half");
  });
});

test("a `once` command is run again only when that is confirmed", async () => {
  const script = `if mkdir "$HERE/deployed"; then echo deploying; sleep 600; fi`;
  const address = submitProgram("once", `let deploy = sh('''${script}''', env: { HERE: here }, once: true)`);
  await withPage(`${address}&step=deploy/sh`, async (page) => {
    await see(page, ".log", "deploying");
    await cancel(page);
    await press(page, "Resume");
    await see(page, "dialog li", "deploy/sh");
    await photograph(page, "once");
    await press(page, "Don't resume");
    await press(page, "Resume");
    await see(page, ".heading .badge", "cancelled");
    await press(page, "Resume, and fail if one is needed");
    await see(page, ".heading .badge", "failed");
    await press(page, "Resume");
    await see(page, "dialog li:only-child", "deploy/sh");
    await press(page, "Resume, and run them again");
    await see(page, ".heading .badge", "succeeded");
  });
});

test("colours end where a terminal ends them, and backgrounds show", async () => {
  const text = String.raw`one \033[01;31m\033[Kerror\033[m\033[K here\nplain\n\033[30;42mPASS\033[00m \033[7minverse\033[27m \033[38:5:196mcolon\033[0m\n`;
  runProgram("colours", `sh('''printf '${text}' ''')`);
  await withLog("colours", "sh", async (page) => {
    await see(page, ".log", "colon");
    const pieces = page.locator(".log span[style]");
    assert.deepEqual(await pieces.allInnerTexts(), ["error", "PASS", "inverse", "colon"]);
    const fills = await pieces.evaluateAll((all) => all.map(({ style }) => Boolean(style.backgroundColor)));
    assert.deepEqual(fills, [false, true, true, false]);
    await photograph(page, "colours");
  });
});

test("a failure names its step and its reason", async () => {
  runProgram(
    "reasons",
    `
    let ci = steps((build: "echo built", verify: "false", ship: "echo shipped"))
    let slow = sh("sleep 600", timeout: 100ms)
    let missing = exec(["no-such-program"])`,
    "--keep-going",
  );
  await withPage(await startServer("view", "reasons"), async (page) => {
    await see(page, ".steps tr", /ci.*failed, exit 1 in verify/);
    await see(page, ".steps tr", /slow.*failed the command reached its timeout/);
    await see(page, ".steps tr", /missing.*no-such-program/);
    await photograph(page, "reasons");
  });
  await withLog("reasons", "ci/steps", async (page) => {
    await see(page, ".log", /built.*verify, attempt 1: failed, exit 1$/);
    await photograph(page, "silent step");
  });
  await withLog("reasons", "missing/exec", (page) => see(page, ".log", "no-such-program"));
});

test("a log can be searched while it grows", async () => {
  const script = `seq -f 'crate_%g' 50000; until [ -e "$HERE/more" ]; do sleep 0.1; done; echo crate_49999 again`;
  await withPage(`${submitProgram("chatty", `sh('''${script}''', env: { HERE: here })`)}&step=sh`, async (page) => {
    await page.getByLabel("Search the log").fill("CRATE_49999");
    await see(page, ".extent", "1 matching line");
    writeFileSync(join(folder, "more"), "");
    await see(page, ".extent", "2 matching lines");
  });
});

test("a pool's red row is named after the item that failed", async () => {
  const item = `sh('''[ $N != 2 ]''', env: { N: n }) on pool(size: 1)`;
  runProgram("pooled", `let tests = range(4) | each(n => ${item}, keep_going: true)`);
  await withPage(await startServer("view", "pooled"), (page) =>
    see(page, ".timeline .trouble", /tests\[2\].* and 3 more/),
  );
});

test("an unknown run offers nothing, and every badge can be read", async () => {
  await withPage(`${service}/#token=${token}&run=0123456789abcdef`, async (page) => {
    await see(page, "main", "no such run");
    assert.equal(await page.locator("main button").count(), 0);
    for (const colorScheme of /** @type {const} */ (["light", "dark"])) {
      await page.emulateMedia({ colorScheme });
      for (const tone of ["good", "busy", "wait", "bad", ""]) {
        const [dark, light] = (await page.locator("body").evaluate(coloursOfBadge, tone)).map(luminance).sort();
        assert.ok((light + 0.05) / (dark + 0.05) >= 4.5, `${colorScheme} ${tone}`);
      }
    }
  });
});

/** Runs in the browser. @param {HTMLElement} body @param {string} tone */
function coloursOfBadge(body, tone) {
  const canvas = body.appendChild(body.ownerDocument.createElement("canvas"));
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  canvas.className = `badge ${tone}`;
  return ["color", "background-color"].map((property) => {
    context.fillStyle = `${canvas.computedStyleMap().get(property)}`;
    context.fillRect(0, 0, 1, 1);
    return [...context.getImageData(0, 0, 1, 1).data];
  });
}

/** @param {number[]} colour */
function luminance(colour) {
  const [red, green, blue] = colour.map((part) => (part <= 10 ? part / 3294.6 : ((part / 255 + 0.055) / 1.055) ** 2.4));
  return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
}

test("a run that has only printed has nothing to download", async () => {
  await withPage(submitProgram("printing", `"a" | bytes() | stdout()`), async (page) => {
    await see(page, ".heading .badge", "succeeded");
    await press(page, "Download");
    await see(page, ".trouble", /^Nothing to download\.$/);
  });
});

test("a log says that the middle of a failed command's stdout is left out, whatever is searched for", async () => {
  runProgram("middle", `sh('''seq 700000; echo FAILED; seq 90000; exit 1''') | write("middle.log")`, "--quiet");
  await withLog("middle", "sh", async (page) => {
    await page.getByLabel("Search the log").fill("failed");
    await see(page, ".log", "No line matches");
    await see(page, ".extent", "Part of its stdout is left out");
  });
});

test("a log that grows stays where it was scrolled to", async () => {
  const script = `seq 1500 >&2; until [ -e "$HERE/grow" ]; do sleep 0.1; done; seq 1501 1800 >&2; sleep 600`;
  const address = submitProgram("growing", `sh('''${script}''', env: { HERE: here })`);
  await withPage(`${address}&step=sh`, async (page) => {
    await see(page, ".extent", "Showing 501 to 1500 of 1500");
    await page.locator(".log").evaluate((log) => (log.scrollTop = 100));
    writeFileSync(join(folder, "grow"), "");
    await see(page, ".extent", "of 1800");
    assert.match(await page.locator(".extent").innerText(), /Showing 501 to 1500/);
    await cancel(page);
    await see(page, ".heading .badge", "cancelled");
  });
});
