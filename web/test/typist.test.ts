import assert from "node:assert/strict";
import { test } from "node:test";
import { Typist } from "../src/captions/typist";

const shown = { order: "", time: 0 };

void test("a line keeps its number and its speaker, and is repeated until the meeting shows its last version", () => {
  const typist = new Typist(100);
  assert.equal(typist.write(0, "The brig", "Ada", false), "The brig");
  const [first] = typist.due(600);
  assert.equal(typist.write(900, "The bridge.", "Ben", true), "");
  typist.confirm([{ ...shown, ...first! }]);
  const last = { do: "caption", line: 101, speaker: "Ada", text: "The bridge.", done: true };
  assert.deepEqual(typist.due(1200), [{ ...last, ago_ms: 1200 }]);
  assert.deepEqual(typist.due(1800), []);
  assert.deepEqual(typist.due(4200), [{ ...last, ago_ms: 4200 }]);
  typist.confirm([{ ...shown, ...last }]);
  typist.write(5000, "  ", "Ben", true);
  assert.deepEqual(typist.due(9000), []);
});

void test("the open line can be given its right speaker", () => {
  const typist = new Typist(0);
  typist.write(0, "The bridge", "Ada", false);
  typist.rename("Ben");
  typist.write(900, "The bridge is down", "Ben", true);
  assert.deepEqual(
    typist.due(1200).map(({ speaker, text }) => [speaker, text]),
    [["Ben", "The bridge is down"]],
  );
});

void test("two tabs that have seen the same lines give their next ones other numbers", () => {
  let date = 1000;
  const tabs = [new Typist(date, () => date), new Typist(date, () => date)];
  const numbers = tabs.map((typist) => {
    typist.confirm([{ ...shown, line: 1500, speaker: "", text: "Seen", done: true }]);
    date += 2000;
    typist.write(date, "Next", "", true);
    return typist.due(date)[0]!.line;
  });
  assert.ok(numbers[0]! < numbers[1]!);
});

void test("a line that is too old to be sent after a reload is given back", () => {
  const line = { line: 1, speaker: "", text: "Old", begunAt: 0 };
  assert.deepEqual(new Typist(5).resume(700_000, [line]), [line]);
});

void test("a pasted speech goes out whole and in order, in lines that a node takes", () => {
  for (const [speech, between] of [
    ["Water for all. ".repeat(99).trim(), " "],
    ["🌊".repeat(450), ""],
  ] as const) {
    const typist = new Typist(0);
    typist.write(0, speech, "Ada", true);
    const texts: string[] = [];
    for (let now = 0; now < 60_000; now += 1200) {
      const due = typist.due(now);
      assert.ok(
        due.length <= 3 && due.every(({ text, ago_ms }) => Buffer.byteLength(text) <= 400 && ago_ms >= 0),
      );
      typist.confirm(due.map((line) => ({ ...shown, ...line })));
      texts.push(...due.map(({ text }) => text));
    }
    assert.equal(texts.join(between), speech);
  }
});

void test("lines that a node has shown are offered again to the next, unless that shows them too", () => {
  const typist = new Typist(0);
  typist.write(0, "One", "", true);
  typist.write(500, "Two", "", true);
  const [one, two] = typist.due(1200).map((line) => ({ ...shown, ...line }));
  typist.confirm([one!, two!]);
  typist.doubt(5000);
  typist.confirm([one!]);
  assert.deepEqual(typist.due(6000), []);
  assert.deepEqual(
    typist.due(8000).map(({ text }) => text),
    ["Two"],
  );
});

void test("a new line does not wait behind those that are only offered again", () => {
  const typist = new Typist(0);
  for (let line = 1; line <= 150; line++) {
    typist.write(line * 1000, "old", "", true);
    const shown = typist.due(line * 1000).map((each) => ({ ...each, order: "", time: 0 }));
    typist.confirm(shown, true);
  }
  typist.doubt(151_000);
  typist.write(155_000, "new", "", true);
  assert.equal(typist.due(155_000)[0]!.text, "new");
  assert.equal(typist.rest(155_000)[0]!.text, "new");
});
