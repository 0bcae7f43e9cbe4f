// What an origin for each run gains and costs, over one restart.

import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { enter, launch, openTab } from "../test/harness/browser";
import { scratchFolder, startNode, stop } from "../test/harness/nodes";

test("an origin for each run", async (t) => {
  const state = scratchFolder();
  const first = await startNode(t, state, "host");
  const tab = await openTab(await launch(t), []);
  await enter(tab, first.page, "Ada");
  await tab.context().grantPermissions(["camera"], { origin: new URL(tab.url()).origin });
  await tab.evaluate("localStorage.audioOnly = true");
  const kept = () =>
    tab.evaluate(async () => [
      (await navigator.permissions.query({ name: "camera" })).state,
      localStorage.getItem("audioOnly"),
    ]);
  console.log("the camera and a choice:", await kept());

  await stop(first.child);
  const away = tab.getByText("Tidemesh is not running").first();
  await away.waitFor();
  const standIn = createServer((_, response) => response.end());
  await once(standIn.listen(Number(new URL(first.page).port), "127.0.0.1"), "listening");
  const other = await tab.context().newPage();
  await other.goto(tab.url());
  standIn.close().closeAllConnections();

  await startNode(t, state, "host");
  await away.waitFor({ state: "hidden" });
  console.log("the open tab carries on");
  console.log("the old address gives", await other.evaluate(async () => (await fetch("key")).status));
  console.log("a reload gives", (await tab.reload())?.status());
  console.log("the camera and a choice:", await kept());
  console.log("a reload is back in the lobby:", await tab.waitForTimeout(2000).then(() => tab.isVisible("#lobby")));
  console.log("a bookmark gives", (await other.goto(first.page))?.status());
});
