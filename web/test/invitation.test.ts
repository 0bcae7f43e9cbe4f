// The program's tests read the same cases.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parseInvitation } from "../src/guest/invitation";

const cases: {
  invitation: string;
  taken: Record<string, string>;
  refused: Record<string, { text: string }>;
} = JSON.parse(readFileSync("../tests/wire/pasted_invitations.json", "utf8"));

test("an invitation is found in every form in which people pass it on", () => {
  assert(Object.keys(cases.taken).length > 30);
  for (const [form, text] of Object.entries(cases.taken))
    assert.equal(parseInvitation(text)?.text, cases.invitation, form);
});

test("one that is not all there, or not the only one, is refused", () => {
  for (const [form, { text }] of Object.entries(cases.refused))
    assert.equal(parseInvitation(text), null, form);
});
