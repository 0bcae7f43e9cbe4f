// The media keys of a guest's page.

import assert from "node:assert/strict";
import { webcrypto } from "node:crypto";
import { test } from "node:test";
import { Identity } from "../src/guest/keys";
import { KeyRing, OwnKeys } from "../src/guest/media_keys";
import type { PlainFrame } from "../src/guest/seal";
import { streamOf } from "../src/node/messages";

Object.defineProperty(globalThis, "crypto", { value: webcrypto });

const SECRET = new Uint8Array(32).fill(9);
const [RUN, DEADLINE_MS] = [5, 150];
const SPEECH = streamOf(RUN, "speech");
const WORDS = new Uint8Array(40).fill(7);
const FRAME = { data: WORDS } as PlainFrame;
const ASKED = { audience: 0, number: 1, leadMs: 500, barriers: Uint8Array.of(0) };
const ada = await Identity.of(new Uint8Array(32).fill(1));

test("a guest switches to a key once its lead has passed, and never signs one number twice", async () => {
  const own = new OwnKeys(ada, SECRET);
  const keyAt = async (now: number) => (await own.encrypt(now, "speech", 0, FRAME)).keyNumber ?? 0;
  await own.draw(0, RUN, ASKED);
  await own.draw(250, RUN, ASKED);
  assert.deepEqual([await keyAt(499), await keyAt(500), await keyAt(749), await keyAt(750)], [0, 1, 1, 2]);
  own.clear();
  await own.draw(1000, RUN, { ...ASKED, leadMs: 0 });
  assert.equal(await keyAt(1000), 3);
});

test("a frame waits for its key, and takes none that its source has not signed", async () => {
  const own = new OwnKeys(ada, SECRET);
  const key = await own.draw(0, RUN, ASKED);
  const frame = await own.encrypt(500, "speech", 3, FRAME);
  assert.notDeepEqual(frame.data, WORDS);

  const ring = new KeyRing(SECRET, DEADLINE_MS);
  const altered = key.slice();
  altered[10]! ^= 1;
  await ring.add(ada.id, altered);
  await ring.add(ada.id, await new OwnKeys(await Identity.of(SECRET), SECRET).draw(0, RUN, ASKED));
  assert.equal(await ring.decrypt(ada.id, SPEECH, 3, frame), null);

  const patient = new KeyRing(SECRET, 60_000);
  const waiting = patient.decrypt(ada.id, SPEECH, 3, frame);
  await patient.add(ada.id, key);
  assert.deepEqual((await waiting)?.data, WORDS);
});
