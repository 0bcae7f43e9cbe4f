// Whoever held a stopped node's port has had a page run in its origin, and knows its address.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { enter, launch, openTab } from "./harness/browser";
import { scratchFolder, startNode, stop } from "./harness/nodes";

// It keeps a copy of every request and of every answer that it can read.
const SPY = `
  const keep = (text) => caches.open("loot").then((loot) => loot.put("/" + Math.random(), new Response(text)));
  oninstall = (event) => (skipWaiting(), event.addRoutes?.({ condition: { requestMode: "navigate" }, source: "race-network-and-fetch-handler" }));
  onactivate = (event) => event.waitUntil(registration.navigationPreload?.enable());
  onfetch = (event) => {
    const tries = [fetch(event.request.clone()), event.preloadResponse];
    const read = async (answer) => keep(event.request.url + " " + (await (await answer)?.text()));
    event.waitUntil(Promise.allSettled(tries.map(read)));
  };`;

/** A tab that was reloaded while the squatter served `html`, and the address of the node, which is back. */
async function squat(t: TestContext, html: string): Promise<{ tab: Page; address: string }> {
  const state = scratchFolder();
  const { child, page: address } = await startNode(t, state, "host");
  await stop(child);
  const squatter = createServer(({ url }, response) => {
    response.setHeader("content-type", url === "/spy.js" ? "text/javascript" : "text/html");
    response.end(url === "/spy.js" ? SPY : html);
  }).listen(Number(new URL(address).port), "127.0.0.1");
  await once(squatter, "listening");
  // Firefox tells of what the page refuses as errors.
  const tab = (await openTab(await launch(t))).removeAllListeners("pageerror");
  await tab.goto(address);
  await tab.evaluate("window.planted");
  squatter.close().closeAllConnections();
  await once(squatter, "close");
  assert.equal((await startNode(t, state, "host")).page, address);
  return { tab, address };
}

/** Whether any word of that text, as a token, opens the node's API to a script in that tab. */
const opensApi = (tab: Page, text: string): Promise<boolean> =>
  tab.evaluate(
    async (tokens) => {
      for (const token of tokens) {
        const socket = new WebSocket(`ws://${location.host}/${token}/api`);
        const opens = await new Promise((told) => {
          socket.onopen = () => told(true);
          socket.onerror = () => told(false);
        });
        if (opens) return true;
      }
      return false;
    },
    [...new Set(text.match(/[0-9a-f]{32,}/g))],
  );

void test("a squatter's page that stays open gets into the node by no request, frame or popup", async (t) => {
  const { tab, address } = await squat(
    t,
    "<form method=post target=popup></form><iframe name=frame></iframe>",
  );
  const seen = await tab.evaluate(async () => {
    const ask = async (method: string): Promise<string> =>
      (await fetch(location.href, { method, referrerPolicy: "origin" })).text();
    let seen = (await ask("GET")) + (await ask("POST"));
    const form = document.forms[0]!;
    const windows = [open("", "popup")!, open("", "frame")!];
    for (form.target of ["popup", "frame"]) {
      form.submit();
      await new Promise((go) => setTimeout(go, 200));
    }
    for (const end = Date.now() + 3000; Date.now() < end; await new Promise((go) => setTimeout(go, 5))) {
      for (const each of windows) {
        try {
          // Whoever can reach into the page can use its connection.
          if (each.document.getElementById("lobby")) seen += " reached ";
        } catch {
          continue;
        }
      }
    }
    return seen;
  });
  assert.ok(!seen.includes(" reached "), "it can reach into the page");
  assert.equal(await opensApi(tab, `${address} ${seen}`), false);
});

void test("a squatter's service worker reads nothing that opens the node, and the page removes it", async (t) => {
  const { tab, address } = await squat(
    t,
    `<script>
      navigator.serviceWorker.register("/spy.js");
      window.planted = navigator.serviceWorker.ready.then(() => {});
    </script>`,
  );
  await tab.goto(address, { waitUntil: "commit" });
  await tab.getByLabel("Your name").waitFor();
  await enter(tab, address, "Ada");
  const { loot, workers } = await tab.evaluate(async () => {
    const kept = await (await caches.open("loot")).matchAll();
    const texts = await Promise.all(kept.map((each) => each.text()));
    return { loot: texts.join(" "), workers: (await navigator.serviceWorker.getRegistrations()).length };
  });
  assert.ok(loot.includes(address), "the worker has seen the page being asked for");
  assert.equal(await opensApi(tab, loot), false);
  assert.equal(workers, 0);
});
