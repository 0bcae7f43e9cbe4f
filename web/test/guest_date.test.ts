// Expected to fail: see the README's known issues.

import assert from "node:assert/strict";
import { test } from "node:test";
import { FOUNDING, keyOf, order, search } from "./harness/fake_hosts";

const DAY_MS = 86_400_000;

test("a guest whose clock is a month behind takes no host whose certificate has expired", () => {
  const door = order({
    kind: "door",
    open: false,
    roll: { pages: 1, page: 0, listed: [keyOf(0).slice(32)] },
  });
  const today = Date.now() + 30 * DAY_MS;
  const orders = [FOUNDING, door, order({ kind: "certificate", who: keyOf(1), until: today - DAY_MS })];
  const { hostAfter } = search([
    { rttMs: 30, priceMs: 0, accuses: [1], orders },
    { rttMs: 5, priceMs: 0, orders },
  ]);
  assert.equal(hostAfter(10_000), 0, "the guest goes by its own date");
});
