// The decoder as it is built for WebAssembly, in virtual time.

import assert from "node:assert/strict";
import { webcrypto } from "node:crypto";
import { readFileSync } from "node:fs";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Decoder } from "../src/guest/decoder";
import { Identity } from "../src/guest/keys";
import { trackName } from "../src/guest/messages";
import { FrameSeal } from "../src/guest/seal";
import { concat, fromHex, write } from "../src/node/bytes";
import { streamOf, writeStream } from "../src/node/messages";

Object.defineProperty(globalThis, "crypto", { value: webcrypto });

const DEADLINE_MS = 150;
const SECRET = new Uint8Array(32);
const identityOf = (first: number): Promise<Identity> => Identity.of(new Uint8Array(32).fill(first, 0, 1));
const [ada, host] = [await identityOf(1), await identityOf(2)];
const VIDEO = trackName(ada.id, "video");

const TRUTH = { stream: streamOf(5, "video"), number: 0, lasts: DEADLINE_MS, source: ada.id };
const ticks = (ms: number): number => Math.floor(ms / 0.064);

class Guest {
  now = 1000;
  readonly played: Uint8Array[] = [];
  readonly decoder = Decoder.start(
    { secret: SECRET, deadlineMs: DEADLINE_MS },
    () => this.now,
    ({ data }) => this.played.push(data),
  );
  private bundles = 0;

  /** A frame that is still held would wait for ever. */
  constructor(t: TestContext) {
    t.after(() => void (this.now += DEADLINE_MS));
  }

  get labels(): number[] {
    return [...concat(this.played)];
  }

  async missed(): Promise<number | undefined> {
    return (await this.decoder).takeTallies().get(VIDEO)?.missed;
  }

  /** A frame of one symbol, in a bundle that names its signer. */
  async offer(
    label: number,
    number: number,
    ageMs: number,
    { signer = ada, run = 5, sincePrevious = 9999, lie = {} as Partial<typeof TRUTH> } = {},
  ): Promise<void> {
    const [stream, sentAt] = [streamOf(run, "video"), this.now - ageMs];
    const info = { key: true, layer: 0, codec: "vp8", refersBack: 0, captureLead: 0 } as const;
    const plain = { ...info, sincePrevious, sentAt, data: Uint8Array.of(label) };
    const sealed = await new FrameSeal(SECRET, ada.id, stream).seal(signer, number, plain);
    const told = { ...TRUTH, stream, number, ...lie };
    const { u8, u16, u32, varint, id } = write;
    const records = concat([
      ...[u8(1), writeStream(told.stream), id(told.source)],
      ...[u8(0x90), writeStream(told.stream), varint(told.number), u16(0), varint(sealed.length), u8(0)],
      ...[sealed, u32(ticks(sentAt)), varint(ticks(told.lasts))],
    ]);
    const message = concat([u8(0), u16(this.bundles++), u16(0), u16(records.length), records]);
    await (await this.decoder).take({ at: this.now, line: 0, aheadMs: 0, message });
  }
}

await test("a frame waits for an earlier one only while that could be played, and is never played late or twice", async (t) => {
  const guest = new Guest(t);
  const offer = (number: number, ms: number): Promise<void> => {
    guest.now = 2000 + ms;
    return guest.offer(number, number, ms - 30 * number, { sincePrevious: 30 });
  };
  const wakeAt = (ms: number): Promise<void> => {
    guest.now = 2000 + ms;
    return sleep(DEADLINE_MS);
  };
  await offer(0, 50);
  await offer(2, 110);
  await offer(1, 115);
  await offer(2, 116);
  await offer(4, 170);
  assert.deepEqual(guest.labels, [0, 1, 2]);
  await wakeAt(240);
  assert.deepEqual(guest.labels, [0, 1, 2, 4]);
  await offer(3, 241);
  await offer(5, 301);
  await offer(7, 302);
  await wakeAt(361);
  assert.deepEqual([guest.labels, await guest.missed()], [[0, 1, 2, 4], 4]);
});

await test("whatever its host does, a guest plays only what the source has signed, and nothing late", async (t) => {
  const guest = new Guest(t);
  const decoder = await guest.decoder;
  const offer: Guest["offer"] = (...frame) => {
    guest.now += 200;
    return guest.offer(...frame);
  };
  await offer(1, 0, 50);
  await offer(0, 1, 50, { signer: host });
  await offer(0, 1, 50, { lie: { number: 2 } });
  await offer(0, 1, 50, { lie: { stream: streamOf(5, "speech") } });
  await offer(0, 1, 50, { lie: { source: host.id } });
  assert.equal(decoder.forged, 4);
  await offer(0, 0, 50);
  await offer(0, 1, 151, { lie: { lasts: 1000 } });
  await offer(2, 2, 140);
  await offer(3, 0, 50, { run: 6 });
  // From the run before.
  await offer(0, 3, 201);
  assert.deepEqual(guest.labels, [1, 2, 3]);

  const missedAfterGap = async (expected: boolean, number: number): Promise<number | undefined> => {
    decoder.expectOnly(new Set(expected ? [VIDEO] : []));
    guest.now += 3000;
    // The frame before it is past its time, so nothing is waited for.
    await offer(4, number, 50, { run: 6 });
    return guest.missed();
  };
  assert.equal(await missedAfterGap(false, 91), 0, "a stream that was not watched");
  assert.equal(await missedAfterGap(true, 182), 90, "a line that was cut");
});

await test("two lost bundles are worked out from the mixes of tests/receive/guest_inbox_test.cpp", async (t) => {
  const guest = new Guest(t);
  const decoder = await guest.decoder;
  guest.now = 1_000_000;
  for (const line of readFileSync("test/bundles.hex", "utf8").trim().split("\n"))
    await decoder.take({ at: guest.now, line: 0, aheadMs: 0, message: fromHex(line) });
  const sent = Array.from({ length: 9 }, (_, number) => new Uint8Array(30 + number).fill(number + 1));
  assert.deepEqual(guest.played, sent);
});
