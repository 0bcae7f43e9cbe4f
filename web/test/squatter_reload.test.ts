import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { ADA, browserOf } from "./harness/browser";
import { scratchFolder, startNode, stop } from "./harness/nodes";

test("whoever takes a stopped node's port learns nothing from a tab that is reloaded", async (t) => {
  const state = scratchFolder();
  const { child, page } = await startNode(t, state, "host");
  const tab = await browserOf(t, ADA);
  await tab.goto(page);
  await stop(child);

  const squatter = createServer().listen(Number(new URL(page).port), "127.0.0.1");
  t.after(() => squatter.close());
  await once(squatter, "listening");
  let overheard = "";
  squatter.on("request", (request, response) => {
    if (request.headers["sec-fetch-mode"] === "navigate") overheard = String(request.url).split("/")[1] ?? "";
    response.end();
  });
  await tab.reload();
  await tab.close();
  squatter.close();
  squatter.closeAllConnections();
  await once(squatter, "close");

  const { page: again } = await startNode(t, state, "host");
  const { status } = await fetch(new URL(`/${overheard}/`, again));
  assert.equal(status, 403, "the overheard token opens the page");
});
