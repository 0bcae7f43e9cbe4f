// An open bug: see journal/bug-false-host.md.

import assert from "node:assert/strict";
import { test } from "node:test";
import { search } from "./harness/fake_hosts";

test("a guest takes the honest door of its link, though a removed member accuses that in turn", () => {
  const honest = { rttMs: 30, priceMs: 0, accuses: [1] };
  const removed = { rttMs: 30, priceMs: 0, accuses: [0] };
  assert.equal(search([honest, removed], 2).hostAfter(60_000), 0, "the guest is kept out");
});
