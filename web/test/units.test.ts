// The page's arithmetic, without a browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Holes } from "../src/capture/holes";
import { Layers } from "../src/capture/layers";
import { CaptureClock } from "../src/capture/read_track";
import { Overspend, Thinner } from "../src/capture/video_plan";
import { VoiceGate } from "../src/capture/voice_gate";
import { Chat, MOST_KEPT } from "../src/chat";
import { splitLinks } from "../src/text";
import { NodeClock } from "../src/node/clock";
import type { Connection } from "../src/node/connection";
import type { ChatMessage, MeetingState } from "../src/node/model";
import { codecName } from "../src/play/codec_name";
import { References } from "../src/play/references";
import { Timeline } from "../src/play/timeline";
import { SpeechTimeline } from "../src/speech/timeline";
import { readScreenFrame, writeScreenFrame } from "../src/screen/format";
import { Signal } from "../src/signal";
import { Mixer } from "../src/sound/mixer";
import { shorten } from "../src/sound/pitch";
import { arrange, capacity, compose } from "../src/ui/layout";
import { describeBasis, explainStream } from "../src/ui/stream_words";

const range = (count: number) => Array.from({ length: count }, (_, i) => i);
/** Between 0 and 1, and the same in every run. */
const noise = (i: number) => (Math.imul(i + 1, 0x9e3779b1) >>> 0) / 2 ** 32;
const at = (page: number) => ({ page, wall: 1e12 + page });

test("no deadline is stretched, however long the clock's answers wait and whichever way it drifts", () => {
  for (const drift of [-400e-6, 0, 400e-6]) {
    const clock = new NodeClock();
    const node = (page: number) => 7e6 + page * (1 + drift);
    for (const i of range(500)) {
      const [asked, there, back] = [i * 500, 200 * noise(i) ** 4, 200 * noise(i * 31 + 7) ** 4];
      clock.learn(at(asked), node(asked + there), asked + there + back);
      const now = asked + 499;
      const mapped = clock.toPage(node(now), at(now));
      assert.ok(mapped <= now && clock.nodeNow(now) <= node(now));
      if (i > 10) assert.ok(mapped > now - 6, "and little is given away");
    }
  }
});

test("after the machine has slept, every frame counts as late until the clock is read again", () => {
  const clock = new NodeClock();
  clock.learn(at(0), 5000, 1);
  const woken = { page: 100, wall: at(60_100).wall };
  assert.equal(clock.toPage(5150, woken), -Infinity);
  clock.learn(woken, 65_100, 101);
  assert.ok(Math.abs(clock.toPage(65_200, woken) - 200) < 2);
});

function layered(count: number, keyEvery = Infinity) {
  const layers = new Layers();
  return range(count).map((number) => {
    const [key, layer] = [number % keyEvery === 0, [0, 2, 1, 2][number % 4]!];
    return { stream: 2, number, key, layer, refersBack: layers.refersBack(key, layer) };
  });
}

function shownWithout(lost: number): number[] {
  const references = new References();
  const arriving = layered(14, 12).filter(({ number }) => number !== lost);
  return arriving.filter((frame) => references.admit(frame)).map(({ number }) => number);
}

test("a lost frame costs the frames that depend on it, and no others", () => {
  assert.deepEqual(shownWithout(5), [0, 1, 2, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13]);
  assert.deepEqual(shownWithout(6), [0, 1, 2, 3, 4, 5, 8, 9, 10, 11, 12, 13]);
  assert.deepEqual(shownWithout(4), [0, 1, 2, 3, 12, 13]);
  assert.deepEqual(shownWithout(0), [12, 13]);
});

test("a restarted source's frames are never decoded against those of its last run", () => {
  const references = new References();
  const [key, second] = layered(2);
  references.admit(key!);
  assert.equal(references.admit({ ...second!, stream: 4 }), false);
  assert.ok(references.broken);
});

test("a frame that names no reference and is no key frame is not decoded", () => {
  const references = new References();
  const [key, second] = layered(2);
  references.admit(key!);
  assert.equal(references.admit({ ...second!, refersBack: 0 }), false);
});

/** Plays packets that take `delayOf(number)` to arrive, and says when each was captured and heard. */
function speak(timeline: Timeline, count: number, delayOf: (number: number) => number) {
  let now = 0;
  const speech = new SpeechTimeline();
  return range(count).flatMap((number) => {
    const capturedAt = number * 20;
    now = Math.max(now, capturedAt + delayOf(number));
    speech.neededByPictures = timeline.neededByPictures(now);
    const durationMs = speech.wantsShorter(now) ? 14 : 20;
    const start = speech.placeSpeech({ number, capturedAt, durationMs }, now + 30, now);
    timeline.speech = speech.speech;
    return start === null
      ? []
      : [{ capturedAt, start, durationMs, pictureDelay: timeline.pictureDelay(now) }];
  });
}

test("the picture keeps the speech's delay through jitter and a change of route", () => {
  const heard = speak(new Timeline(), 1000, (i) => (i > 300 && i < 500 ? 130 : 40) + 15 * noise(i));
  for (const { capturedAt, start, pictureDelay } of heard) assert.equal(pictureDelay, start - capturedAt);
  const gaps = heard.slice(1).map(({ start }, i) => start - heard[i]!.start - heard[i]!.durationMs);
  assert.ok(
    gaps.every((gap) => gap > -1e-6),
    "speech never overlaps itself",
  );
  assert.ok(gaps.filter((gap) => gap > 1e-6).length <= 10, "and seldom has a seam");
  assert.ok(heard.at(-1)!.pictureDelay < 100, "the delay comes down again");
  assert.equal(heard.length, 1000, "with no packet left out");
});

test("speech that keeps coming late, as on a busy computer, soon has room for that", () => {
  const heard = speak(new Timeline(), 3000, (i) => 40 + (i % 110 === 109 ? 45 + 15 * noise(i) : 0));
  const gaps = heard.slice(1).map(({ start }, i) => start - heard[i]!.start - heard[i]!.durationMs);
  assert.ok(gaps.reduce((sum, gap) => sum + gap) < 0.01 * 60_000);
});

test("speech waits for a picture that takes longer", () => {
  const timeline = new Timeline();
  timeline.notePicture(-140, 0);
  assert.equal(speak(timeline, 1, () => 20)[0]!.start, 140);
  const stalled = new Timeline();
  stalled.notePicture(-1000, 0);
  assert.equal(speak(stalled, 1, () => 20)[0]!.start, 150, "but not for long");
});

test("a humming room sends nothing, and a voice in it is carried through the gaps between words", () => {
  const gate = new VoiceGate();
  const open = range(1500).map((i) => {
    gate.hear(i >= 1000 && i < 1200 && i % 40 < 20 ? -25 : -48, i * 10);
    return gate.isOpen(i * 10);
  });
  assert.ok(!open.slice(500, 1000).includes(true) && !open.slice(1250).includes(true));
  assert.ok(!open.slice(1000, 1200).includes(false));
});

test("a frozen page counts the speech that waited, wherever it lay, and any time with no sound at all", () => {
  // It is frozen from piece 100 for `frozenMs`, and the pieces that are not `kept` never come.
  const lostWith = (frozenMs: number, isSpeech: (piece: number) => boolean, kept = true): number => {
    const holes = new Holes(true);
    const wakesAt = 1000 + frozenMs;
    const lost = range(400)
      .filter((i) => kept || i < 100 || i * 10 >= wakesAt)
      .map((i) => holes.hear(i * 10, i < 100 ? i * 10 : Math.max(i * 10, wakesAt), isSpeech(i)) ?? 0);
    return lost.reduce((sum, each) => sum + each);
  };
  const [always, never, midway] = [() => true, () => false, (i: number) => i >= 150 && i < 190];
  assert.deepEqual([lostWith(1000, always), lostWith(300, always), lostWith(1900, never)], [900, 0, 0]);
  assert.equal(lostWith(1900, midway), 400);
  assert.deepEqual([lostWith(1000, never, false), lostWith(400, never, false)], [1010, 0]);
});

test("capture times stay evenly spaced when the page is busy", () => {
  const clock = new CaptureClock();
  const times = range(600).map((i) => clock.capturedAt(9e6 + i * 33, 100 + i * 33 + (i % 10) * 4));
  assert.deepEqual(
    times,
    range(600).map((i) => 100 + i * 33),
  );
});

test("an encoder that makes double its target is held to it", () => {
  const overspend = new Overspend();
  const sent = range(250).filter(
    (i) => !overspend.tooMuch(i * 40) && (overspend.spend(2000, 200, i * 40), true),
  );
  assert.ok(Math.abs((sent.length * 2000 * 8) / 10_000 - 200) < 15);
});

test("a limit on frames a second is met by uneven pictures too", () => {
  for (const perSecond of [20, 15, 10, 5]) {
    const thinner = new Thinner();
    const kept = range(300).filter((i) => thinner.keeps((i * 100) / 3 + ((i * 7) % 9), perSecond));
    assert.ok(Math.abs(kept.length - 10 * perSecond) <= 2, `${kept.length} in 10 s, at ${perSecond}`);
  }
});

test("H.264 is named by its own parameter set", () => {
  const data = Uint8Array.of(0, 0, 0, 1, 9, 16, 0, 0, 1, 0x67, 0x42, 0xc0, 0x1e, 0);
  assert.equal(codecName({ codec: "h264", data }), "avc1.42c01e");
  assert.equal(codecName({ codec: "opaque", data }), null);
});

test("forty tiles fit a laptop's screen, and stand in two columns on a narrow one", () => {
  const { columns, tileWidth } = arrange(40, 1342, 644);
  assert.ok(columns * tileWidth <= 1342 && (Math.ceil(40 / columns) * tileWidth * 9) / 16 <= 644);
  assert.equal(arrange(40, 374, 644).columns, 2);
});

const CROWD = range(600).map((i) => ({ id: `${i}`, name: `${i}`, camera: i < 60, microphone: true }));
const NO_WISHES = { self: "599", pinned: null, spotlight: null, lastSpokeAt: () => -Infinity };

test("of sixty cameras, every one is on some page, and the pinned one and the latest speaker are on all", () => {
  for (const [room, speaker] of [
    [capacity(1342, 644), "59"],
    [capacity(374, 500), "300"],
  ] as const) {
    const wishes = {
      ...NO_WISHES,
      pinned: "58",
      lastSpokeAt: (id: string) => (id === speaker ? 1 : -Infinity),
    };
    const scenes = range(compose(CROWD, wishes, room, 0).pages).map((page) =>
      compose(CROWD, wishes, room, page),
    );
    for (const { large, small } of scenes) {
      assert.equal(large?.id, "58");
      assert.ok(small.length <= room && small.some(({ id }) => id === speaker));
    }
    const seen = new Set(scenes.flatMap(({ small }) => small.map(({ id }) => Number(id))));
    assert.deepEqual(
      range(60).filter((i) => !seen.has(i)),
      [58],
    );
  }
});

test("the large place goes to a pin, or else to somebody else's screen, or else to the spotlight", () => {
  const sharing = (sharer: string) => CROWD.map((person) => ({ ...person, screen: person.id === sharer }));
  const large = (sharer: string, pinned: string | null) =>
    compose(sharing(sharer), { ...NO_WISHES, pinned, spotlight: "7" }, 6, 0).large?.id;
  assert.deepEqual([large("3", "5"), large("3", null), large("599", null)], ["5", "3/screen", "7"]);
});

test("only web addresses become links, without the punctuation around them", () => {
  const links = (text: string) => splitLinks(text).flatMap((part) => (part.link ? [part.text] : []));
  assert.deepEqual(links("See (https://a.org/x_(y)), or http://b.org/?q=1."), [
    "https://a.org/x_(y)",
    "http://b.org/?q=1",
  ]);
  assert.deepEqual(links("javascript:alert(1) file:///etc/passwd https://a.org\u202egro.b"), [
    "https://a.org",
  ]);
});

test("a camera's frames name their references rightly with a screen's frames between them", () => {
  const [layers, references] = [new Layers(), new References()];
  let number = 0;
  for (const i of range(40)) {
    for (const _ of range(i % 3)) (layers.interject(), number++);
    const [key, layer] = [i === 0, [0, 2, 1, 2][i % 4]!];
    assert.ok(
      references.admit({
        stream: 2,
        number: number++,
        key,
        layer,
        refersBack: layers.refersBack(key, layer),
      }),
    );
  }
});

const tone = (hertz: number, volume: number, from: number, length: number) =>
  Float32Array.from({ length }, (_, i) => volume * Math.sin((2 * Math.PI * hertz * (from + i)) / 48_000));
const steepest = (sound: number[]) => Math.max(...sound.slice(1).map((x, i) => Math.abs(x - sound[i]!)));

/** Mixes packets of 20 ms, of which those that are null are lost. */
function mix(voices: (Float32Array | null)[][]): number[] {
  const mixer = new Mixer();
  voices.forEach((packets, source) =>
    packets.forEach((samples, i) => samples && mixer.add({ source: `${source}`, start: 960 * i, samples })),
  );
  const block = new Float32Array(128);
  return range(voices[0]!.length * 7.5).flatMap((i) => (mixer.render(block, 128 * i), [...block]));
}

test("four loud voices neither clip nor crackle, and one quiet voice is left as it is", () => {
  const voice = (hertz: number, volume: number) => range(20).map((i) => tone(hertz, volume, 960 * i, 960));
  const loud = mix([110, 170, 230, 310].map((hertz) => voice(hertz, 0.9)));
  assert.ok(loud.every((x) => Math.abs(x) < 1) && Math.max(...loud) > 0.9);
  assert.ok(loud.filter((x) => Math.abs(x) > 0.94).length < loud.length / 50, "no peak is cut flat");
  assert.ok(steepest(loud) < 0.08);
  assert.deepEqual(
    mix([voice(200, 0.5)]).slice(960),
    [...tone(200, 0.5, 960, 19 * 960)].map((x) => x + 0),
  );
});

test("a lost packet is filled in, and a shortened one keeps its pitch, both without a click", () => {
  const packets = range(4).map((i) => tone(173, 0.5, 960 * i, 960));
  const smooth = 1.5 * steepest([...packets[0]!]);
  const filled = mix([packets.map((packet, i) => (i === 2 ? null : packet))]);
  assert.ok(Math.max(...filled.slice(2400, 2880)) > 0.3 && steepest(filled) < smooth);
  const shorter = shorten(packets[1]!);
  assert.ok(shorter.length < 960 - 120 && steepest([...packets[0]!, ...shorter, ...packets[2]!]) < smooth);
});

test("a screen's frame that is cut short, or whose picture claims to be huge, is refused", () => {
  const webp = (side: number) => {
    const file = Buffer.alloc(30);
    file.write("RIFF....WEBPVP8L");
    file.writeUInt32LE((side - 1) * (1 + 2 ** 14), 21);
    return file;
  };
  const frame = (side: number, column = 1) =>
    writeScreenFrame({
      share: 1,
      width: 200,
      height: 100,
      versions: Uint8Array.of(1, 1),
      patches: [{ sharp: true, column, row: 0, columns: 1, rows: 1, file: webp(side) }],
    });
  assert.equal(readScreenFrame(frame(128))?.patches.length, 1);
  for (const bad of [frame(16_000), frame(128, 2), frame(128).subarray(0, 11), frame(128).subarray(0, 16)])
    assert.equal(readScreenFrame(bad), null);
});

test("Health names the weakest thing that a deadline rests on, and the deadline that would do", () => {
  const stream = {
    source: "a",
    track: "video",
    state: "too_far",
    delayMs: 0,
    framesPlayed: 0,
    framesMissed: 9,
  } as const;
  const proven = { ...stream, deadlineRestsOn: "proof" } as const;
  assert.match(describeBasis([proven]), /not depend on any clock/);
  assert.match(
    describeBasis([proven, { ...stream, deadlineRestsOn: "timings" }]),
    /assumes that the way there and the way back/,
  );
  assert.match(
    describeBasis([{ ...stream, deadlineRestsOn: "host" }]),
    /computer that brings you the meeting/,
  );
  assert.equal(describeBasis([stream]), "");
  assert.match(explainStream({ ...proven, deadlineNeededMs: 250 }, 150), /longer deadline from a chair, of about 250 ms/);
});

test("a flood of chat does not grow the page without end, and the newest message is shown", () => {
  const node = {
    chat: new Signal<ChatMessage[]>(),
    opened: new Signal(),
    meeting: new Signal<MeetingState>(),
  };
  const chat = new Chat(node as Connection);
  const message = (n: number) =>
    ({ id: `${n}`, order: `${n}`.padStart(9, "0"), state: "received" }) as ChatMessage;
  node.chat.raise([]);
  for (let first = 0; first < 2 * MOST_KEPT; first += 500)
    node.chat.raise(Array.from({ length: 500 }, (_, i) => message(first + i)));
  assert.deepEqual([chat.messages.length, chat.unread.length], [MOST_KEPT, MOST_KEPT]);
  assert.equal(chat.messages.at(-1)!.id, `${2 * MOST_KEPT - 1}`);
});

test("a clock gains the least time that each way takes, until the node takes that back", () => {
  const clock = new NodeClock(0);
  const asked = { page: 0, wall: 0 };
  const bounds = () => [clock.nodeNow(0), clock.aheadAtMost(asked)];
  clock.learn(asked, 1020, 40, { up: 30, down: 30 });
  assert.deepEqual(bounds(), [979, 1021], "the round trip refutes those");
  clock.learn(asked, 1020, 40, { up: 19, down: 15 });
  assert.deepEqual(bounds(), [994, 1002]);
  clock.learn(asked, 1100, 200);
  assert.deepEqual(bounds(), [979, 1021]);
});

test("a way that shortens unseen, while the other holds a queue, moves neither bound on the node's clock", () => {
  for (const shorter of [3, 5, 15]) {
    for (const up of [20 - shorter, 20 + shorter]) {
      const clock = new NodeClock(0);
      const asked = { page: 0, wall: 0 };
      clock.learn(asked, 1020, 40, { up: 19, down: 19 });
      clock.learn(asked, 1000 + up, 40, { up: 19, down: 19 });
      assert.deepEqual([clock.nodeNow(0), clock.aheadAtMost(asked)], [998, 1002], `at ${up} ms up`);
    }
  }
});

test("a path that turns lopsided moves neither bound on the node's clock", () => {
  const clock = new NodeClock(0);
  const asked = { page: 0, wall: 0 };
  for (const up of [50, 5, 95]) {
    clock.learn(asked, 1000 + up, 100, { up: 49, down: 49 }, { least: up, most: up });
    assert.ok(clock.nodeNow(0) <= 1000 && clock.nodeNow(0) >= 998, `what it sends, at ${up} ms up`);
    const most = clock.aheadAtMost(asked);
    assert.ok(most >= 1000 && most <= 1002, `what it plays, at ${up} ms up`);
  }
});
