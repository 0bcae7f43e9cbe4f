import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { ADA, browserOf } from "./harness/browser";
import { scratchFolder, startNode, stop } from "./harness/nodes";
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
  squatter.close().closeAllConnections();
  await once(squatter, "close");

  const { page: again } = await startNode(t, state, "host");
  const { status } = await fetch(new URL(`/${overheard}/`, again));
  assert.equal(status, 403, "the overheard token opens the page");
});
