// A node that is given --name attends from its start, unless its person turns out to come through the lobby.

import assert from "node:assert/strict";
import { test } from "node:test";
import { enter, launch, openTab } from "./harness/browser";
import { startPair, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

/** Ben's rows in a whole attendance. */
async function visits(state: string): Promise<string[][]> {
  const rows = await eventually("it is whole", () => tidemesh(state, "attendance").catch(() => ""));
  return (rows.match(/^"Ben".*/gm) ?? []).map((row) => row.split(","));
}

void test("somebody with --name who comes through the lobby attends from Join", async (t) => {
  const { guest, hostState, guestState } = await startPair(t, "Ben");
  await eventually("he attends with no page", async () => (await visits(hostState)).length === 1);
  const page = await openTab(await launch(t));
  await page.goto(guest.page);
  await page.getByLabel("Your name").waitFor();
  for (const state of [guestState, hostState])
    await eventually("he does not attend before Join", async () => (await visits(state)).length === 0);

  await tidemesh(hostState, "chair", "door", "locked");
  const before = Math.floor(Date.now() / 1000) * 1000;
  await enter(page, guest.page, "Ben");
  await page.getByRole("heading", { name: "This meeting is locked" }).waitFor();
  assert.deepEqual(await visits(hostState), []);
  await tidemesh(hostState, "chair", "door", "open");
  await eventually("he attends once the door is open", async () => (await visits(hostState)).length > 0);
  const rows = await visits(hostState);
  assert.equal(rows.length, 1);
  assert.ok(Date.parse(rows[0]![3]!) >= before);
});

void test("one who has written by a command keeps that visit", async (t) => {
  const { guest, hostState, guestState } = await startPair(t, "Ben");
  await eventually("he attends", async () => (await visits(hostState)).length === 1);
  await tidemesh(guestState, "chat", "Good morning");
  const before = await visits(hostState);
  const page = await openTab(await launch(t));
  await enter(page, guest.page, "Ben");
  assert.deepEqual(await visits(hostState), before);
});
