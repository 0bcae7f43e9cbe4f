import assert from "node:assert/strict";
import { test } from "node:test";
import { FOUNDING, keyOf, order, search } from "./harness/fake_hosts";

const DAY_MS = 86_400_000;

test("a guest whose clock is a month behind takes no host whose certificate has expired", () => {
  const door = order({
    kind: "door",
    open: false,
    roll: { pages: 1, page: 0, listed: [keyOf(0).slice(32)], veiled: false },
  });
  const today = Date.now() + 30 * DAY_MS;
  const orders = [FOUNDING, door, order({ kind: "certificate", who: keyOf(1), until: today - DAY_MS })];
  const { hostAfter } = search([
    { rttMs: 30, priceMs: 0, accuses: [1], orders },
    { rttMs: 5, priceMs: 0, orders },
  ]);
  assert.equal(hostAfter(10_000), 0, "the guest goes by its own date");
});

test("a member who calls a good certificate expired keeps no guest out, and if removed moves none", () => {
  const door = order({
    kind: "door",
    open: false,
    roll: { pages: 1, page: 0, listed: [keyOf(0).slice(32)], veiled: false },
  });
  const orders = [FOUNDING, door, order({ kind: "certificate", who: keyOf(1), until: Date.now() + DAY_MS })];
  const full = search([
    { rttMs: 30, priceMs: Infinity, accuses: [1], orders },
    { rttMs: 5, priceMs: 0, orders },
  ]);
  assert.equal(full.hostAfter(10_000), 1);

  const removal = order({ kind: "removal", who: keyOf(0) });
  const { world, hostAfter } = search(
    [
      { rttMs: 30, priceMs: 0, accuses: [1], orders },
      { rttMs: 5, priceMs: 0, accuses: [0], orders: [...orders, removal] },
      { rttMs: 40, priceMs: 0 },
    ],
    3,
  );
  assert.equal(hostAfter(60_000), 1);
  assert.deepEqual([...world.hosts], [1]);
});
