// A service and a Chromium for the tests. OFFSHOOT names the binary, and SCREENSHOTS a folder to save some in.

/** @import { Page } from "playwright-core" */
import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after } from "node:test";
import { chromium } from "playwright-core";

export const PATIENCE_MS = 90_000;
export const binary = process.env.OFFSHOOT ?? "offshoot";
export const folder = mkdtempSync(join(tmpdir(), "offshoot-page-"));
/** @type {import("node:child_process").ChildProcess[]} */
const servers = [];

/** It is stopped after the last test. @param {...string} words */
export function startProcess(...words) {
  const server = spawn(binary, words, { cwd: folder, stdio: ["ignore", "pipe", "ignore"] });
  servers.push(server);
  return server;
}

/** Gives the address that it prints. @param {...string} words */
export async function startServer(...words) {
  const server = startProcess(...words);
  return String(await once(server.stdout, "data", { signal: AbortSignal.timeout(PATIENCE_MS) })).trim();
}

export const service = await startServer(
  "serve",
  "--listen",
  "127.0.0.1:0",
  "--delay",
  "0.3..1.5",
  "--seed",
  "1",
  "--warm",
  "0",
);
export const token = readFileSync(join(folder, ".offshoot/service/token"), "utf8").trim();
const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
const browser = await chromium.launch({ executablePath });

after(async () => {
  await browser.close();
  servers.forEach((server) => server.kill());
  rmSync(folder, { recursive: true, force: true, maxRetries: 5 });
});

/** @param {...string} words */
export function submit(...words) {
  return execFileSync(binary, ["submit", "--service", service, ...words], { cwd: folder, encoding: "utf8" }).trim();
}

/** For another service than the usual one. @param {string} url @param {string} token @param {object} submission */
export async function post(url, token, submission) {
  const headers = { authorization: `Bearer ${token}`, "content-type": "application/json", connection: "close" };
  const response = await fetch(`${url}/v1/runs`, { method: "POST", headers, body: JSON.stringify(submission) });
  assert.equal(response.status, 201, await response.clone().text());
  return /** @type {string} */ ((await response.json()).id);
}

/** Fails if the page throws, breaks its content policy or asks another server for anything.
 * @param {string} address @param {(page: Page) => Promise<void>} use */
export async function withPage(address, use) {
  const context = await browser.newContext({ viewport: { width: 1280, height: 720 }, deviceScaleFactor: 1.5 });
  const page = await context.newPage();
  /** @type {string[]} */
  const faults = [];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(String(error)));
  page.on("console", (line) => /Policy|Trusted|Error: </.test(line.text()) && faults.push(line.text()));
  page.on("request", (request) => request.url().startsWith(new URL(address).origin) || faults.push(request.url()));
  await page.goto(address);
  await use(page).finally(() => assert.deepEqual(faults, []));
  await context.close();
}

/** @param {Page} page @param {string} selector @param {string | RegExp} [hasText] */
export function see(page, selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor({ state: "attached" });
}

/** @param {Page} page @param {string} name */
export function press(page, name) {
  return page.getByRole("button", { name, exact: true }).click();
}

/** @param {Page} page */
export async function cancel(page) {
  await press(page, "Cancel");
  await press(page, "Cancel the run");
}

/** @param {string} name @param {string} program @param {...string} words @returns {string} Its page. */
export function submitText(name, program, ...words) {
  writeFileSync(join(folder, `${name}.flow`), program);
  return `${service}/#token=${token}&run=${submit(`${name}.flow`, ...words)}`;
}

/** @param {Page} page @param {string} name */
export async function photograph(page, name) {
  const { SCREENSHOTS } = process.env;
  if (SCREENSHOTS) await page.screenshot({ path: join(SCREENSHOTS, `${name}.png`), fullPage: true });
}

/** Ends with the run, however that goes. @param {string} name @param {string} body @param {...string} words */
export function runProgram(name, body, ...words) {
  writeFileSync(join(folder, `${name}.flow`), `treatment main(here: String) { ${body} }`);
  spawnSync(binary, ["run", `${name}.flow`, `here=${folder}`, "--state", name, ...words], { cwd: folder });
}

/** @param {string} state @param {string} step @param {(page: Page) => Promise<void>} use */
export async function withLog(state, step, use) {
  await withPage(`${await startServer("view", state)}&run=run&step=${encodeURIComponent(step)}`, use);
}

/** @param {Page} page */
export async function downloadLog(page) {
  const button = page.getByRole("button", { name: "Download" });
  const [download] = await Promise.all([page.waitForEvent("download"), button.click()]);
  return readFileSync(await download.path());
}
