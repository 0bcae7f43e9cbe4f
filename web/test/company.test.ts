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
