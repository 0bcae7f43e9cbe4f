import assert from "node:assert/strict";
import { test } from "node:test";
import { enter, launch, openTab } from "./harness/browser";
import { startPair, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

test("the chat marks a writer's id once two go by one name", async (t) => {
  const { host, hostState, guestState } = await startPair(t, "José");
  const page = await openTab(await launch(t));
  const marks = () => page.locator("#chat-list .mark").allTextContents();
  await enter(page, host.page, "Ada");
  await page.keyboard.press("c");
  await tidemesh(guestState, "chat", "Agreed");
  await eventually("it is shown", async () => (await marks()).length === 1);
  assert.deepEqual(await marks(), [""]);

  await page.getByRole("button", { name: "Leave", exact: true }).click();
  await enter(page, host.page, "jose");
  await page.keyboard.press("c");
  await page.getByLabel("Write to everybody").fill("Not agreed");
  await page.keyboard.press("Enter");
  await eventually("both are marked", async () => (await marks()).filter(Boolean).length === 2);
  const printed = (await tidemesh(hostState, "chat")).match(/\b[0-9a-f]{8}\b/g);
  assert.deepEqual(await marks(), printed);
});
