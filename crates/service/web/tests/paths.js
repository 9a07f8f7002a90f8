// The critical path, and a pool's items.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { binary, folder, photograph, see, service, submitText, withPage } from "./harness.js";

test("the page draws the critical path that `status` gives, and each item of a pool", async () => {
  const program = `treatment main() {
    let go = approval("start")
    let all = range(3) | each(n => sh("sleep 1", after: [go]) on pool(size: 1), width: 3) | collect()
  }`;
  const address = submitText("one_slot", program);
  const id = address.split("run=")[1];
  const ask = (/** @type {string[]} */ ...words) =>
    execFileSync(binary, [...words, "--service", service], { cwd: folder, encoding: "utf8" });
  await withPage(address, async (page) => {
    await see(page, "[aria-label='Critical path']", "known once the run has ended");
    await page.getByRole("button", { name: "Approve" }).first().waitFor();
    ask("submit", "--approve", id, "--wait");
    await see(page, ".path .note", "Its floor");
    await photograph(page, "path");
    /** @type {import("../page/api.js").CriticalPath} */
    const { seconds, stretches } = JSON.parse(ask("status", id, "--json")).critical_path;
    const named = (/** @type {string} */ what) => stretches.filter((it) => it.what === what).map(({ name }) => name);
    assert.deepEqual([...new Set(named("command"))].sort(), ["all[0]/sh", "all[1]/sh", "all[2]/sh"]);
    assert.deepEqual(named("approval"), ["go/ask"]);
    const rows = await page
      .locator(".path > div[title]")
      .evaluateAll((all) => all.map((it) => `${it.className} ${it.getAttribute("title")}`));
    const long = stretches.filter((it) => it.seconds >= seconds * 0.005);
    assert.deepEqual(
      rows,
      long.map(({ what, name }) => `${what} ${name}`),
    );
    for (const name of named("command")) await see(page, ".timeline rect.item", name);
    await page.locator(".path").getByRole("link", { name: "all[1]/sh" }).click();
    await see(page, "h1 a", "one_slot");
  });
});

test("a search finds the failing line in the middle of a long stdout that was piped", async () => {
  const program = `treatment main() {
    let shard = sh('''seq 200000; echo 'cart::total FAILED'; seq 100000; false''') on engine() | write("results")
  }`;
  await withPage(`${submitText("long_shard", program)}`, async (page) => {
    await see(page, ".heading .badge", "failed");
    await page.locator(".steps").getByRole("link", { name: "shard/sh" }).first().click();
    await page.getByRole("searchbox").fill("total FAILED");
    await see(page, "main", "cart::total FAILED");
  });
});
