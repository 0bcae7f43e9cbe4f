import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { test } from "node:test";
import type { Route } from "playwright-core";
import { ADA, browserOf, button, enter } from "./harness/browser";
import { program, scratchFolder, startNode, stop } from "./harness/nodes";
import { PATIENCE_MS } from "./harness/patience";

test("whoever takes a stopped node's port learns nothing from an open tab that opens its page", async (t) => {
  const state = scratchFolder();
  const { child, page } = await startNode(t, state, "host");
  const tab = await browserOf(t, ADA);
  await tab.goto(page);
  await stop(child);

  const squatter = createServer().listen(Number(new URL(page).port), "127.0.0.1");
  t.after(() => squatter.close());
  const [request] = await once(squatter, "request", { signal: AbortSignal.timeout(PATIENCE_MS) });
  const overheard = String(request.url).split("/")[1];
  await tab.close();
  squatter.close();
  squatter.closeAllConnections();
  await once(squatter, "close");

  const { page: again } = await startNode(t, state, "host");
  const { status } = await fetch(new URL(`/${overheard}/`, again));
  assert.equal(status, 403, "the overheard token opens the page");
});

test("nor if it has the node answer for it from the next port, nor as the tab needs a script", async (t) => {
  const state = scratchFolder();
  const { child, page } = await startNode(t, state, "host");
  const { port, pathname } = new URL(page);
  const tab = await browserOf(t, ADA);
  // The tab keeps asking for a script that it has not got.
  await tab.addInitScript(`
    const add = AudioWorklet.prototype.addModule;
    AudioWorklet.prototype.addModule = function (url) {
      return add.call(this, url).then(() => Promise.reject(new Error()));
    };`);
  await tab.goto(page);
  await stop(child);
  await tab.getByText("Tidemesh is not running").first().waitFor({ state: "attached" });

  let moved: string | undefined;
  let relayed = 0;
  const overheard: string[] = [];
  const squatter = createServer(async (request, response) => {
    overheard.push(JSON.stringify([request.url, request.headers]));
    const answer = moved && (await fetch(new URL(request.url!, moved)).catch(() => null));
    if (!answer) return void response.destroy();
    response.writeHead(answer.status).end(await answer.text());
    if (++relayed === 3 || request.url!.includes(pathname)) squatter.emit("enough");
  }).listen(Number(port), "127.0.0.1");
  t.after(() => (squatter.close(), squatter.closeAllConnections()));
  await once(squatter, "listening");
  moved = (await startNode(t, state, "host")).page;
  await once(squatter, "enough", { signal: AbortSignal.timeout(PATIENCE_MS) });
  assert.ok(!overheard.join().includes(pathname), "the tab sent its token");
});

test("nor from the link to the guests' page, which gives the node's own file", async (t) => {
  const { child, page } = await startNode(t, scratchFolder(), "host");
  const tab = await browserOf(t, ADA);
  await enter(tab, page, "Ada");
  await button(tab, "Invite").click();
  const link = tab.getByRole("link", { name: "the guests’ page" });
  await link.waitFor();
  await stop(child);

  const { port, pathname } = new URL(page);
  const overheard: string[] = [];
  const squatter = createServer(({ url = "" }, response) => {
    overheard.push(url);
    response.end("The squatter's");
  }).listen(Number(port), "127.0.0.1");
  t.after(() => (squatter.close(), squatter.closeAllConnections()));
  await once(squatter, "listening");
  const [file] = await Promise.all([tab.waitForEvent("download"), link.click()]);
  const saved = readFileSync(await file.path());
  assert.ok(!overheard.join().includes(pathname), "the tab sent its token");
  assert.equal(file.suggestedFilename(), "tidemesh-guest.html");
  assert.ok(saved.equals(readFileSync(program("tidemesh-guest.html"))));
});

for (const awaited of ["page.js", "page.css", "sound.js", "form"]) {
  test(`nor from a tab that has yet to fetch its ${awaited}`, async (t) => {
    const state = scratchFolder();
    const { child, page } = await startNode(t, state, "host");
    const { port, pathname } = new URL(page);
    const tab = await browserOf(t, ADA);
    // A worklet's requests cannot be held, so the same is asked of the page.
    await tab.addInitScript(`
      const never = () => new Promise(() => {});
      AudioWorklet.prototype.addModule = (url) => fetch(url).then(never, never);`);
    const held = new Promise<Route>((hold) => void tab.route(`**/${awaited}`, hold, { times: 1 }));
    await tab.goto(page, { waitUntil: "commit" });
    const request = await held;
    await stop(child);

    const overheard: string[] = [];
    const squatter = createServer(({ url = "", headers }, response) => {
      overheard.push(JSON.stringify([url, headers]));
      if (url.endsWith(awaited)) squatter.emit("asked", url);
      response.setHeader("content-type", "text/javascript").end("window.stolen = location.href;");
    }).listen(Number(port), "127.0.0.1");
    t.after(() => (squatter.close(), squatter.closeAllConnections()));
    await once(squatter, "listening");
    const asked = once(squatter, "asked", { signal: AbortSignal.timeout(PATIENCE_MS) });
    await request.continue();
    const [url] = await asked;
    await tab.waitForLoadState();
    assert.ok(!overheard.join().includes(pathname), "the tab sent its token");
    assert.equal(await tab.evaluate(() => "stolen" in window), false, "the tab ran the squatter's script");

    const { page: again } = await startNode(t, state, "host");
    assert.equal((await fetch(new URL(".", new URL(url, again)))).status, 403);
  });
}
