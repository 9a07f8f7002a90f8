// The view of the hosts, with a real orchestrator and two hosts at one address.

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { folder, photograph, post, see, startProcess, startServer, withPage } from "./harness.js";

const TOKEN = "a-token-for-everything";
const HOG = `treatment main(gate: String) {
  sh('''until [ -e "$GATE" ]; do sleep 0.1; done''', env: { GATE: gate }) on engine(tags: ["big"])
}`;

test("hosts have their names, loads and runs, and a run that finds them full says so", async () => {
  mkdirSync(join(folder, "keys"));
  for (const name of ["token", "keys/token"]) writeFileSync(join(folder, name), TOKEN);
  const orchestrator = await startServer("orchestrator", "--token-file=token", "--listen=127.0.0.1:0", "--warm=0");
  const names = ["<b>left", "right"];
  const usual = ["--token-file=keys/token", "--engines=1", "--tags=big"];
  names.forEach((name, index) => startProcess("host", orchestrator, `--name=${name}`, `--scratch=${index}`, ...usual));
  const engines = ["--orchestrator", orchestrator, "--orchestrator-token-file=token"];
  const url = await startServer("serve", "--listen=127.0.0.1:0", "--data=own", "--token-file=token", ...engines);
  const parameters = { gate: join(folder, "gate") };
  const hog = (/** @type {string} */ name) =>
    post(url, TOKEN, { program: "p", files: { p: HOG }, name, parameters, options: { lease: "120s" } });

  await withPage(`${url}/#token=${TOKEN}`, async (page) => {
    await page.getByRole("link", { name: "Hosts" }).click();
    for (const name of names) await see(page, ".hosts tr", new RegExp(`^${name}big.*engines: 0 of 1`));
    await see(page, ".waits", "No run waits.");
    for (const name of ["first", "second"]) {
      await hog(name);
      await see(page, ".hosts tr", new RegExp(`engines: 1 of 1.*${name}.* · 1 engine`));
    }
    await hog("third");
    await see(page, ".waits tr", /^third.*every host that could run it is full/);
    await photograph(page, "hosts");

    await page.getByLabel("Search hosts").fill("second");
    const host = await page.locator(".hosts tbody tr:only-child strong").textContent();
    assert.ok(host && names.includes(host));
    await page.getByRole("link", { name: "second" }).click();
    await see(page, ".steps td:last-child", host);

    writeFileSync(parameters.gate, "");
    await page.getByRole("link", { name: "Runs" }).click();
    for (const name of ["first", "second", "third"]) await see(page, ".runs tr", new RegExp(`^${name}.*succeeded`));
  });
});
