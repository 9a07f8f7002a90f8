// The views of a pipeline's history and of usage.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { duration } from "../page/format.js";
import { folder, photograph, see, service, submitText, token, withPage } from "./harness.js";

/** @param {string} path */
async function get(path) {
  const headers = { authorization: `Bearer ${token}`, connection: "close" };
  return (await fetch(`${service}/v1/${path}`, { headers })).json();
}

test("a run leads to its history, which has each step's change and the flaky test, and usage leads there too", async () => {
  const program = `treatment main(counter: String) {
    let build = sh('''echo >> "$COUNTER"; sleep $(($(wc -l < "$COUNTER") - 1))''', env: { COUNTER: counter }) on engine(tags: ["big"])
    let unit = sh('''[ $(wc -l < "$COUNTER") = 2 ] && fault='<failure/>' || fault=
      echo "<testsuite><testcase name='moody'>$fault</testcase></testsuite>" > r.xml''',
      env: { COUNTER: counter }, reports: ["r.xml"], after: [build])
  }`;
  const name = "<i>nightly & co";
  const words = [`counter=${join(folder, "counter")}`, `--name=${name}`, "--label=commit=abc", "--group=in-turn"];
  const pages = [0, 1, 2].map(() => submitText("nightly", program, ...words));
  const flaky = new URLSearchParams(pages[1].split("#")[1]).get("run") ?? "";

  await withPage(pages[0], async (page) => {
    await page.locator(".facts").getByRole("link", { name }).click();
    await see(page, "h1", `History of ${name}`);
    await see(page, ".past tbody tr:nth-child(3)", "abc");
    for (const step of ["build/sh", "unit/sh"])
      await page.locator(".trends tr", { hasText: step }).locator("rect").nth(2).waitFor();
    await see(page, ".flaky tr", new RegExp(`^moody.*abc${flaky}\\w{32}$`));
    const { runs } = await get(`history?pipeline=${encodeURIComponent(name)}`);
    const [first, last] = [runs[2], runs[0]].map((run) => run.steps["build/sh"].seconds);
    assert.ok(last > 1);
    await see(page, ".trends tr:has(code:text-is('unit/sh')) a:has(rect.wait)", "tolerated");
    const change = `${duration(first)}${duration(last)}${last < first ? "−" : "+"}${duration(Math.abs(last - first))}`;
    await see(page, ".trends tr:has(code:text-is('build/sh'))", change);
    await photograph(page, "history");

    await page.getByRole("link", { name: "Usage" }).click();
    const { usage } = await get("usage");
    assert.equal(usage.length, 1);
    for (const period of ["All time", "Last 24 hours"]) {
      await page.getByLabel("Period").selectOption(period);
      await see(page, ".kinds tr", `engine(tags: ["big"])${duration(usage[0].engine_seconds)}`);
    }
    await photograph(page, "usage");
    await page.getByRole("link", { name }).click();
    await page.locator(".flaky").getByRole("link", { name: flaky }).click();
    await page.waitForURL(new RegExp(`run=${flaky}&step=unit`));
  });
});
