// Guests draw media keys and are given others', across the two languages. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { ADA, BEN, browserOf, CY, joinAs } from "./harness/browser";
import { guestLink, invitationOf, LOSE_2_PERCENT, spoilNetwork, startMember } from "./harness/guests";
import { tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { hears, sees } from "./harness/senses";

const [DRAW_KEY, SOURCE_KEY] = [11, 12];
// Until the last frame under the old key has been played.
const CHANGE_MS = 1500;

/** Runs in the page: counts what its hosts say on the reliable channel, by type. */
function countNotices(): void {
  const told: number[] = ((window as any).told = []);
  const data = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data")!.get!;
  Object.defineProperty(MessageEvent.prototype, "data", {
    get() {
      const message = data.call(this);
      const type = this.target?.id === 0 ? new Uint8Array(message)[0]! : -1;
      told[type] = (told[type] ?? 0) + 1;
      return message;
    },
  });
}
const told = (page: Page, type: number): Promise<number> =>
  page.evaluate((type) => (window as any).told[type] ?? 0, type);

test("guests see and are seen under media keys, at 2% loss", async (t) => {
  await spoilNetwork(t, LOSE_2_PERCENT);
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const join = async (name: string) => startMember(t, name, "join", await invitationOf(chair));
  const office = await join("Geneva");
  const [ada, ben] = [await browserOf(t, ADA), await browserOf(t, BEN)];
  await ben.addInitScript(countNotices);
  await joinAs(ada, chair.page, ADA.name);
  await joinAs(ben, guestLink(await invitationOf(office)), BEN.name);
  const meetBothWays = () => Promise.all([sees(ben, ADA), hears(ben, ADA), sees(ada, BEN), hears(ada, BEN)]);
  await meetBothWays();
  assert.equal((await told(ben, DRAW_KEY)) + (await told(ben, SOURCE_KEY)), 0);

  await t.test("through one removal after another", async () => {
    for (const digit of "123") {
      const [drawn, given] = [await told(ben, DRAW_KEY), await told(ben, SOURCE_KEY)];
      await tidemesh(chair.state, "chair", "remove", digit.repeat(64));
      await eventually(
        "both have drawn a key",
        async () => (await told(ben, DRAW_KEY)) > drawn && (await told(ben, SOURCE_KEY)) > given,
      );
      await sleep(CHANGE_MS);
      await meetBothWays();
    }
  });

  await t.test("and so does one who comes afterwards", async () => {
    const cy = await browserOf(t, CY);
    await joinAs(cy, guestLink(await invitationOf(office)), CY.name);
    await Promise.all([sees(cy, ADA), sees(cy, BEN), sees(ada, CY), sees(ben, CY)]);
  });
});
