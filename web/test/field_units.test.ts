// What a page sends up a field line, in virtual time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { LongPackets } from "../src/field/long_packets";
import { Pace } from "../src/field/pace";
import { Post } from "../src/field/post";
import { POST_CHANNEL } from "../src/field/terms";
import type { Carrier } from "../src/guest/association";
import { type Attempt, Dialling } from "../src/guest/dialling";
import { concat, Reader } from "../src/node/bytes";

let now = 0;
performance.now = (): number => now;

/** Writes those messages, and gives what is sent in so many seconds. */
function post(messages: [id: number, bytes: number][], seconds: number, isSpeaking: boolean) {
  const pieces: { at: number; bytes: Uint8Array }[] = [];
  const open = ({ id }: RTCDataChannelInit): unknown => ({
    readyState: "open",
    send(bytes: Uint8Array): void {
      assert.equal(id, POST_CHANNEL);
      pieces.push({ at: now, bytes });
    },
  });
  const pace = new Pace();
  const made = new Post({ open } as unknown as Carrier, pace);
  made.isOn = true;
  for (const [id, bytes] of messages) made.open({ id }, () => undefined).send(new Uint8Array(bytes));
  for (const end = now + 1000 * seconds; now < end; now += 25) {
    if (isSpeaking) pace.spokeAt = now;
    made.tick();
  }
  assert(made.isEmpty);
  const came: [number, number][] = [];
  for (const from = new Reader(concat(pieces.map(({ bytes }) => bytes))); !from.empty; )
    came.push([from.u8(), from.bytes(from.u32()).length]);
  const bytesFrom = (first: number): number =>
    pieces.reduce(
      (sum, { at, bytes }) => sum + (at >= first && at < first + 2000 ? bytes.length + 93 : 0),
      0,
    );
  return { came, mostIn2s: Math.max(...pieces.map(({ at }) => bytesFrom(at))) };
}

await test("a long message comes whole, in the room that speech leaves", () => {
  const { came, mostIn2s } = post([[0, 1200]], 7, true);
  assert.deepEqual(came, [[0, 1200]]);
  assert(mostIn2s < 1000);
});

await test("in a silence it takes no more than speech would", () => {
  assert(post([[0, 20_000]], 15, false).mostIn2s < 6000);
});

await test("chat goes before a file, and each keeps its order", () => {
  const [file, more, chat, hand]: [number, number][] = [
    [4, 1000],
    [4, 900],
    [0, 300],
    [0, 100],
  ];
  assert.deepEqual(post([file!, more!, chat!, hand!], 5, false).came, [chat, hand, file, more]);
});

await test("speech waits for no file, but for all else that the bridge must be told", () => {
  const open = (): unknown => ({ readyState: "open", send: (): void => undefined });
  const made = new Post({ open } as unknown as Carrier, new Pace());
  made.isOn = true;
  made.open({ id: 4 }, () => undefined).send(new Uint8Array(5000));
  made.open({ id: 2 }, () => undefined).send(new Uint8Array(300));
  for (const hasToldAll of [false, true]) {
    now += 1000;
    made.tick();
    assert.equal(made.hasToldAll, hasToldAll);
  }
  assert(!made.isEmpty);
});

await test("a page that speaks and dials without end still gets its post out", () => {
  const pace = new Pace();
  pace.notePosted(now, 220);
  pace.dialsAt = pace.spokeAt = now += 4000;
  assert(pace.hasRoom(now));
});

await test("two packets of Opus are joined only if they are of one kind", () => {
  const packets = new LongPackets();
  const add = (capturedAt: number, ...data: number[]): unknown =>
    packets.add({ capturedAt, data: Uint8Array.from(data) });
  assert.equal(add(0, 24, 1, 2), null);
  assert.deepEqual(add(60, 24, 3), { capturedAt: 0, data: Uint8Array.of(26, 2, 1, 2, 3) });
  assert.equal(add(120, 24, 4), null);
  assert.deepEqual(add(180, 56, 5), { capturedAt: 120, data: Uint8Array.of(24, 4) });
  assert.deepEqual(add(240, 56, 6), { capturedAt: 180, data: Uint8Array.of(58, 1, 5, 6) });
});

/** Dials one door again and again. Each try gets as far as `outcome`, and the first shows that the line is thin. */
function dial(tries: number, outcome: Partial<Attempt>): { ways: string[]; dialling: Dialling } {
  const dialling = new Dialling([]);
  const ways = Array.from({ length: tries }, (_, i) => {
    const attempt = dialling.next({ addresses: [["203.0.113.1", 7400]] }, (now += 10_000), i > 0);
    Object.assign(attempt, outcome);
    return attempt.tcpOnly ? "tcp" : attempt.nodeBegins ? "node" : "browser";
  });
  return { ways, dialling };
}

await test("on a thin line the node begins the handshake, and the other ways are tried if that stalls", () => {
  assert.deepEqual(dial(3, { reached: true, greetedAt: 1 }).ways, ["browser", "node", "node"]);
  assert.deepEqual(dial(5, { reached: true }).ways, ["browser", "node", "browser", "tcp", "node"]);
  const another = dial(2, { reached: true }).dialling.next({ addresses: [["203.0.113.2", 7400]] }, now, true);
  assert.equal(another.nodeBegins, false);
});

await test("a line that is slow, or too long, is named as the cause", () => {
  const after = (reachedInMs: number): Dialling => dial(5, { reached: true, reachedInMs }).dialling;
  assert.match(after(600).guess(true), /The meeting answers, but your line is slow/);
  assert.match(after(600).fault(now), /handshakes with it keep failing/);
  assert.match(after(3000).fault(now), /too long even for a field line/);
});
