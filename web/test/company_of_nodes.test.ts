// An open bug: known.company-of-nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Company } from "../src/capture/company";
import type { MeetingState, Status } from "../src/node/model";

test("somebody whose audience is only nodes is out of the meeting when cut off with one of them", () => {
  const company = new Company();
  function isLostWith(...nodes: string[]): boolean {
    const people = ["ben", ...nodes].map((id) => ({ id, name: id }));
    company.follow({ people, recording: [] } as unknown as MeetingState);
    return company.isLost({ id: "ben", joined: true, links: nodes.length } as Status);
  }
  assert.equal(isLostWith("a", "b", "c", "neighbour"), false);
  assert.ok(isLostWith("neighbour"), "one node passes for the meeting");
});
