// A guest who chairs signs only what its user has asked for. guest_chair.test.ts has the drafts of a real host.

import assert from "node:assert/strict";
import { test } from "node:test";
import { reviewDrafts } from "../src/guest/drafts";
import { fromHex, toHex, write } from "../src/node/bytes";
import type { Action } from "../src/node/model";

const [NOBODY, CHAIR, ADA, BEN, TICKET] = ["0", "1", "a", "b", "c"].map((digit) => digit.repeat(64)) as [
  string,
  string,
  string,
  string,
  string,
];
const BASIS = `fe${"00".repeat(12)}`;
const door = { waiting: [{ id: ADA, name: "A" }], counts: { waiting: 2 } };

function review(action: Action, ...bodies: string[]): boolean[] {
  const drafts = bodies.map((body) => fromHex(`${CHAIR}01${BASIS}${body}`));
  return reviewDrafts(drafts, { action, chair: CHAIR, ticket: TICKET, door });
}

const mute = (who: string, on: boolean): string => `07${who}0${Number(on)}`;
const certificate = (who: string, letter: string): string =>
  `03${who}01${letter.charCodeAt(0).toString(16)}01`;
const closing = (mode: number, ticket: string): string => `1a0000240${mode}${ticket}000001`;
const ROLL = `1b000029${"00".repeat(41)}`;

void test("what was asked for is signed", () => {
  assert.deepEqual(review({ do: "mute", who: ADA }, mute(ADA, true)), [true]);
  assert.deepEqual(review({ do: "unmute", all: true }, mute(NOBODY, false), mute(BEN, false)), [true, true]);
  assert.deepEqual(review({ do: "new_link" }, closing(1, TICKET), ROLL), [true, true]);
});

void test("another order is not, nor one about somebody else, nor a further one", () => {
  const cases: [Action, ...string[]][] = [
    [{ do: "mute", who: ADA }, mute(BEN, true)],
    [{ do: "mute", who: ADA }, mute(ADA, false)],
    [{ do: "mute", who: ADA }, `04${ADA}0141`],
    [{ do: "mute", who: ADA }, mute(ADA, true), certificate(BEN, "B")],
    [{ do: "unmute", all: true }, mute(NOBODY, false), mute(BEN, true)],
    [{ do: "admit", who: ADA, name: "A" }, certificate(ADA, "B")],
    [{ do: "admit", all: true }, `04${ADA}0141`],
    [{ do: "door", door: "locked" }, closing(1, NOBODY)],
    [{ do: "door", door: "locked" }, closing(2, NOBODY), certificate(BEN, "B")],
    [{ do: "new_link" }, closing(1, BEN)],
    [{ do: "ask", text: "Q", choices: ["a", "b"] }, "2200000701510201620161"],
    [{ do: "close_vote", question: "0000000000000001" }, "2300000a02000000000000000100"],
  ];
  for (const [action, ...bodies] of cases) assert.throws(() => review(action, ...bodies), /another order/);
});

void test("an admission lasts no longer than asked, but for a clock that is up to a year slow", () => {
  const endingIn = (days: number): string =>
    `03${ADA}0141${toHex(write.varint(Date.now() + days * 24 * 3600_000))}`;
  for (const action of [{ do: "admit", who: ADA }, { do: "admit", all: true }] satisfies Action[]) {
    for (const days of [30, 395]) assert.deepEqual(review(action, endingIn(days)), [true]);
    for (const days of [397, 500 * 365]) assert.throws(() => review(action, endingIn(days)), /too long/);
  }
});

void test("Admit all is for those who were shown, under those names, and as many as were only counted", () => {
  const drafts = [
    certificate(ADA, "A"),
    certificate(ADA, "B"),
    certificate(BEN, "B"),
    certificate(TICKET, "C"),
  ];
  assert.deepEqual(review({ do: "admit", all: true }, ...drafts), [true, false, true, false]);
});
