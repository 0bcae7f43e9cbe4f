// What a guest is told while a field line goes on and off, on a line of 600 ms. Run it with ./isolated.
// With GUEST=firefox the guest uses that browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ADA, button, enter, recordDevices } from "./harness/browser";
import { guestLink, invitationOf } from "./harness/guests";
import { Home } from "./harness/homes";
import { eventually } from "./harness/patience";

await test("a field line that is turned on and off raises no false alarm", async (t) => {
  const office = await Home.build(t, "forwarded", 1);
  const chair = await office.startMember(ADA.name, "host", "--deadline-ms", "2000", "--cap-kbps", "50000");
  const ada = await office.openBrowser("chromium", await recordDevices(ADA));
  await enter(ada, chair.page, ADA.name);
  await button(ada, "Unmute").click();
  const home = await Home.build(t, "symmetric", 300);
  const ben = await home.openBrowser(process.env.GUEST === "firefox" ? "firefox" : "chromium");
  await ben.goto(guestLink(await invitationOf(chair)));
  await ben.waitForSelector("#name");
  await ben.type("#name", "Ben");
  await ben.click("#join .primary");

  let said = "";
  const says = (words: RegExp): Promise<boolean> =>
    eventually(`it says ${String(words)}`, async () => {
      said += await ben.evaluate(() => document.body.innerText);
      return words.test(await ben.evaluate(() => document.querySelector("#summary")!.textContent));
    });
  await says(/Long delay|Clear sound/);
  for (const [words, alarm] of [
    [/Field line|breaking up/, /Sound is breaking up/],
    [/Long delay|Clear sound/, /has gone|Nobody in the meeting answers/],
  ] as const) {
    said = "";
    await ben.evaluate(() => document.querySelector<HTMLElement>("#field-line")!.click());
    for (const end = Date.now() + 6000; Date.now() < end; await sleep(100)) await says(/./);
    await says(words);
    assert.doesNotMatch(said, alarm);
  }
});
