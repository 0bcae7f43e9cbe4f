import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { enter, launch, openTab } from "./harness/browser";
import { start } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { look, pitch } from "./harness/senses";

test("the demo's link shows and sounds its speakers to a guest with no camera, and Ctrl-C gives a result", async (t) => {
  const flags = ["--speakers", "2", "--seconds", "3600", "--deadline-ms", "2000"];
  const { child, printed: link } = await start(t, "tidemesh-demo", flags, /http:\/\//);
  let printed = "";
  child.stdout.on("data", (text) => (printed += text));

  const page = await openTab(await launch(t), []);
  await enter(page, link, "Guest");
  await eventually("both are seen", async () => (await look(page, "Amara")) && look(page, "Mateo"));
  await eventually("one is heard", () => pitch(page));
  await page.locator(".tile.speaking").first().waitFor();
  await eventually("the demo's own listener has played some", () => / [1-9]\d* frames played/.test(printed));

  child.kill("SIGINT");
  assert.deepEqual(await once(child, "close"), [0, null]);
  assert.match(printed, /everyone +[1-9]\d* +\d+ +[\d.]+%/);
});
