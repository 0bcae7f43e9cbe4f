import assert from "node:assert/strict";
import { test } from "node:test";
import { enter, launch, openTab } from "./harness/browser";
import { open } from "./harness/chairing";
import { startPair } from "./harness/nodes";

void test("the header counts a node that has --name and no page", async (t) => {
  const { host } = await startPair(t, "Ben");
  const page = await openTab(await launch(t));
  await enter(page, host.page, "Ada");
  await open(page, "People");
  await page.locator("#people li", { hasText: "Ben" }).waitFor();
  assert.match(await page.locator("#headcount").innerText(), /2 people/, "the header leaves him out");
});
