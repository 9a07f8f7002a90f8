// Drives the page in Chromium against real runs. OFFSHOOT names the binary, and SCREENSHOTS a folder to save some in.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const PATIENCE_MS = 90_000;
const MARKUP = "<img src=x onerror=alert(1)><b>é</b>";
const binary = process.env.OFFSHOOT ?? "offshoot";
const folder = mkdtempSync(join(tmpdir(), "offshoot-page-"));
/** @type {import("node:child_process").ChildProcess[]} */
const servers = [];

/** Gives the address that it prints. @param {...string} words */
async function startServer(...words) {
  const server = spawn(binary, words, { cwd: folder, stdio: ["ignore", "pipe", "ignore"] });
  servers.push(server);
  return String(await once(server.stdout, "data", { signal: AbortSignal.timeout(PATIENCE_MS) })).trim();
}

const service = await startServer("serve", "--listen", "127.0.0.1:0", "--delay", "0.3..1.5", "--seed", "1");
const token = readFileSync(join(folder, ".offshoot/service/token"), "utf8").trim();
const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });

after(async () => {
  await browser.close();
  servers.forEach((server) => server.kill());
  rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
});

/** @param {...string} words */
function submit(...words) {
  return execFileSync(binary, ["submit", "--service", service, ...words], { cwd: folder, encoding: "utf8" }).trim();
}

/** Fails if the page throws, breaks its content policy or asks another server for anything.
 * @param {string} address @param {(page: Page) => Promise<void>} use */
async function withPage(address, use) {
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 }, deviceScaleFactor: 1.5 });
  /** @type {string[]} */
  const faults = [];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(String(error)));
  page.on("console", (line) => /Policy|Trusted|Error: </.test(line.text()) && faults.push(line.text()));
  page.on("request", (request) => request.url().startsWith(new URL(address).origin) || faults.push(request.url()));
  await page.goto(address);
  await use(page).finally(() => assert.deepEqual(faults, []));
  await page.close();
}

/** @param {Page} page @param {string} selector @param {string | RegExp} [hasText] */
function see(page, selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor({ state: "attached" });
}

/** @param {Page} page @param {string} name */
async function photograph(page, name) {
  const { SCREENSHOTS } = process.env;
  if (SCREENSHOTS) await page.screenshot({ path: join(SCREENSHOTS, `${name}.png`), fullPage: true });
}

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
    await page.getByRole("button", { name: "tests[1]/test/sh" }).click();
    await see(page, ".logs pre", "shard_1::group_5 ");
    killEngineOf(id, "tests[1]/test");
    await see(page, ".timeline rect.bad", "Lost");
    await see(page, ".timeline div", /tests\[1\]\/test.* attempt 2/);
    await see(page, "button[aria-pressed=true]", "Attempt 2");
    await see(page, ".logs pre", "shard_1::group_20 ");
    await see(page, ".graph .step.busy", /zstd.*B\/s/);
    await see(page, ".timeline rect.critical");
    await see(page, "tr", /dist\/VERSION.*all 6 B/);
    await see(page, "tr", /dist\/app.zst.*not yet/);
    await photograph(page, "run");
    const firstLine = async () => (await page.locator(".logs pre").innerText()).split("\n")[0];
    const second = await firstLine();
    await page.getByRole("button", { name: "Attempt 1" }).click();
    assert.notEqual(await firstLine(), second);
    rmSync(hold);
    await see(page, ".badge", "succeeded");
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
    await see(page, ".logs pre", MARKUP);
    await see(page, ".graph .cut", MARKUP);
    await page.getByRole("button", { name: "Cancel" }).click();
    await see(page, ".badge", "cancelled");
    rmSync(hold);
    await page.getByRole("button", { name: "Resume" }).click();
    await see(page, ".message", "status 7");
    await see(page, "button", "Attempt 2");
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
    await see(page, "tr", /nested.*all 4 B/);
    assert.ok((await page.locator(".timeline rect.good").count()) > 3);
    assert.equal(await page.getByRole("button", { name: /Cancel|Resume/ }).count(), 0);
    await photograph(page, "view");
  });
});
