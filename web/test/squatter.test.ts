import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { ADA, browserOf } from "./harness/browser";
import { scratchFolder, startNode, stop } from "./harness/nodes";
import { eventually, PATIENCE_MS } from "./harness/patience";

test("whoever takes a stopped node's port learns nothing from an open tab that opens its page", async (t) => {
  const state = scratchFolder();
  const { child, page } = await startNode(t, state, "host");
  const tab = await browserOf(t, ADA);
  // A tab that is still loading gives its address away: that is known.squatter-reload.
  await tab.addInitScript(`
    const add = AudioWorklet.prototype.addModule;
    AudioWorklet.prototype.addModule = function (url) {
      return add.call(this, url).then(() => void (window.hasWorklet = true));
    };`);
  await Promise.all([
    tab.waitForResponse(/\/form$/),
    tab.waitForResponse(
      (each) => each.url().endsWith("/logo.svg") && each.request().resourceType() === "other",
    ),
    tab.goto(page),
  ]);
  await eventually("it has its worklet", () => tab.evaluate(() => "hasWorklet" in window));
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
