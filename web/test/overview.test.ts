// What a chair is told of the others' troubles. Run it with ./isolated. bench/overview.ts times the same.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { assertAccessible } from "./harness/accessibility";
import { scratchFolder, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { rowOf, setCap, startCall } from "./harness/troubles";

test("a chair sees the whole call", async (t) => {
  const call = await startCall(t, 1000);
  const { chair, chairsNode, relay } = call;
  const guest = await call.addViewer(t, "<i>Carmen</i>", "guest");

  await t.test("and nobody is named while all is well", async () => {
    const verdict = chair.locator(".verdict", { hasText: "4 people, 1 in a browser" });
    await verdict.getByText("Everybody hears and sees well").waitFor();
    await chair.getByRole("rowheader", { name: "Miami" }).waitFor();
  });

  await t.test("and a member whose page is frozen, though its node gets everything", async (t) => {
    const { page, name } = await call.addViewer(t, "Dev", "member");
    assert(page);
    await page.locator('.tile[data-picture="live"]').first().waitFor();
    // Its node judges it only once it has said how well it plays.
    await page.evaluate(
      () =>
        new Promise<void>((told) => {
          WebSocket.prototype.send = new Proxy(WebSocket.prototype.send, {
            apply(send, socket, [message]: [Uint8Array]): void {
              send.call(socket, message);
              if (message[4] === 20) told();
            },
          });
        }),
    );
    const tools = await page.context().newCDPSession(page);
    await tools.send("Debugger.enable");
    await tools.send("Debugger.pause");
    await rowOf(chair, name, "Their computer cannot keep up").waitFor();
    await tools.send("Debugger.resume");
  });

  // Dev's computer has been switched off with its node running.
  const shown = (state: string) => tidemesh(state, "chair", "show");

  await t.test(
    "and a guest whose host is full, on the page, in the terminal and in the metrics",
    async () => {
      await setCap(relay, 900);
      await rowOf(chair, guest.name, "No host has room").waitFor();
      await assertAccessible(chair);
      await eventually("the terminal names her", async () =>
        /No host has room for them.*<i>Carmen/.test(await shown(chairsNode.state)),
      );
      await eventually("the metrics count her", async () =>
        (await tidemesh(chairsNode.state, "status", "--prometheus")).includes('troubled{cause="no_host"} 1'),
      );
    },
  );

  await t.test("and whether a larger call would work", async () => {
    await chair.getByRole("tab", { name: "Will it work?" }).click();
    await chair.getByLabel("People in all").fill("600");
    await chair.getByText("Not as it is").waitFor();
    await chair.getByText(/Start \d+ more relays near .?Miami/).waitFor();
    await assertAccessible(chair);
    const check = (...flags: string[]): Promise<string> =>
      tidemesh(chairsNode.state, "chair", "check", ...flags);
    await assert.rejects(check("--people", "600"), { stdout: /No: .*Start \d+ more relays near/s });
    await assert.rejects(check("--people", "5", "--guests", "6"), { stderr: /cannot be more/ });
  });

  await t.test("but nobody else does", async () => {
    assert.doesNotMatch(await shown(relay.state), /Reception/);
    assert.doesNotMatch(await tidemesh(relay.state, "status", "--prometheus"), /tidemesh_call/);
  });

  await t.test("and has a report, from the page, and after the node has stopped", async () => {
    const named = /Morning call.*<svg.*&#60;i&#62;Carmen.*No host has room.*Who was out of reach.*Dev/s;
    await chair.getByRole("tab", { name: "Reception" }).click();
    const [saved] = await Promise.all([
      chair.waitForEvent("download"),
      chair.getByText("Download a report").click(),
    ]);
    assert.match(readFileSync(await saved.path(), "utf8"), named);
    await stop(chairsNode.child);
    const file = `${scratchFolder()}/report.html`;
    await tidemesh(chairsNode.state, "chair", "report", file);
    assert.match(readFileSync(file, "utf8"), named);
    await assert.rejects(tidemesh(chairsNode.state, "chair", "report", file), /is there already/);
  });
});
