// The rules by which the page fits its computer, follows the speaker and sizes its camera, in made-up time.

import assert from "node:assert/strict";
import { test } from "node:test";
import { SizeChoice } from "../src/capture/size_choice";
import { Cadence, PIXELS } from "../src/capture/video_plan";
import { Backlog } from "../src/play/backlog";
import { BufferChoice, REVIEW_MS } from "../src/play/buffer_choice";
import { Decoding, opusMs } from "../src/speech/opus";
import { OutputClock } from "../src/play/output_clock";
import { type Allowance, type Demand, Shedder, UNLIMITED } from "../src/play/shedder";
import { ClipSense } from "../src/screen/clip_sense";
import { SpeakerChoice } from "../src/speaker_choice";

const STEP_MS = 150;
const FORTY: Demand = { cameras: 40, fullInGrid: 0, large: false, ownCamera: true, ownSharp: false };

/** Each allowance that a computer with that lag passes through, and when. */
function play(demand: Demand, seconds: number, lagMs: (allowance: Allowance, at: number) => number) {
  const shedder = new Shedder();
  const changes = [{ at: 0, ...shedder.allowance }];
  for (let at = 0; at < seconds * 1000; at += STEP_MS) {
    const before = shedder.allowance;
    shedder.review(at, lagMs(before, at), demand);
    if (shedder.allowance !== before) changes.push({ at, ...shedder.allowance });
  }
  return changes;
}

test("a computer with room for twelve of forty cameras is within that in 5 s, with nine or more", () => {
  const { at, tiles, fullOwn } = play(FORTY, 20, ({ tiles }) => (tiles > 12 ? 40 : 3)).at(-1)!;
  assert.ok(at < 5000 && tiles >= 11 && tiles <= 12 && fullOwn, `${tiles} after ${at} ms`);
});

test("frames a second go first, then sizes, then cameras, and the user's own camera last", () => {
  const changes = play({ ...FORTY, fullInGrid: 40, large: true }, 60, () => 40);
  const firstOf = (isCut: (each: Allowance) => boolean) => changes.findIndex(isCut);
  const order = [
    firstOf(({ smooth }) => !smooth),
    firstOf(({ fullGrid }) => !fullGrid),
    firstOf(({ tiles }) => tiles < Infinity),
    firstOf(({ fullLarge }) => !fullLarge),
    firstOf(({ fullOwn }) => !fullOwn),
  ];
  assert.deepEqual(
    order,
    [...order].sort((a, b) => a - b),
  );
  assert.deepEqual([order[0], order.at(-1)], [1, changes.length - 1]);
});

test("one long task sheds nothing", () => {
  assert.equal(play(FORTY, 60, (_, at) => (at % 6000 < 450 ? 200 : 2)).length, 1);
});

test("the rush of joining sheds nothing, but a lag that keeps coming back does", () => {
  assert.equal(play(FORTY, 60, (_, at) => (at < 2500 ? 15 : 2)).length, 1);
  assert.ok(play(FORTY, 15, (_, at) => (at % 2400 < 450 ? 15 : 2)).length > 1);
});

test("all comes back once another program has let go of the processor", () => {
  const { at, ...last } = play(FORTY, 120, (_, at) => (at < 10_000 ? 40 : 2)).at(-1)!;
  assert.deepEqual(last, UNLIMITED);
  assert.ok(at < 90_000);
});

test("a computer that stays too slow is tried only a few times in an hour", () => {
  const changes = play(FORTY, 3600, ({ tiles }) => (tiles > 16 ? 40 : 3));
  assert.ok(changes.filter(({ tiles }) => tiles > 16).length <= 10);
});

/** The seconds at which the loudspeaker changes its buffer, beginning with the small one. */
function bufferChanges(seconds: number, dryMs: (at: number, isSmall: boolean) => number, shedsUntil = 0) {
  const [choice, changes] = [new BufferChoice(), [] as number[]];
  for (let at = 0; at < seconds; at += REVIEW_MS / 1000) {
    const wasSmall = choice.isSmall;
    choice.review(1000 * at, dryMs(at, wasSmall), at < shedsUntil);
    if (choice.isSmall !== wasSmall) changes.push(at);
  }
  return changes;
}

test("the small audio buffer comes back soon after each dry spell, and after the page has ceased to shed", () => {
  assert.deepEqual(
    bufferChanges(600, (at) => (at === 4 || at === 300 ? 40 : 5)),
    [4, 16, 300, 312],
  );
  assert.deepEqual(
    bufferChanges(600, () => 0, 100),
    [0, 110],
  );
});

test("a computer that always lets the small audio buffer run dry is given it only a few times in an hour", () => {
  const changes = bufferChanges(3600, (_, isSmall) => (isSmall ? 50 : 0));
  assert.ok(changes.length <= 20, String(changes));
});

/** Who is shown in turn, if each speaks in these spans of seconds. */
function shownFor(turns: Record<string, [number, number][]>, seconds: number): string {
  const choice = new SpeakerChoice();
  const shown: string[] = [];
  for (let now = 0; now < seconds * 1000; now += STEP_MS) {
    const lastSpokeAt = (id: string) =>
      Math.max(
        ...turns[id]!.filter(([from]) => from * 1000 <= now).map(([, to]) => Math.min(now, to * 1000)),
      );
    const id = choice.choose(now, Object.keys(turns), lastSpokeAt)!;
    if (id !== shown.at(-1)) shown.push(id);
  }
  return shown.join("");
}

test("speaker view follows each turn, and stays with the last speaker in a silence", () => {
  assert.equal(shownFor({ a: [[10, 15]], b: [[1, 4]], c: [[5, 9]] }, 60), "abca");
});

test("speaker view ignores coughs, and whoever talks over the speaker", () => {
  const coughs = [6, 8, 10, 12].map((at): [number, number] => [at, at + 0.4]);
  assert.equal(shownFor({ a: [[0, 5]], b: coughs, c: [[2, 4.5]] }, 20), "a");
});

test("speaker view changes at most every 2.5 s in a quick exchange", () => {
  const turns = (first: number) =>
    Array.from({ length: 10 }, (_, i): [number, number] => [first + 3 * i, first + 3 * i + 1.5]);
  assert.ok(shownFor({ a: turns(0), b: turns(1.5) }, 30).length <= 13);
});

test("a camera is sharp only while its target, its key frames and its encoder allow", () => {
  let now = 0;
  const choice = new SizeChoice(() => now);
  const sizesAt = (...targets: number[]) => targets.map((kbps) => choice.choose(kbps, PIXELS.sharp));
  assert.deepEqual(sizesAt(300, 400, 300, 200, 150, 200), [
    PIXELS.full,
    PIXELS.sharp,
    PIXELS.sharp,
    PIXELS.full,
    PIXELS.reduced,
    PIXELS.reduced,
  ]);

  choice.frameBytes = 8000;
  assert.deepEqual([choice.allowsKeyFrame(PIXELS.sharp, 8000), ...sizesAt(400)], [true, PIXELS.sharp]);
  assert.deepEqual([choice.allowsKeyFrame(PIXELS.sharp, 8001), ...sizesAt(400)], [false, PIXELS.full]);
  assert.equal(choice.allowsKeyFrame(PIXELS.reduced, 9000), true);
  now += 61_000;
  assert.deepEqual(sizesAt(400), [PIXELS.sharp]);
  for (let i = 0; i < 60; i++) choice.noteTaken(PIXELS.sharp, i % 3 > 0);
  assert.deepEqual(sizesAt(400), [PIXELS.full]);
});

test("a camera's pictures are given the bytes of its real rate", () => {
  const cadence = new Cadence();
  const intervals = Array.from({ length: 60 }, (_, i) => cadence.intervalMs((i * 1000) / 15, 30));
  assert.ok(Math.abs(intervals.at(-1)! - 1000 / 15) < 1);
});

test("a codec's backlog leaves out what it always holds back, and what it has dropped", () => {
  const backlog = new Backlog();
  for (const timestamp of [1, 2, 3]) backlog.put(timestamp, 0);
  backlog.got(1);
  assert.equal(backlog.size, 0);
  for (const timestamp of [4, 5, 6]) backlog.put(timestamp, 10);
  assert.deepEqual([backlog.size, backlog.heldMs(5, 100), backlog.heldMs(6, 100)], [3, 90, 0]);
  backlog.got(4);
  assert.equal(backlog.size, 0);
});

test("a loudspeaker that has stood still is timed afresh at once, and a stale reading is not", () => {
  const clock = new OutputClock();
  assert.deepEqual(
    [clock.origin(1000, 1100), clock.origin(1100, 1280), clock.origin(1200, 3300)],
    [100, 100, 2100],
  );
});

test("an Opus packet tells its length", () => {
  const packets = [[0xf8], [0x18], [0x79], [0x83, 6], []];
  assert.deepEqual(
    packets.map((bytes) => opusMs(Uint8Array.from(bytes))),
    [20, 60, 40, 15, 0],
  );
});

test("speech keeps its capture times however its decoder divides it", () => {
  const timesOf = (...lengthsMs: number[]) => {
    const decoding = new Decoding<{ capturedAt: number; data: Uint8Array }>();
    for (const capturedAt of [0, 20, 500, 520]) decoding.put({ capturedAt, data: Uint8Array.of(0xf8) });
    return lengthsMs.map((ms) => decoding.take(ms)?.capturedAt);
  };
  assert.deepEqual(timesOf(20, 20, 20, 20, 20), [0, 20, 500, 520, undefined]);
  assert.deepEqual(timesOf(10, 10, 20, 10, 10), [0, 10, 20, 500, 510]);
  assert.deepEqual(timesOf(40, 20), [0, 500]);
  assert.deepEqual(timesOf(13.5, 20, 20), [0, 20, 500]);
});

test("a screen is taken for a clip only while it has both moved and sounded", () => {
  const isClipAfter = (moves: number, sounds: number, seconds: number) => {
    const sense = new ClipSense();
    for (let now = 0; now < seconds * 1000; now += STEP_MS) {
      if (now < moves * 1000) sense.motion.note(now);
      if (now < sounds * 1000) sense.sound.note(now);
      sense.isClip(now);
    }
    return sense.isClip(seconds * 1000);
  };
  assert.deepEqual(
    [
      isClipAfter(9, 9, 3),
      isClipAfter(9, 0.5, 5),
      isClipAfter(0.5, 9, 5),
      isClipAfter(3, 20, 15),
      isClipAfter(20, 3, 15),
    ],
    [true, false, false, true, false],
  );
});

test("a key frame that is too large costs a sharp picture its variable rate before any lines", () => {
  const size = Object.assign(new SizeChoice(() => 0), { frameBytes: 12_000 });
  const chosen = () => [size.choose(400, PIXELS.sharp), size.variesRate];
  assert.deepEqual(chosen(), [PIXELS.sharp, true]);
  assert.ok(!size.allowsKeyFrame(PIXELS.sharp, 18_000, true));
  assert.deepEqual(chosen(), [PIXELS.sharp, false]);
  assert.ok(size.allowsKeyFrame(PIXELS.sharp, 10_000, false));
  size.frameBytes = 30_000;
  assert.deepEqual(chosen(), [PIXELS.sharp, true]);
  assert.ok(!size.allowsKeyFrame(PIXELS.sharp, 31_000, true));
  assert.ok(!size.allowsKeyFrame(PIXELS.sharp, 31_000, false));
  assert.deepEqual(chosen(), [PIXELS.full, false]);
});
