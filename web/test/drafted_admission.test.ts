// It is open: see journal/bug-gates-left-open.md.

import assert from "node:assert/strict";
import { test } from "node:test";
import { reviewDrafts } from "../src/guest/drafts";
import { fromHex } from "../src/node/bytes";

void test("a guest who chairs signs no admission for longer than it asked", () => {
  const [chair, ada] = ["1".repeat(64), "a".repeat(64)];
  const inTheYear2527 = "80808080808004";
  const draft = fromHex(`${chair}01fe${"00".repeat(12)}03${ada}0141${inTheYear2527}`);
  assert.throws(
    () => reviewDrafts([draft], { action: { do: "admit", who: ada }, chair, ticket: "", door: { waiting: [] } }),
    /another order/,
    "it signed an admission for centuries",
  );
});
