// How long a node is kept from its own work while it bridges field lines whose users all talk at once. A client asks
// it the time, again and again: a frame that came at that moment would wait as long as the answer does.
// web/isolated bench/field_bridge.ts CORE [LINES] [SECONDS]
// The node, with all its threads, gets that one core. Run the rest on others.

import { once } from "node:events";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { request } from "../src/node/messages";
import { button, launch, openTab } from "../test/harness/browser";
import { guestLink, invitationOf, startMember } from "../test/harness/guests";
import { execute } from "../test/harness/nodes";
import { keepNotes, microphoneFlag } from "./field_line/voices";
import { owning, quantile, report } from "./script";

const [core = 0, lines = 10, seconds = 30] = process.argv.slice(2).map(Number);

await owning(async (owner) => {
  const bridge = await startMember(owner, "Bridge", "host");
  await execute("taskset", ["--all-tasks", "--cpu-list", "--pid", String(core), String(bridge.child.pid)]);
  const [link, browser] = [
    guestLink(await invitationOf(bridge)),
    await launch(owner, [await microphoneFlag()]),
  ];
  for (let i = 0; i < lines; i++) {
    const page = await openTab(browser);
    await page.addInitScript(keepNotes);
    await page.goto(link);
    await page.locator("#field-line").click();
    await page.getByLabel("Your name").fill(`Team ${i}`);
    await button(page, "Join meeting").click();
    await button(page, "Unmute").click();
  }
  await sleep(5000);

  const socket = connect(bridge.socket);
  owner.after(() => socket.destroy());
  socket.write(request.hello());
  await once(socket, "data");
  const waits: number[] = [];
  for (
    const end = performance.now() + 1000 * seconds;
    performance.now() < end;
    await sleep(50 * Math.random())
  ) {
    const askedAt = performance.now();
    socket.write(request.getClock());
    await once(socket, "data");
    waits.push(performance.now() - askedAt);
  }
  report(`${lines} lines, wait in ms`, {
    median: quantile(waits, 0.5),
    p90: quantile(waits, 0.9),
    p99: quantile(waits, 0.99),
    longest: quantile(waits, 1),
  });
});
