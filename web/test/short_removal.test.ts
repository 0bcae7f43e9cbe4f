import assert from "node:assert/strict";
import { test } from "node:test";
import { startPair, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

void test("a member who is removed and let back in has two visits", async (t) => {
  const { hostState, guestState } = await startPair(t, "Ben");
  const visits = async (at: string): Promise<string[]> =>
    (await tidemesh(at, "attendance").catch(({ stdout }: { stdout: string }) => stdout)).match(/^"Ben".*/gm) ?? [];
  const isOpen = (row: string): boolean => row.split(",")[4] === "";
  await eventually("he attends", async () => (await visits(hostState)).some(isOpen));
  await tidemesh(hostState, "chair", "remove", "Ben");
  await eventually("his node has ended the visit", async () => (await visits(guestState)).some((row) => !isOpen(row)));
  await tidemesh(hostState, "chair", "admit", "Ben");
  await eventually("he is back", async () => (await visits(guestState)).some(isOpen));
  assert.equal((await visits(guestState)).length, 2, "the removal has left no gap");
});
