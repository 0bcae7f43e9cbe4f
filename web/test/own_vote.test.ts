import assert from "node:assert/strict";
import { test } from "node:test";
import type { Vote } from "../src/node/votes";
import { describeOwn } from "../src/ui/own_vote";

const closed: Vote = {
  id: "1",
  question: "Where?",
  asked: 0,
  choices: ["north", "south"],
  counts: [0, 1],
  closed: 2,
};

void test("a ballot that no majority can save is shown as pending", () => {
  const vote: Vote = { ...closed, closed: undefined, own: { choice: 0, revision: 1, state: "saving" } };
  assert.match(describeOwn(vote, null, true), /^Sending/);
  assert.match(describeOwn(vote, null, true, true), /^Pending/);
});

void test("a ballot that this host lacks is called not taken only if it has all that the close names", () => {
  const refused = { place: 1, isAnswered: true, isTaken: false };
  for (const [lacksLatest, press] of [
    [true, null],
    [false, refused],
  ] as const) {
    assert.match(describeOwn({ ...closed, lacksLatest }, press, true), /was not taken/);
    assert.match(describeOwn({ ...closed, lacksLatest, unchecked: true }, press, true), /not known/);
  }
});
