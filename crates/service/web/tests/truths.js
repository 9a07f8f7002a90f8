// What the page must not hide or misstate: why a run fails, and what became of an order.

import assert from "node:assert/strict";
import { test } from "node:test";
import { cancel, press, runProgram, see, service, startServer, submitText, token, withPage } from "./harness.js";

test("a failure that the program doesn't check comes first, and its test's name finds it", async () => {
  const report = `<testsuite><testcase name="refund"><failure/></testcase></testsuite>`;
  const item = `sh('''[ $N != 2 ] || { echo '${report}' > r.xml; false; }''', env: { N: n }, reports: ["r.xml"], check: false)`;
  runProgram(
    "unchecked",
    `let shards = range(4) | each(n => ${item})
    if (shards.status | filter(s => s != 0) | count()) > 0 { fail("some failed") }`,
  );
  await withPage(await startServer("view", "unchecked"), async (page) => {
    await see(page, ".steps tbody tr:first-child", /shards\[2\].*tolerated, exit 1/);
    await see(page, ".badge", "3 succeeded");
    await page.getByLabel("Search steps").fill("refund");
    await see(page, ".steps tbody tr:only-child", "shards[2]");
    await see(page, ".files a", "commands.reports/shards[2]");
  });
});

test("a failed step shows its own last line, though a note about its reports came after", async () => {
  runProgram("noted", `sh('''echo early >&2; echo no interpreter >&2; exit 1''', reports: ["r.xml"])`);
  await withPage(await startServer("view", "noted"), async (page) => {
    await see(page, ".steps .finding");
    const lines = await page.locator(".steps .finding").allInnerTexts();
    assert.deepEqual(lines, ["no interpreter", "[reports: no file matches]"]);
  });
});

test("a cancel is asked about and recorded, and the approval that it leaves isn't said to be open", async () => {
  const name = "production_in_every_region_at_once";
  await withPage(submitText("asked", `treatment main() { approval("${name}") }`), async (page) => {
    /** @type {string[]} */
    const orders = [];
    page.on("request", (request) => request.method() === "POST" && orders.push(request.url()));
    await page.route("**/graph", (route) => route.fulfill({ status: 500 }));
    await page.setViewportSize({ width: 360, height: 720 });
    await page.reload();
    await see(page, ".approvals button", "Approve");
    const cell = await page.locator(".approvals td").first().boundingBox();
    assert.ok(cell && cell.width > 250, "the name has the width of a phone");
    await press(page, "Cancel");
    await press(page, "Let it run");
    await cancel(page);
    await see(page, ".facts", /Cancelled bytoken-/);
    await see(page, ".approvals .badge", "the run ended first");
    assert.equal(orders.length, 1);
    await press(page, "Resume");
    await see(page, ".approvals .badge", "unanswered");
    assert.doesNotMatch(await page.locator(".facts").innerText(), /Cancelled by/);
    await press(page, "Reject");
    await press(page, `Reject ${name}`);
    await see(page, ".heading .badge", "failed");
    await press(page, "Resume");
    await see(page, "dialog", "was rejected for good");
  });
});

test("an order whose reply is lost shows what has happened, and a new run leads to its origin", async () => {
  const program = `treatment main(word: String) {
    sh('''printf '\\033[31m%s\\033[0m!' "$W"''', env: { W: word }, after: [approval("go")]) | stdout()
  }`;
  const address = submitText("unreplied", program, "word=red");
  await withPage(address, async (page) => {
    const cut = new Set();
    await page.route(/approvals$|rerun$/, async (route) => {
      const request = route.request();
      if (request.method() !== "POST" || cut.has(request.url())) return route.continue();
      cut.add(request.url());
      await route.fetch();
      await route.abort();
    });
    await press(page, "Approve");
    await press(page, "Approve go");
    await see(page, ".stdout span[style]", /^red$/);
    assert.equal(await page.locator(".stdout").innerText(), "red!");
    assert.equal((await page.locator(".trouble").allInnerTexts()).join(""), "");
    await page.getByRole("button", { name: "New run" }).dblclick();
    await page.getByLabel("word", { exact: true }).fill("blue");
    assert.equal(await page.locator("dialog").count(), 1);
    await press(page, "Start");
    await see(page, ".facts a", address.split("run=")[1]);
    await cancel(page);
    await see(page, ".heading .badge", "cancelled");
    assert.equal(cut.size, 2);

    await page.goto(`${service}/#search=unreplied`);
    await page.getByRole("button", { name: "Parameters" }).first().click();
    await see(page, ".runs tbody tr:first-child", "word=blue");
    assert.equal(await page.locator(".runs tbody tr").count(), 2);
  });
});

test("the form for a token that was refused doesn't offer to sign out", async () => {
  await withPage(`${service}/#token=not-${token}`, async (page) => {
    await see(page, ".sign-in");
    assert.ok(await page.locator("#sign-out").isHidden());
  });
});

test("an empty log doesn't say that nothing was printed, since stdout may have gone to another step", async () => {
  const program = `treatment main() { let shard = sh("echo FAILED; exit 1", check: false); shard | stdout() }`;
  await withPage(submitText("piped", program), async (page) => {
    await page.locator(".steps").getByRole("link", { name: "shard/sh" }).click();
    await see(page, ".log .empty", "Nothing was logged. A stdout that another step reads");
  });
});

test("a row of the critical path leads to its own item's log", async () => {
  const item = `sh('''sleep 1; echo "item $N" >&2''', env: { N: n })`;
  const program = `treatment main() { let all = range(3) | each(n => ${item}, width: 1, label: n => "linux") }`;
  await withPage(submitText("alike", program), async (page) => {
    await see(page, ".path .note", "Its floor");
    await page.locator(".path .command a").last().click();
    await see(page, ".log", "item 2");
  });
});
