// Expected to fail: see journal/bug-firefox-guest-by-name.md. Run it with ./isolated, and guest_names.hosts as /etc/hosts.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { openFirefox } from "./harness/firefox";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { startNode, stop } from "./harness/nodes";
import { eventually } from "./harness/patience";

test("a link with a DNS name holds for a guest in Firefox when its host has moved", async (t) => {
  const before = await startMember(t, "Ada", "host", "--door", "call.example:7400");
  const link = guestLink(await invitationOf(before));
  await stop(before.child);
  await startNode(t, before.state, "host", "--listen", "203.0.113.200:7400");
  const fox = await openFirefox(t);
  // The browser itself can look the name up.
  const site = createServer((_, answer) => answer.end("fine")).listen(8080, "203.0.113.200");
  t.after(() => (site.close(), site.closeAllConnections()));
  await fox.goto("http://call.example:8080/");
  await fox.goto(link);
  const isIn = (text: string) => text.includes("Nobody else is here yet");
  const text = () => fox.evaluate(() => document.body.innerText);
  await eventually("the page is in, or says why not", async () => {
    const shown = await text();
    return isIn(shown) || shown.includes("open the link in Chrome or Edge");
  });
  await sleep(10_000); // it keeps trying
  assert(isIn(await text()), "Firefox does not get in by the name");
});
