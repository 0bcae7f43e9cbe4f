import assert from "node:assert/strict";
import { test } from "node:test";
import { Company } from "../src/capture/company";
import type { MeetingState, Standing, Status } from "../src/node/model";

const [ada, ben, relay] = [
  { id: "ada", name: "Ada", present: true },
  { id: "ben", name: "Ben", present: true },
  { id: "relay", name: "Relay" },
];
const cy = { id: "cy", name: "Cy", guest: true };

/** Whether Ben is out of the meeting at each step. */
function lost(steps: [people: Standing[], links: number][], guest = false): boolean[] {
  const company = new Company();
  return steps.map(([people, links]) => {
    company.follow({ people: [{ ...ben, guest }, ...people], recording: [] } as unknown as MeetingState);
    return company.isLost({ id: ben.id, joined: links > 0, links, guest: guest ? {} : undefined } as Status);
  });
}

test("a guest is company, when the last other member has left", () =>
  assert.deepEqual(lost([[[ada, cy], 1], [[cy], 0], [[], 0]]), [false, false, true]));

test("a node that only relays is no company for somebody who has lost all the people", () => {
  for (const guest of [false, true])
    assert.deepEqual(lost([[[ada, relay], 2], [[relay], 1], [[ada, relay], 2]], guest), [false, true, false]);
});

test("a node that sends a camera or a microphone is company, when the last page has left", () => {
  const [company, room] = [new Company(), { id: "room", name: "Room" }];
  company.noteSenders([{ ...room, camera: true, microphone: false }]);
  for (const people of [[ben, ada, room], [ben, room]]) {
    company.follow({ people, recording: [] } as unknown as MeetingState);
    assert.equal(company.isLost({ id: ben.id, joined: true, links: 1 } as Status), false);
  }
});

test("an audience of nodes is company, and so is one whose page has closed", () =>
  assert.deepEqual(lost([[[relay], 1], [[ada], 1], [[{ ...ada, present: false }], 1]]), [false, false, false]));

test("a guest with no host is out, whoever is still listed", () =>
  assert.deepEqual(lost([[[ada, cy], 1], [[ada, cy], 0]], true), [false, true]));

const nodes = (...ids: string[]): Standing[] => ids.map((id) => ({ id, name: id }));
const persons = (...ids: string[]): Standing[] => ids.map((id) => ({ id, name: id, present: true }));

/** The seconds at which Ben's devices are turned off, as he is given each list at its second. */
function turnedOffAt(steps: [second: number, listed: Standing[], unreachable?: string[]][]): number[] {
  const company = new Company();
  return steps.flatMap(([second, people, unreachable = []]) => {
    const streams = unreachable.map((source) => ({ source, state: "unreachable" }));
    const status = { id: ben.id, joined: true, links: people.length, streams } as Status;
    company.follow({ people: [ben, ...people], recording: [] } as unknown as MeetingState);
    company.isLost(status);
    return company.isBackFromCut(status, 1000 * second) ? [second] : [];
  });
}

test("somebody who was cut off with one node or person is off the air when the first of the rest is back", () => {
  for (const kind of [nodes, persons]) {
    const [all, near, first] = [kind("near", "a", "b", "c"), kind("near"), kind("near", "a")];
    assert.deepEqual(turnedOffAt([[0, all], [10, near], [70, near], [71, first]]), [71]);
    assert.deepEqual(turnedOffAt([[0, all], [10, near], [45, first], [46, all]]), []);
    // The cut began as much as 25 s before they were given up.
    assert.deepEqual(turnedOffAt([[0, all], [25, near], [61, first]]), [61]);
  }
});

test("also if they were given up one by one, or are senders who are still listed", () => {
  const all = persons("near", "a", "b");
  assert.deepEqual(turnedOffAt([[0, all], [15, all.slice(0, 2)], [85, all.slice(0, 1)], [200, all]]), [200]);
  assert.deepEqual(turnedOffAt([[0, all], [2, all, ["a", "b"]], [70, all, ["b"]]]), [70]);
  assert.deepEqual(turnedOffAt([[0, all], [2, all, ["a", "b"]], [55, all]]), []);
});

test("also if many relays were on that side, or newcomers joined it", () => {
  const [near, far] = [persons("near"), persons("a", "b")];
  const [relays, late] = [nodes("p", "q", "r"), persons("x", "y", "z")];
  for (const [before, during] of [[relays, relays], [[], late]] as const) {
    const side = [...near, ...during];
    const all = [...near, ...far, ...before];
    assert.deepEqual(turnedOffAt([[0, all], [10, [...near, ...before]], [20, side], [99, [...side, ...far]]]), [99]);
  }
});

test("a speaker stays on when an audience leaves, when a few come back, and when many have left over time", () => {
  const all = persons("a", "b", "c", "d");
  assert.deepEqual(turnedOffAt([[0, all], [10, persons("a")], [500, persons("a", "new")]]), []);
  assert.deepEqual(turnedOffAt([[0, all], [10, all.slice(2)], [500, all]]), []);
  assert.deepEqual(turnedOffAt([[0, all], [10, all.slice(1)], [200, all.slice(2)], [400, all.slice(3)], [600, all]]), []);
});

test("also if those who stayed have had a short break since, or have given way to others", () => {
  const [all, rest, next] = [persons("a", "b", "c"), persons("b", "c"), persons("x", "y")];
  assert.deepEqual(turnedOffAt([[0, all], [10, rest], [200, []], [205, rest], [500, all]]), []);
  assert.deepEqual(turnedOffAt([[0, all], [10, rest], [200, next], [500, [...next, all[0]!]]]), []);
});

test("the last node's going is missed, and a node that records is a person", () => {
  const [company, host] = [new Company(), { id: ben.id, joined: true } as Status];
  const isLost = (people: Standing[], recording: string[], links: number) => {
    company.follow({ people: [ben, ...people], recording } as unknown as MeetingState);
    return company.isLost({ ...host, links });
  };
  assert.deepEqual([isLost([], [], 0), isLost([relay], [], 1), isLost([], [], 0)], [false, false, true]);
  assert.deepEqual([isLost([ada, relay], [], 2), isLost([relay], [relay.id], 1)], [false, false]);
});

test("those who had gone before the devices were turned on are not missed", () => {
  const company = new Company();
  function isOut(second: number, people: Standing[]): boolean {
    const status = { id: ben.id, joined: true, links: people.length, streams: [] } as unknown as Status;
    company.follow({ people: [ben, ...people], recording: [] } as unknown as MeetingState);
    return [company.isLost(status), company.isBackFromCut(status, 1000 * second)].includes(true);
  }
  assert.deepEqual([isOut(0, [ada]), isOut(10, [])], [false, true]);
  company.forget();
  assert.deepEqual([isOut(20, []), isOut(500, [ada])], [false, false]);
});

test("a page that is reloaded still knows who is missing, and who has taken part", () => {
  let company = new Company();
  function isOut(second: number, people: Standing[]): boolean[] {
    const saved = JSON.parse(JSON.stringify(company.saved));
    (company = new Company()).restore(saved);
    const status = { id: ben.id, joined: true, links: people.length, streams: [] } as unknown as Status;
    company.isLost(status); // before the meeting's state has come
    company.follow({ people: [ben, ...people], recording: [] } as unknown as MeetingState);
    return [company.isLost(status), company.isBackFromCut(status, 1000 * second)];
  }
  assert.deepEqual(isOut(0, persons("near", "a", "b")), [false, false]);
  assert.deepEqual(isOut(10, nodes("near")), [false, false]);
  assert.deepEqual(isOut(99, persons("near", "a")), [false, true]);
  assert.deepEqual(isOut(100, []), [true, false]);
});
