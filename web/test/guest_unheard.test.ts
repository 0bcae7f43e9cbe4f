// A guest tells the loss of all speech from silence. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ADA, BEN, browserOf, joinAs } from "./harness/browser";
import { decoderOf, guestLink, invitationOf, startMember } from "./harness/guests";
import { hears } from "./harness/senses";

/** Runs on the decoder's thread: bundles and mixes lose all that they hold, and all else still comes. */
function loseMedia(): void {
  const [MEDIA_CHANNEL, MEDIA] = [5, 3];
  const original = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data");
  Object.defineProperty(MessageEvent.prototype, "data", {
    get(this: MessageEvent): unknown {
      const isMedia = this.target instanceof RTCDataChannel && this.target.id === MEDIA_CHANNEL;
      return isMedia ? Uint8Array.of(MEDIA).buffer : original?.get?.call(this);
    },
  });
}

for (const speakerHosts of [true, false])
  await test(`a guest names whom it cannot hear, if that is ${speakerHosts ? "its host" : "another"}`, async (t) => {
    const chair = await startMember(
      t,
      "Ada",
      "host",
      "--deadline-ms",
      "1000",
      "--guests",
      speakerHosts ? "1" : "0",
    );
    const host = speakerHosts ? chair : await startMember(t, "Geneva", "join", await invitationOf(chair));
    const [ada, ben] = [await browserOf(t, ADA), await browserOf(t, BEN)];
    await joinAs(ada, chair.page, ADA.name);
    await joinAs(ben, guestLink(await invitationOf(host)), BEN.name);
    await hears(ben, ADA);
    await sleep(4000);
    const warning = ben.getByText("Cannot hear Ada");
    assert.equal(await warning.count(), 0);
    await decoderOf(ben).evaluate(loseMedia);
    await warning.first().waitFor();
  });
