import assert from "node:assert/strict";
import { test } from "node:test";
import { enter, launch, openTab } from "./harness/browser";
import { open } from "./harness/chairing";
import { scratchFolder, startNode } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { Tap } from "./harness/tap";

test("the door that a chair chose stays chosen when an older state was already on its way", async (t) => {
  const node = await startNode(t, scratchFolder(), "host");
  const page = await openTab(await launch(t));
  const tap = await Tap.on(page);
  let lastState: Buffer | undefined;
  let holding = false;
  tap.toPage = (message, notice) => {
    if (holding) return null;
    if (notice?.type === "meeting") lastState = message;
    return message;
  };
  await enter(page, node.page, "Ada");
  await open(page, "Chair");
  await eventually("the page has a state", async () => lastState !== undefined);

  holding = true;
  await page.getByLabel("Locked").click();
  // The title shows when the page has drawn this state, in which the door is still open.
  const older = { ...JSON.parse(lastState!.subarray(1).toString()), title: "An older state" };
  tap.tell(Buffer.concat([lastState!.subarray(0, 1), Buffer.from(JSON.stringify(older))]));
  await page.getByText(older.title).first().waitFor();
  assert.ok(await page.getByLabel("Locked").isChecked());
});
