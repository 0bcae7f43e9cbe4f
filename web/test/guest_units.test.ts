// The guest's rules, in virtual time where they have any.

import assert from "node:assert/strict";
import { createHash, webcrypto } from "node:crypto";
import { test } from "node:test";
import { Author } from "../src/guest/author";
import { ToldDate } from "../src/guest/told_date";
import { deriveKey, Identity } from "../src/guest/keys";
import type { Line } from "../src/guest/line";
import { readOrder } from "../src/guest/orders";
import { RoundTrip } from "../src/guest/round_trip";
import { concat, fromHex, Reader } from "../src/node/bytes";
import { type FakeNode, knowsRemoved, search } from "./harness/fake_hosts";

Object.defineProperty(globalThis, "crypto", { value: webcrypto });

const DEADLINE_MS = 150;

const SOME = (): FakeNode[] => [
  { rttMs: 90, priceMs: 0 },
  { rttMs: 10, priceMs: 100 },
  { rttMs: 30, priceMs: 5 },
  { rttMs: 5, priceMs: Infinity },
  { rttMs: 40, priceMs: 10 },
];

test("a guest raises its hand again at a new host, unless it has seen a chair lower it", async () => {
  const secret = createHash("sha256").digest();
  const invitation = { text: "", secret, deadlineMs: DEADLINE_MS, doors: [], ticket: null };
  const identity = await Identity.of(secret);
  const author = new Author(identity, invitation, "Ben");
  /** Besides its pass. */
  async function signalsAtNewHost() {
    const sent: Uint8Array[] = [];
    const greeting = { host: identity.id, hostRun: 1, run: 2 };
    const send = (message: Uint8Array) => sent.push(message);
    author.arrive({ greeting, fingerprint: secret, stamp: 0, send } as unknown as Line);
    author.followHand(false);
    author.restate();
    await author["queue"];
    return sent.length - 1;
  }
  author.setSignal("hand", true);
  assert.equal(await signalsAtNewHost(), 1);
  author.followHand(true);
  assert.equal(await signalsAtNewHost(), 1);
  author.followHand(true);
  author.followHand(false);
  assert.equal(await signalsAtNewHost(), 0);
  author.setSignal("hand", true);
  assert.equal(await signalsAtNewHost(), 1);
});

test("a page numbers each pass above its last, whatever stamp a host tells it", async (t) => {
  const now = 1_800_000_000_000;
  t.mock.method(Date, "now", () => now);
  const secret = createHash("sha256").digest();
  const identity = await Identity.of(secret);
  const endOf9999 = Date.UTC(9999, 11, 31, 23, 59, 59);
  async function stampOfPass(stamp: number) {
    const author = new Author(
      identity,
      { text: "", secret, deadlineMs: DEADLINE_MS, doors: [], ticket: null },
      "Ben",
    );
    const sent: Uint8Array[] = [];
    const greeting = { host: identity.id, hostRun: 1, run: 2 };
    const send = (message: Uint8Array) => sent.push(message);
    author.arrive({ greeting, fingerprint: secret, stamp, send } as unknown as Line);
    await author["queue"];
    const from = new Reader(sent[0]!.subarray(1));
    from.bytes(32 + 4 + 4); // its key and the two runs
    return from.varint();
  }
  // Each is a page that has been loaded afresh.
  const first = await stampOfPass(now);
  assert(first >= now && first < now + 1000);
  for (const [place, told] of [0, endOf9999 + now, 2 ** 52].entries())
    assert.equal(await stampOfPass(told), first + place + 1);
});

test("a date that has waited on its way misdates nothing, and one that is set back is followed", () => {
  let clock = 0;
  const date = new ToldDate(() => clock, 2);
  date.read(50_000);
  clock += 10_000;
  date.read(51_000);
  assert.equal(date.now(), 60_000);
  date.read(51_000);
  assert.equal(date.now(), 51_000);
});

void test("a guest's messages have the members' date while its clock is set, and after a sleep", async (t) => {
  const HOUR_MS = 3_600_000;
  let [date, stopwatch, error] = [1_800_000_000_000, 0, -HOUR_MS];
  t.mock.method(Date, "now", () => date + error);
  t.mock.method(performance, "now", () => stopwatch);
  const secret = createHash("sha256").digest();
  const invitation = { text: "", secret, deadlineMs: DEADLINE_MS, doors: [], ticket: null };
  const author = new Author(await Identity.of(secret), invitation, "Ben");
  function check(when: string, isTold: boolean): void {
    [date, stopwatch] = [date + 500, stopwatch + 500];
    if (isTold) author.followDate(date);
    assert.equal(author.say("Hello").stamp, date, when);
  }
  check("with a slow clock", true);
  date += 2 * HOUR_MS;
  check("after a sleep, which stops the page's own clock", false);
  check("once the date is told again", true);
  error = 0;
  check("as the clock is set right", false);
  check("afterwards", true);
  date += HOUR_MS;
  check("after a sleep with a right clock", false);
});

void test("a guest signs no caption that would pass for one that is numbered by its end", async () => {
  const secret = createHash("sha256").digest();
  const invitation = { text: "", secret, deadlineMs: DEADLINE_MS, doors: [], ticket: null };
  const author = new Author(await Identity.of(secret), invitation, "Ben");
  const sent: Uint8Array[] = [];
  author["line"] = { send: (message: Uint8Array) => sent.push(message) } as unknown as Line;
  const caption = { do: "caption", order: "00".repeat(8), speaker: "", text: "One", done: true } as const;
  for (const line of [8999, 9000, 9019, 9020]) author.caption({ ...caption, line, time: 5000, ago_ms: 4000 });
  await author["queue"];
  const stamps = sent.map((message) => new Reader(message.subarray(1 + 32)).varint());
  assert.deepEqual(stamps, [9000, 9001, 9020, 9000]);
});

test("a guest takes the cheapest node by price and delay, and the next within a second of its death", () => {
  const nodes = SOME();
  const { world, hostAfter } = search(nodes);
  assert.equal(hostAfter(2000), 2);
  assert.equal(hostAfter(10_000), 2);
  assert.equal(world.open, 2);
  nodes[2]!.dead = true;
  assert.equal(hostAfter(800), 4);
  hostAfter(10_000);
  nodes[4]!.dead = true;
  assert([0, 1].includes(hostAfter(800)!));
});

test("a guest that first found only far nodes moves to a near one, and then stops looking", () => {
  const nodes = Array.from({ length: 40 }, () => ({ rttMs: 110, priceMs: 5 }));
  nodes[39] = { rttMs: 20, priceMs: 30 };
  const { world, hostAfter } = search(nodes);
  assert.notEqual(hostAfter(2500) ?? 39, 39);
  assert.equal(hostAfter(8000), 39);
  assert.deepEqual([hostAfter(5000), world.open], [39, 2]);
});

test("a guest whose own line drops out stays with its host, or finds the meeting again", () => {
  const { world, hostAfter } = search(SOME());
  hostAfter(5000);
  for (const [outageMs, meanwhile] of [
    [2000, 2],
    [30_000, null],
  ] as const) {
    world.offline = true;
    assert.equal(hostAfter(outageMs), meanwhile);
    world.offline = false;
    assert.equal(hostAfter(3000), 2);
  }
});

test("a guest is told that there is no room only when there is none, and comes in when there is", () => {
  const nodes = Array.from({ length: 12 }, () => ({ rttMs: 50, priceMs: Infinity }));
  nodes[11]!.priceMs = 50;
  const lucky = search(nodes);
  assert.deepEqual([lucky.hostAfter(5000), lucky.world.toldFull], [11, false]);

  nodes[11]!.priceMs = Infinity;
  const { world, hostAfter } = search(nodes);
  assert.deepEqual([hostAfter(5000), world.toldFull], [null, true]);
  nodes[7]!.priceMs = 50;
  assert.equal(hostAfter(15_000), 7);
});

const row = (...rttsMs: number[]): FakeNode[] => rttsMs.map((rttMs) => ({ rttMs, priceMs: 0 }));

test("a guest leaves a host that is cut off, even if its standby is cut off with it", () => {
  for (const cut of [[1], [1, 2]]) {
    const nodes = row(30, 10, 15, 25, 30, 30);
    const { hostAfter } = search(nodes);
    assert.equal(hostAfter(10_000), 1);
    for (const [i, node] of nodes.entries()) {
      const reached = cut.includes(i) ? cut.length : nodes.length - cut.length;
      node.company = { reached, cutOff: cut.includes(i), lacking: cut.includes(i) };
    }
    const next = hostAfter(600)!;
    assert(!cut.includes(next));
    hostAfter(60_000);
    assert(!cut.includes(hostAfter(1000)!));
  }
});

test("but stays, and soon stops looking, if there is nothing better; and no boast draws it from a sound host", () => {
  const nodes = row(30, 10, 15, 25);
  const { world, hostAfter } = search(nodes);
  hostAfter(5000);
  nodes[2]!.company = { reached: 1000, cutOff: false, lacking: false };
  hostAfter(5000);
  for (const node of nodes) node.company = { reached: 4, cutOff: true, lacking: true };
  hostAfter(60_000);
  const before = world.dialled;
  hostAfter(60_000);
  assert.deepEqual([...world.hosts], [1]);
  assert(world.dialled - before <= 3);
});

test("a removed member is never a guest's host, though it is nearest and has doors of its own that speak for it", () => {
  for (const accuses of [[], [1]]) {
    const nodes = row(5, 250, 5, 5, 5, 5, 5, 5);
    const own = [0, 2, 3, 4, 5, 6, 7];
    for (const i of own) Object.assign(nodes[i]!, { names: own, accuses });
    Object.assign(nodes[1]!, { names: [] }, knowsRemoved(own));
    const { world, hostAfter } = search(nodes, 2);
    hostAfter(120_000);
    assert.deepEqual([...world.hosts], [1]);
  }
});

test("a guest leaves a host that is removed: at once, or soon if the standby is that host's own", () => {
  for (const [removed, withinMs] of [
    [[1], 1000],
    [[1, 2], 22_000],
  ] as [number[], number][]) {
    const nodes = row(30, 10, 15, 25);
    const { hostAfter } = search(nodes);
    assert.equal(hostAfter(5000), 1);
    for (const [i, node] of nodes.entries())
      if (!removed.includes(i)) Object.assign(node, knowsRemoved(removed));
    assert(!removed.includes(hostAfter(withinMs) ?? -1));
    assert(!removed.includes(hostAfter(10_000) ?? 1));
  }
});

test("a node that accuses all the others keeps no guest out", () => {
  for (const removed of [true, false]) {
    const nodes = row(5, 30, 30, 20);
    nodes[0]!.accuses = [1, 2, 3];
    if (removed) for (const node of nodes.slice(1)) Object.assign(node, knowsRemoved([0]));
    const { world, hostAfter } = search(nodes, 3);
    assert.notEqual(hostAfter(10_000), null);
    hostAfter(120_000);
    assert(!removed || !world.hosts.has(0));
  }
});

test("nor does it draw one from nearer nodes, though it is admitted itself", () => {
  const nodes = row(60, 30, 30, 20);
  nodes[0]!.accuses = [1, 2, 3];
  const { world, hostAfter } = search(nodes, 3);
  assert.notEqual(hostAfter(10_000) ?? 0, 0);
  hostAfter(120_000);
  assert(!world.hosts.has(0));
});

test("the organiser is known by a secret that is marked as proving its deadline, and by no other", async () => {
  const organiser = await Identity.of(new Uint8Array(32).fill(1));
  const salt = new Uint8Array(32).fill(2);
  const signed = concat([fromHex(organiser.id), Uint8Array.of(1, 0), salt]);
  const readWithChangeAt = async (place: number) => {
    const secret = deriveKey(salt, `tidemesh 1 meeting of ${organiser.id}`);
    secret[place]! ^= 1;
    const signature = await organiser.sign(deriveKey(secret, "tidemesh 1 entry"), signed);
    return readOrder(concat([Uint8Array.of(0), signed, signature]), secret);
  };
  assert.equal((await readWithChangeAt(24))?.kind, "founding");
  assert.equal(await readWithChangeAt(23), null);
});

test("two nodes behind one queue seem equally far, though one is pinged twice as often", () => {
  const [host, standby] = [new RoundTrip(), new RoundTrip()];
  for (let now = 0; now < 20_000; now += 100) {
    const sampleMs = now < 1000 ? 30 : 430;
    host.add(sampleMs, now);
    if (now % 200 !== 0) continue;
    standby.add(sampleMs, now);
    assert(host.ms < 1.06 * standby.ms, `${host.ms} and ${standby.ms} at ${now}`);
  }
  assert.deepEqual([host.ms, standby.ms], [430, 430]);
});

test("a guest stays with a host that is slow for a moment, and leaves one that stays slow", () => {
  const nodes = row(30, 35);
  const { world, hostAfter } = search(nodes);
  assert.equal(hostAfter(5000), 0);
  for (let i = 0; i < 20; i++) {
    nodes[0]!.rttMs = i % 2 ? 30 : 200;
    hostAfter(1000);
  }
  assert.deepEqual([...world.hosts], [0]);
  nodes[0]!.rttMs = 200;
  assert.equal(hostAfter(3000), 1);
});

test("a guest on whose line every host's own traffic queues moves ever more rarely, but at once from a dead host", () => {
  const nodes = row(30, 30, 30, 30);
  const { hostAfter } = search(nodes);
  let [host, moves] = [hostAfter(5000)!, 0];
  for (let ms = 0; ms < 600_000; ms += 100) {
    for (const [i, node] of nodes.entries()) node.rttMs = i === host ? 300 : 30;
    const next = hostAfter(100)!;
    [host, moves] = [next, moves + Number(next !== host)];
  }
  assert(moves <= 8, `${moves} moves`);
  nodes[host]!.dead = true;
  assert.notEqual(hostAfter(800) ?? host, host);
});

test("a guest's standby is on another line than its host, and takes over within 300 ms", () => {
  const nodes = row(10, 12, 40);
  for (const node of nodes.slice(0, 2)) node.site = "office";
  const { hostAfter } = search(nodes);
  assert.equal(hostAfter(10_000), 0);
  for (const node of nodes.slice(0, 2)) node.dead = true;
  assert.equal(hostAfter(300), 2);
});

test("a guest restarts its lines as soon as all are silent, and never while they answer", () => {
  const { world, hostAfter } = search(row(10, 12, 40));
  hostAfter(60_000);
  assert.equal(world.restarts, 0);
  world.offline = true;
  assert.deepEqual([hostAfter(250), world.restarts], [0, 2]);
});

test("a guest moves to a cheaper node when its host refers it there, and on no other node's word", () => {
  const nodes = row(10, 30, 32);
  const { hostAfter } = search(nodes);
  assert.equal(hostAfter(10_000), 0);
  for (const node of nodes.slice(0, 2)) node.priceMs = 60;
  nodes[1]!.refers = [2];
  assert.equal(hostAfter(10_000), 0);
  nodes[0]!.refers = [2];
  assert.equal(hostAfter(1500), 2);
});
