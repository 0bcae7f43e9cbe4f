// What the page makes of text, of a link's addresses and of a crowd, with no browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Reception, RECENT_MS } from "../src/play/reception";
import { pixelsIn } from "../src/screen/picture_file";
import { initialsOf, isolated, lettersOver, splitLinks } from "../src/text";
import { describeReach } from "../src/ui/invitation";
import { arrangeUpright, capacity, compose } from "../src/ui/layout";
import { lettersOf, plain } from "../src/ui/search";
import { describeMisses } from "../src/ui/stream_words";

test("a link keeps what belongs to it, in any script", () => {
  for (const [text, link] of [
    ["«https://a.org/x»", "https://a.org/x"],
    ["{https://a.org/x?q[0]=1}", "https://a.org/x?q[0]=1"],
    ["Https://a.org/x is the map", "Https://a.org/x"],
    ["'https://a.org/x'", "https://a.org/x"],
    ["https://a.org/地図の説明", "https://a.org/地図"],
    ["https://a.org/x请看，谢谢", "https://a.org/x"],
    ["https://ru.wikipedia.org/wiki/Наводнение.", "https://ru.wikipedia.org/wiki/Наводнение"],
    ["https://a.org/x، شكرا", "https://a.org/x"],
  ] as const) {
    const parts = splitLinks(text);
    assert.deepEqual(
      parts.filter((part) => part.link),
      [{ text: link, link: true }],
    );
    assert.equal(parts.map((part) => part.text).join(""), text);
  }
});

test("names", () => {
  const names = ["Dr. José Núñez", "“Sam” – O’Brien", "e\u0301mile", "👩‍⚕️", ""];
  assert.deepEqual(names.map(initialsOf), ["DJ", "SO", "E\u0301", "👩‍⚕️", ""]);
  assert.deepEqual(["Ada", "ليلى"].map(isolated), ["Ada", "\u2068ليلى\u2069"]);
  assert.deepEqual([lettersOver("ሰላም", 9), lettersOver("ሰላም", 5), lettersOver("a👩‍⚕️", 8)], [0, 2, 1]);
});

test("a link's giver is told who cannot use it", () => {
  const [ownSix, openSix] = [
    "fd00:0000:0000:0000:0000:0000:0000:0001",
    "2001:0db8:0000:0000:0000:0000:0000:0001",
  ];
  assert.match(describeReach(["127.0.0.1"]), /only to this computer/);
  assert.match(
    describeReach(["192.168.1.5", "100.64.0.1", "172.17.0.1", ownSix]),
    /outside your own network/,
  );
  assert.match(describeReach(["10.0.0.2", openSix]), /only people with IPv6/);
  for (const open of ["203.0.113.1", "172.32.0.1", "10.example.org"])
    assert.equal(describeReach(["10.0.0.2", open]), "");
});

test("a speaker with no camera has a tile that fits, and is not alone in a meeting with no cameras", () => {
  const crowd = (cameras: number) =>
    Array.from({ length: 20 }, (_, i) => ({
      id: `${i}`,
      name: `${i}`,
      camera: i < cameras,
      microphone: true,
    }));
  const wishes = {
    self: "0",
    pinned: null,
    spotlight: null,
    lastSpokeAt: (id: string) => (id === "19" ? 1 : -Infinity),
  };
  for (const [cameras, tiles] of [
    [8, 8],
    [7, 8],
    [0, 8],
  ] as const) {
    const { small } = compose(crowd(cameras), wishes, 8, 0);
    assert.deepEqual([small.length, small.at(-1)?.id], [tiles, "19"]);
  }
});

test("any number of tiles fit an upright phone, and fill most of it", () => {
  const [width, height] = [374, 560];
  for (let count = 1; count <= capacity(width, height); count++) {
    const { columns, tileWidth, shape } = arrangeUpright(count, width, height);
    assert.ok(Math.ceil(count / columns) * (tileWidth / shape + 6) - 6 <= height, `${count} do not fit`);
    assert.ok((count * tileWidth ** 2) / shape > 0.55 * width * height, `${count} are small`);
  }
});

test("reception is that of the last seconds, and a restart is no loss", () => {
  const reception = new Reception();
  const note = (framesPlayed: number, framesMissed: number, now: number) => {
    reception.note(
      [{ source: "a", track: "speech", state: "playing", delayMs: 0, framesPlayed, framesMissed }],
      now,
    );
    return reception.bySource().get("a")!.speech;
  };
  assert.deepEqual(note(90_000, 7, 0), { played: 0, missed: 0 });
  assert.deepEqual(note(90_000, 57, 1000), { played: 0, missed: 50 });
  assert.deepEqual(note(3, 0, 2000), { played: 0, missed: 50 });
  assert.deepEqual(note(503, 0, 1000 + RECENT_MS), { played: 500, missed: 0 });
});

test("a PNG or a JPEG cannot hide its size", () => {
  const png = Buffer.from("89504e470d0a1a0a0000000d494844520000400000002000", "hex");
  const jpeg = (frame: string) => Buffer.from(`ffd8ff${frame}000b084000200001011100ffda`, "hex");
  assert.deepEqual([png, jpeg("c0"), jpeg("c2")].map(pixelsIn), [2 ** 27, 2 ** 27, Infinity]);
});

test("a share of misses is rounded neither to none nor to all", () => {
  const said = (played: number, missed: number) => describeMisses("speech", { played, missed });
  assert.equal(said(500, 0), "");
  assert.match(said(499, 1), /^Under 1% of their speech/);
  assert.match(said(495, 5), /^1% /);
  assert.match(said(1, 499), /^99% /);
  assert.match(said(0, 500), /^All /);
});

test("a name is found as another keyboard types it, by the page and by its node", () => {
  for (const [typed, name] of [
    ["jose", "José"],
    ["n’diaye", "N'Diaye"],
    ["n'diaye", "N’Diaye"],
    ["lukasz", "Łukasz"],
    ["soren", "Søren"],
    ["yildiz", "Yıldız"],
    ["duc", "Đức"],
  ] as const) {
    assert.equal(plain(typed), plain(name));
    for (const [at, letters] of lettersOf(typed).entries()) assert(letters.includes(name[at]!), name);
  }
  assert.notEqual(plain("ليلى"), plain("سلمى"));
});
