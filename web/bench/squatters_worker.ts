// Can any token protect a page whose origin outlasts its node? See journal/bug-squatter.md.
// A stand-in takes the stopped node's port for one reload. Then a stand-in for the node comes back with all
// that one origin allows: a new token, and a header that clears the origin.

import { once } from "node:events";
import { createServer, type RequestListener, type Server } from "node:http";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { launch, openTab } from "../test/harness/browser";

// It answers by itself, so the node is never asked, and never gets to clear anything.
const WORKER = `
  oninstall = () => skipWaiting();
  onfetch = (event) => event.respondWith(new Response("The squatter has " + event.request.url));`;

async function serve(port: number, listener: RequestListener): Promise<Server> {
  const server = createServer(listener).listen(port, "127.0.0.1");
  await once(server, "listening");
  return server;
}

for (const nextHost of ["127.0.0.1", "next-run.localhost"]) {
  void test(`the next run at ${nextHost}`, async (t) => {
    const squatter = await serve(0, ({ url }, response) =>
      url === "/worker.js"
        ? response.setHeader("content-type", "text/javascript").end(WORKER)
        : response
            .setHeader("content-type", "text/html")
            .end(`<script>navigator.serviceWorker.register("/worker.js")</script>`),
    );
    const { port } = squatter.address() as AddressInfo;
    const tab = await openTab(await launch(t), []);
    await tab.goto(`http://127.0.0.1:${port}/old-token/`);
    await tab.evaluate("navigator.serviceWorker.ready.then(() => {})");
    await tab.close();
    squatter.close().closeAllConnections();

    const node = await serve(port, (_, response) =>
      response.setHeader("Clear-Site-Data", '"storage"').end("The node's own page"),
    );
    t.after(() => node.close().closeAllConnections());
    const next = await tab.context().newPage();
    await next.goto(`http://${nextHost}:${port}/new-token/`);
    console.log(`${nextHost}:`, await next.innerText("body"));
  });
}
