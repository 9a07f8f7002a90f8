// Answering approvals and running a program again, and what the page shows for deciding on those.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { cancel, folder, photograph, see, service, submit, submitText, token, withPage } from "./harness.js";

test("a failed step shows its last line and its host, and a new run has the changed parameters", async () => {
  const program = `treatment main(code: Int, word: String, key: Secret, lines: Int = 1, end: String = "end") {
    sh('''seq "$LINES"; echo "$WORD \${#KEY} $END"''',
      env: { WORD: word, KEY: key, LINES: lines, END: end }) | stdout()
    sh('''printf 'noise\\n\\033[31m<b>no disk\\033[0m\\n\\n' >&2; exit "$CODE"''', env: { CODE: code }) on engine()
  }`;
  writeFileSync(join(folder, "key"), "eight ch");
  await withPage(submitText("again", program, "code=3", "word=<i>a=b", "key=file:key"), async (page) => {
    await see(page, ".steps .finding", /^<b>no disk$/);
    await see(page, ".steps td", "127.0.0.1");
    await page.getByRole("button", { name: "New run" }).click();
    await page.getByLabel("code", { exact: true }).fill("none");
    await page.getByRole("button", { name: "Start" }).click();
    await see(page, "dialog .trouble", "not a whole number");
    await page.getByLabel("code", { exact: true }).fill("0");
    await page.getByLabel("lines", { exact: true }).fill("30000");
    await photograph(page, "rerun");
    await page.getByRole("button", { name: "Start" }).click();
    await see(page, ".heading .badge", "succeeded");
    await see(page, ".stdout", /30000\s<i>a=b 8 end/);
    await see(page, "[aria-label=stdout]", "The last 64.0 kB of 169 kB");
    const [saved] = await Promise.all([
      page.waitForEvent("download"),
      page.getByRole("button", { name: "Save" }).click(),
    ]);
    assert.match(readFileSync(await saved.path(), "utf8"), /^1\n2\n[^]* end\n$/);
  });
});

test("a waiting run is approved on its page, and the next of its group says why it waits", async () => {
  const program = `treatment main() { approval("<b>live") | bytes() | stdout() }`;
  const [first, second] = [0, 1].map(() => submitText("gated", program, "--group=main"));
  await withPage(second, (page) => see(page, ".message", "ahead of it in the group `main`"));
  for (const [address, answer, status] of [
    [first, "Approve", "succeeded"],
    [second, "Reject", "failed"],
  ]) {
    await withPage(address, async (page) => {
      await see(page, ".message", "It waits for the approval of `<b>live`");
      await page.getByRole("button", { name: answer }).click();
      await page.getByLabel("Comment").fill("<i>looked at it");
      await photograph(page, "approval");
      await page.getByRole("button", { name: `${answer} <b>live` }).click();
      await see(page, ".heading .badge", status);
      await see(page, ".approvals td", /by token-.*<i>looked at it/);
    });
  }
});

test("a click that lands on the next approval's button answers nothing by itself", async () => {
  const program = `treatment main() { approval("production", after: [approval("staging")]) }`;
  await withPage(submitText("twice", program), async (page) => {
    const press = (/** @type {string} */ name) => page.getByRole("button", { name, exact: true }).click();
    await press("Approve");
    await press("Approve staging");
    await see(page, ".approvals td", "production");
    await press("Approve");
    await see(page, "dialog h2", "Approve production?");
    await page.keyboard.press("Enter");
    await press("Reject");
    await press("Reject production");
    await see(page, ".heading .badge", "failed");
  });
});

test("a step's failed tests are named, though another step ran after it", async () => {
  const report = `<testsuite><testcase name="fine"/><testcase name="adds"><failure message="&lt;b>off by one"/></testcase></testsuite>`;
  const program = `treatment main() {
    steps((test: '''echo '${report}' > r.xml; false''', tidy: (run: "echo tidied", when: "failed")), reports: ["r.xml"])
  }`;
  await withPage(submitText("reported", program), async (page) => {
    await see(page, ".steps .outcome", "in test");
    await see(page, ".steps .finding", "1 failed, 1 passed");
    await see(page, ".steps .finding", "adds: <b>off by one");
  });
});

test("the time of a run that is cancelled as it waits for an approval has that wait, which wasn't in the queue", async () => {
  await withPage(submitText("unanswered", `treatment main() { approval("go") }`), async (page) => {
    await see(page, ".heading .badge", "waiting");
    const cancelledAfter = Date.now() / 1000;
    await cancel(page);
    await see(page, ".facts", /Last in the queue[\d.]+ m?sTook[^a-z]*[ms].* with waits/);
    const id = page.url().match(/run=([0-9a-f]+)/)?.[1];
    const answer = await fetch(`${service}/v1/runs/${id}`, { headers: { authorization: `Bearer ${token}` } });
    assert.ok((await answer.json()).queued_at >= cancelledAfter);
  });
});

test("a new run takes each field as it stands, and a default only where that is chosen", async () => {
  const program = `treatment main(note: Option<String>, end: String = "-rc1", tag: String = "a\\"b", wait: Duration = 1500ms,
      ports: Map<Int, String> = [80: "http"], pair: { a: Int, b: Option<String> } = { a: 1, b: none }) {
    items([{ note: note, end: end, tag: tag, wait: wait, ports: ports, pair: pair }]) | to_json() | stdout()
  }`;
  await withPage(submitText("fields", program, "note=first"), async (page) => {
    await see(page, ".stdout", "first");
    const before = JSON.parse(await page.locator(".stdout").innerText());
    await page.getByRole("button", { name: "New run" }).click();
    await page.getByLabel("Default note").check();
    for (const name of ["end", "tag", "wait", "ports", "pair"]) await page.getByLabel(`Default ${name}`).uncheck();
    await page.getByLabel("end", { exact: true }).fill("");
    await photograph(page, "fields");
    await page.getByRole("button", { name: "Start" }).click();
    await see(page, ".stdout", '"end":""');
    assert.deepEqual(JSON.parse(await page.locator(".stdout").innerText()), { ...before, note: null, end: "" });
  });
});

test("a new run's form shows no value that it doesn't send", async () => {
  const program = `treatment main(source: String, suffix: String = "-beta", out: String = "{source}.out") {
    "[{source}] [{suffix}] [{out}]" | bytes() | stdout()
  }`;
  await withPage(submitText("shown", program, "source=src", "suffix=-rc1"), async (page) => {
    const field = (/** @type {string} */ name) => page.getByLabel(name, { exact: true });
    await see(page, ".stdout", "[src] [-rc1] [src.out]");
    await page.getByRole("button", { name: "New run" }).click();
    await field("Default suffix").check();
    await field("source").fill("lib");
    assert.deepEqual([await field("suffix").inputValue(), await field("out").inputValue()], ["", ""]);
    await field("source").press("Enter");
    await see(page, ".stdout", "[lib] [-beta] [lib.out]");
  });
});

test("a comment goes only with the answer that it was typed for, and one that comes too late is given back", async () => {
  const address = submitText("commented", `treatment main() { approval("a")\napproval("b")\napproval("c") }`);
  await withPage(address, async (page) => {
    const press = (/** @type {string} */ name) => page.getByRole("button", { name, exact: true }).click();
    const row = (/** @type {string} */ name) => page.locator(`.approvals tr[data-key=${name}]`);
    await row("a").getByRole("button", { name: "Reject" }).click();
    await page.getByLabel("Comment").fill("broken");
    await press("Don't answer");
    await row("b").getByRole("button", { name: "Approve" }).click();
    await press("Approve b");
    await see(page, ".approvals tr[data-key=b]", "approved");
    assert.doesNotMatch(await row("b").innerText(), /broken/);

    await row("c").getByRole("button", { name: "Approve" }).click();
    await page.getByLabel("Comment").fill("late");
    submit("--approve", address.split("run=")[1], "--approval", "c");
    await press("Approve c");
    await see(page, ".trouble", "your comment wasn't recorded: late");
    await cancel(page);
  });
});

test("the first wait in the queue is still shown after an approval", async () => {
  const hold = `treatment main() { sh("sleep 600") }`;
  const [ahead, address] = [hold, `treatment main() { approval("go") }`].map((program, at) =>
    submitText(`queued${at}`, program, "--group=queued"),
  );
  const submitted = Date.now();
  await withPage(ahead, async (page) => {
    await see(page, ".steps tr", /running.*\b[2-9](\.\d)? s|\d\d(\.\d)? s/);
    const seconds = (Date.now() - submitted) / 1000;
    await cancel(page);
    await page.goto(address);
    await see(page, ".heading .badge", "waiting");
    await page.getByRole("button", { name: "Approve" }).click();
    await page.getByRole("button", { name: "Approve go" }).click();
    await see(page, ".heading .badge", "succeeded");
    const shown = await page.locator(".facts div", { hasText: "Began after" }).locator("dd").innerText();
    assert.ok(/min/.test(shown) || (!/ms/.test(shown) && parseFloat(shown) >= seconds - 0.05), shown);
  });
});
