// An open bug: see docs/known-issues.md.

import assert from "node:assert/strict";
import { test } from "node:test";
import { launch, openTab } from "./harness/browser";
import { startPair, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

void test("somebody with --name who is in the lobby does not attend", async (t) => {
  const { guest, guestState } = await startPair(t, "Ben");
  const page = await openTab(await launch(t));
  await page.goto(guest.page);
  await page.getByLabel("Your name").waitFor();
  const rows = await eventually("it is whole", () => tidemesh(guestState, "attendance").catch(() => ""));
  assert.ok(!rows.includes('"Ben"'), "he attends before Join");
});
