// Signing in through a proxy, which knows its users by a cookie.

/** @import { AddressInfo } from "node:net" @import { RequestListener } from "node:http" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { after, test } from "node:test";
import { PATIENCE_MS, cancel, folder, post, see, startServer, withPage } from "./harness.js";

const [SECRET, TOKEN] = ["the-secret-of-the-proxy", "the-token-of-a-robot"];

/** @param {RequestListener} answer */
async function listen(answer) {
  const server = createServer(answer).listen(0, "127.0.0.1");
  await once(server, "listening");
  after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`;
}

const proxy = await listen((incoming, outgoing) => {
  const user = /user=(\w+)/.exec(incoming.headers.cookie ?? "")?.[1];
  const headers = { ...incoming.headers, ...(user ? { "x-user": user, "offshoot-proxy-secret": SECRET } : {}) };
  const forwarded = request(`${service}${incoming.url}`, { method: incoming.method, headers, agent: false }, (answer) =>
    answer.pipe(outgoing.writeHead(answer.statusCode ?? 502, answer.headers)),
  );
  incoming.pipe(forwarded.on("error", () => outgoing.destroy()));
});
const files = { secret: SECRET, users: "ana build", tokens: `${TOKEN} robot build` };
for (const [name, text] of Object.entries(files)) writeFileSync(join(folder, name), text);
const signIn = ["--user-header=X-User", "--proxy-secret-file=secret", "--user-file=users", `--public-url=${proxy}`];
const usual = ["--listen=127.0.0.1:0", "--data=own", "--token-file=tokens", "--concurrency=0"];
const service = await startServer("serve", ...usual, ...signIn);

test("a listed user needs no token, and another site can't act in their name", async () => {
  const id = await post(service, TOKEN, { program: "p", files: { p: `treatment main() { sh("true") }` } });
  const order = `${proxy}/v1/runs/${id}/cancel`;
  // Cookies ignore ports, so the browser sends the proxy's with this one's form.
  const otherSite = await listen((_, outgoing) =>
    outgoing
      .setHeader("content-type", "text/html")
      .end(`<form method="post" action="${order}"><button>Go</button></form>`),
  );
  await withPage(`${proxy}/#run=${id}`, async (page) => {
    const become = async (/** @type {string} */ value) => {
      await page.context().addCookies([{ name: "user", value, url: proxy }]);
      await page.reload();
    };
    await see(page, ".sign-in");
    await become("bob");
    await see(page, "#notice", "`bob` has signed in, but");
    await become("ana");
    await see(page, "#user", "ana");
    assert.ok(await page.locator("#sign-out").isHidden());

    const other = await page.context().newPage();
    other.setDefaultTimeout(PATIENCE_MS);
    await other.goto(otherSite);
    const [answer] = await Promise.all([other.waitForResponse(order), other.click("button")]);
    assert.equal(answer.status(), 403);
    await other.close();

    await page.reload();
    await see(page, ".heading .badge", "queued");
    await cancel(page);
    await see(page, ".facts div", /^Cancelled byana$/);
  });
});
