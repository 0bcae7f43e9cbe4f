// What a chair is told of somebody whose line is too long for the deadline. Run it with ./isolated.

import { test } from "node:test";
import { rowOf, startCall } from "./harness/troubles";

const DEADLINE_MS = 300;

test("a chair sees who is too far away, and only while they are", async (t) => {
  const call = await startCall(t, DEADLINE_MS);
  const { name, home } = await call.addViewer(t, "Ben", "node");
  const row = rowOf(call.chair, name, "They are too far away");
  await call.chair.locator(".verdict", { hasText: "4 people" }).waitFor();
  await home.setDelay(DEADLINE_MS + 40);
  await row.waitFor();
  await home.setDelay(2);
  await row.waitFor({ state: "detached" });
});
