// Nodes that speak against each other to a guest: because they lie, or because they are behind.

import assert from "node:assert/strict";
import { webcrypto } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Bytes, Identity, macOf } from "../src/guest/keys";
import { type Order, Orders, readOrder } from "../src/guest/orders";
import { fromHex, Reader, toHex } from "../src/node/bytes";
import { type FakeNode, FOUNDING, keyOf, knowsRemoved, order, search } from "./harness/fake_hosts";

Object.defineProperty(globalThis, "crypto", { value: webcrypto });

const node = (rttMs: number, more: Partial<FakeNode> = {}): FakeNode => ({ rttMs, priceMs: 0, ...more });
const roll = (...listed: string[]) => ({
  pages: 1,
  page: 0,
  veiled: false,
  listed: listed.map((each) => each.slice(0, 32)),
});
const admit = (who: string, by?: string) => order({ kind: "certificate", who, until: Infinity }, by);

test("a guest takes the honest door of its link, though a removed member accuses that in turn", () => {
  const forged = [FOUNDING, order({ kind: "removal", who: keyOf(0) }, keyOf(1))];
  for (const orders of [[], forged]) {
    const nodes = [node(30, knowsRemoved([1])), node(5, { accuses: [0], orders })];
    const { world, hostAfter } = search(nodes, 2);
    assert.equal(hostAfter(60_000), 0, "the guest is kept out");
    assert.deepEqual([...world.hosts], [0]);
  }
});

test("two doors of the link that speak for a removed member do not outweigh one honest node", () => {
  const { world, hostAfter } = search([node(5), node(5), node(5), node(30, knowsRemoved([0, 1, 2]))], 4);
  hostAfter(60_000);
  assert.deepEqual([...world.hosts], [3]);
});

test("a node that has missed a host's admission neither keeps a guest from it nor draws one away", () => {
  for (const fromTheStart of [true, false]) {
    const door = order({ kind: "door", open: false, roll: roll(keyOf(0)) });
    const nodes = [node(30), node(5, { orders: [FOUNDING, door, admit(keyOf(1))] })];
    const { world, hostAfter } = search(nodes);
    if (!fromTheStart) hostAfter(10_000);
    const before = [...world.hosts];
    Object.assign(nodes[0]!, { accuses: [1], orders: [FOUNDING, door] });
    for (let second = 5; second < 60; second++) assert.equal(hostAfter(second === 5 ? 5000 : 1000), 1);
    if (!fromTheStart) assert.deepEqual([...world.hosts], before);
  }
});

test("an old order that is shown just as a guest takes its host does not draw it away", () => {
  const door = order({ kind: "door", open: false, roll: roll(keyOf(0)) });
  const nodes = [node(30), node(5, { orders: [FOUNDING, door, admit(keyOf(1))] })];
  const { world, hostAfter } = search(nodes, 2);
  while (hostAfter(100) === null && world.now < 10_000);
  Object.assign(nodes[0]!, { accuses: [1], orders: [FOUNDING, door] });
  world.lines.find((line) => line.key === keyOf(0))!.inquire(keyOf(1)); // it need not wait to be asked
  hostAfter(10_000);
  assert.deepEqual([...world.hosts], [1]);
});

test("a guest waits a little for a door that is catching up, and hears at once what that then learns", () => {
  for (const [afterMs, taken] of [
    [1800, false],
    [6000, true],
  ] as const) {
    const nodes = [node(30, { catchingUp: true }), node(5), node(5)];
    const { world, hostAfter } = search(nodes, 2);
    hostAfter(afterMs);
    Object.assign(nodes[0]!, { catchingUp: false }, knowsRemoved([1, 2]));
    assert.equal(hostAfter(1000), 0);
    assert.equal(world.hosts.size > 1, taken);
  }
});

const [ADA, MAL, EVE] = [keyOf(1), keyOf(2), keyOf(3)];
const isOut = (who: string, ...orders: Order[]) => new Orders([FOUNDING, ...orders]).shutOut(who, 1000);

test("of a removal and an admission the later counts, and only a chair's", () => {
  const [first, removal, again] = [admit(ADA), order({ kind: "removal", who: ADA }), admit(ADA, MAL)];
  const appointment = { kind: "appointment", who: MAL, chair: true, since: 0 } as const;
  assert(isOut(ADA, removal, first));
  assert(isOut(ADA, removal, again));
  assert(isOut(ADA, removal, again, order(appointment, MAL)));
  assert(!isOut(ADA, removal, again, order(appointment)));
  assert(isOut(ADA, removal, again, order(appointment), order({ ...appointment, chair: false })));
});

test("a dismissed chair can neither let itself in nor put another out, but what its dismissal names stands", () => {
  const appointment = order({ kind: "appointment", who: MAL, chair: true, since: 0 });
  const early = order({ kind: "removal", who: EVE }, MAL);
  const dismissal = order({ kind: "oldDismissal", who: MAL, roll: roll(early.fingerprint, keyOf(9)) });
  const removal = order({ kind: "removal", who: MAL });
  const late = order({ kind: "removal", who: ADA }, MAL);
  const all = [appointment, early, dismissal, removal, late, admit(MAL, MAL)];
  assert.deepEqual(
    [ADA, MAL, EVE].map((who) => isOut(who, ...all)),
    [false, true, true],
  );
  assert(!isOut(ADA, ...all, { ...late, witness: MAL }));
  assert(isOut(ADA, ...all, { ...late, witness: keyOf(9) }));
});

test("of a chair who is appointed again, only the orders of the new term count", () => {
  const appoint = (): Order => {
    const appointment = order({ kind: "appointment", who: MAL, chair: true, since: 0 });
    return { ...appointment, term: appointment.stamp };
  };
  const first = appoint();
  const dismissal = order({ kind: "oldDismissal", who: MAL, roll: roll() });
  const [second, third] = [appoint(), appoint()];
  const removal = order({ kind: "removal", who: ADA }, MAL);
  assert.deepEqual(
    [0, first.term, second.term].map((term) => isOut(ADA, first, dismissal, third, { ...removal, term })),
    [false, false, true],
  );
  assert(isOut(ADA, dismissal, { ...third, term: 0 }, removal), "as in an older log");
  assert(!isOut(ADA, first, dismissal, { ...removal, term: third.term }), "no chair can make a term up");
  assert(isOut(ADA, dismissal, { ...second, term: 0 }, third, removal), "also if it is appointed once more");
});

test("no witness bears out a dismissed chair's removal that is dated beyond any clock", () => {
  const appointment = order({ kind: "appointment", who: MAL, chair: true, since: 0 });
  const dismissal = order({ kind: "oldDismissal", who: MAL, roll: roll(EVE) });
  const removal = { ...order({ kind: "removal", who: ADA }, MAL), witness: EVE };
  const line = 2 ** 51 + dismissal.stamp;
  assert(isOut(ADA, appointment, dismissal, { ...removal, stamp: line }));
  assert(!isOut(ADA, appointment, dismissal, { ...removal, stamp: line + 1 }, admit(ADA)));
});

test("a dismissal voids nothing until all its pages are shown", () => {
  const appointment = order({ kind: "appointment", who: MAL, chair: true, since: 0 });
  const removal = order({ kind: "removal", who: EVE }, MAL);
  const { stamp } = order({ kind: "founding" });
  const [first, second] = [0, 1].map((page) => ({
    ...order({ kind: "oldDismissal", who: MAL, roll: { pages: 2, page, listed: [], veiled: false } }),
    stamp,
  })) as [Order, Order];
  assert(isOut(EVE, appointment, removal, first, first));
  assert(!isOut(EVE, appointment, removal, first, second));
});

// Counted, since a busy machine stretches time. The page judges ten times a second.
test("a node that shows thousands of orders makes the page look at each only a few times", () => {
  let looks = 0;
  const watched = (each: Order) =>
    new Proxy(each, { get: (target, field) => (looks++, Reflect.get(target, field)) });
  const appointment = order({ kind: "appointment", who: MAL, chair: true, since: 0 });
  const dismissal = order({ kind: "oldDismissal", who: MAL, roll: roll() });
  const shown = Array.from({ length: 1000 }, () => [
    appointment,
    dismissal,
    order({ kind: "removal", who: ADA }, MAL),
    order({ kind: "door", open: false, roll: roll() }, MAL),
  ]).flat();
  assert(!isOut(ADA, ...shown.map(watched)));
  assert(looks < 50 * shown.length, `${looks} looks`);
});

test("the latest door and link count, but for those on their rolls or with the link's ticket", () => {
  const locked = order({ kind: "door", open: false, roll: roll(ADA) });
  const open = order({ kind: "door", open: true, roll: roll() });
  const link = order({ kind: "oldLink", ticket: keyOf(7), roll: roll(ADA) });
  assert(isOut(EVE, locked) && !isOut(ADA, locked) && !isOut(EVE, open, locked));
  assert(isOut(EVE, locked, order({ kind: "certificate", who: EVE, until: 999 })));
  assert(isOut(EVE, link) && !isOut(ADA, link));
  assert(!isOut(EVE, link, order({ kind: "ticket", ticket: keyOf(7) }, EVE)));
  assert(isOut(EVE, link, order({ kind: "ticket", ticket: keyOf(6) }, EVE)));
});

const secret = fromHex("04fd099e2b3f8bf51a1c6005ee2d3ca22a9221a15fb3d3ab11532a2e0e02d760");

async function shutOutBy(all: Uint8Array, lastMember: number): Promise<number[]> {
  const orders: Order[] = [];
  for (const from = new Reader(all); !from.empty; ) {
    const ground = from.bytes(from.varint()).subarray(1) as Bytes;
    orders.push((await readOrder(ground, secret))!);
    for (const at of [1, 40, ground.length - 70, ground.length - 1]) {
      const changed = ground.slice();
      changed[at]! ^= 1;
      assert.equal(await readOrder(changed, secret), null);
    }
  }
  const shutOut = [];
  for (let member = 10; member <= lastMember; member++) {
    const { id } = await Identity.of(Uint8Array.from({ length: 32 }, (_, i) => (i ? 0 : member)));
    if (new Orders(orders).shutOut(id, 2000)) shutOut.push(member);
  }
  return shutOut;
}

async function judgeGrounds(file: string, mac: string): Promise<void> {
  const all = fromHex(readFileSync(file, "utf8").replace(/\s/g, ""));
  assert.equal(toHex(macOf(secret, all)), mac);
  assert.deepEqual(await shutOutBy(all, 16), [10, 11, 15, 16]);
}

// tests/guest/grounds_test.cpp makes these, prints them if they change, and finds the same members shut out.
test("the page reads what a node sends, judges it as the node does, and takes nothing that was changed", () =>
  judgeGrounds("test/grounds.hex", "a17f868f9e4bd9767a6a4a3078a5973a"));

test("so it does with the rolls of an older log, which are not veiled", () =>
  judgeGrounds("test/grounds_unveiled.hex", "20ec24ed2ff87e81d267a9d6ecafb316"));

test("and so it does with orders that name each other, closings and their amendments", async () => {
  const all = fromHex(readFileSync("test/grounds_by_name.hex", "utf8").trim().split(" ")[1]!);
  assert.deepEqual(await shutOutBy(all, 20), [10, 12, 13, 16, 17, 19, 20]);
});

test("and it reads an order's term", async () => {
  const ground = fromHex(readFileSync("test/ground_with_term.hex", "utf8").replace(/\s/g, ""));
  const { kind, stamp, term, fingerprint } = (await readOrder(ground.subarray(1) as Bytes, secret))!;
  assert.deepEqual(
    [kind, stamp, term, fingerprint],
    ["removal", 2000, 1500, "2c7ed02bc863b813bd72a9eccec51170"],
  );
});
