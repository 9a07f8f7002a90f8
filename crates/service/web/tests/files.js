// Finding, opening and linking a run's files.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { folder, photograph, press, see, submitText, withPage } from "./harness.js";

test("each output can be found, opened, linked and saved, and a page among them doesn't run", async () => {
  const markup = `<h1>made</h1><script>localStorage.clear()</script>`;
  writeFileSync(join(folder, "made.html"), markup);
  writeFileSync(join(folder, "run.png"), readFileSync(join(import.meta.dirname, "../../../../docs/images/run.png")));
  const program = `treatment main() {
    sh('''cp made.html 'a #?%.html'; seq 99999 > long; : > empty''', files: read_files("made.html"),
      keep: ["a *", "long", "empty"]).files | write_files("site")
    read("run.png") | write("site.png")
  }`;
  await withPage(submitText("site", program, "--upload=made.html", "--upload=run.png"), async (page) => {
    const open = (/** @type {string} */ name) => page.locator(".files").getByRole("link", { name }).click();
    await see(page, ".files tr:nth-child(4)");
    await photograph(page, "files");
    await page.getByLabel("Search files").fill("HTML");
    await see(page, ".files tbody tr:only-child", "site/a #?%.html");
    await open("site/a #?%.html");
    await see(page, ".file pre", markup);
    await page.reload();
    await see(page, ".file pre", markup);
    const [saved] = await Promise.all([page.waitForEvent("download"), press(page, "Save")]);
    assert.equal(readFileSync(await saved.path(), "utf8"), markup);
    for (const [name, selector, text] of [
      ["site.png", ".file canvas", ""],
      ["site/long", ".card", "The first 256 kB of 589 kB"],
      ["site/empty", ".file", "It is empty"],
    ]) {
      await page.locator("h1 a").click();
      await open(name);
      await see(page, selector, text);
    }
    await page.goto(page.url().replace(/file=.*/, "file=../program"));
    await see(page, ".file", "no such file");
  });
});

test("a run says where outputs are that it doesn't hold", async () => {
  await withPage(submitText("outside", `treatment main() { "a" | bytes() | write("outside") }`), async (page) => {
    await see(page, "[aria-label=Files]", "1 output went outside the run's own folder");
    await see(page, ".files", /^None\.$/);
    await see(page, ".steps", /^None\.$/);
  });
});

test("the failed tests past the twentieth are in a report that the step leads to", async () => {
  const cases = `for n in $(seq 25); do echo "<testcase name='case_$n'><failure/></testcase>"; done`;
  const program = `treatment main() {
    let unit = sh('''(echo '<testsuite>'; ${cases}; echo '</testsuite>') > r.xml; false''', reports: ["r.xml"])
  }`;
  await withPage(submitText("many_failures", program), async (page) => {
    await page.getByRole("link", { name: "And 5 more" }).click();
    await page.getByRole("link", { name: "commands.reports/unit/sh/1/r.xml" }).click();
    await see(page, ".file pre", "case_25");
  });
});

test("a failed command's artifacts can be opened and linked, and a page among them doesn't run", async () => {
  writeFileSync(join(folder, "shot.png"), readFileSync(join(import.meta.dirname, "../../../../docs/images/run.png")));
  const program = `treatment main() {
    let ui = sh('''cp shot.png cart.png; echo '<script>localStorage.clear()</script>' > trace.html; false''',
      files: read_files("shot.png"), artifacts: ["*.png", "*.html"]) on engine()
  }`;
  await withPage(submitText("screenshots", program, "--upload=shot.png"), async (page) => {
    await see(page, ".files tr:nth-child(2)", /trace\.htmlartifact/);
    await page.getByRole("link", { name: "commands.artifacts/ui/sh/1/cart.png" }).click();
    await see(page, ".file canvas");
    await page.goto(page.url().replace("cart.png", "trace.html"));
    await see(page, ".file pre", "<script>");
    await page.reload();
    await see(page, ".file pre", "<script>");
  });
});
