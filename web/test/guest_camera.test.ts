// Guests' cameras of 720 lines and 1.2 Mbit/s, played by other guests. Every hop loses 2%. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { Cameras, shoot } from "./harness/cameras";
import { enterGallery } from "./harness/gallery";
import { guestLink, invitationOf } from "./harness/guests";
import { Home } from "./harness/homes";
import { eventually } from "./harness/patience";
import { buildSendingPage } from "./harness/sending_guest";

const BROWSERS = ["chromium", "firefox"] as const;
const [DEADLINE_MS, KBPS] = [150, 1200];
const [SETTLE_MS, JUDGED_MS] = [3000, 15_000];

void test("Chromium and Firefox guests play 98% of each other's 720p cameras at 2% loss", async (t) => {
  const office = await Home.build(t, "forwarded", 2);
  const link = await invitationOf(await office.startMember("Host", "host", "--cap-kbps", "50000"));
  const [video, sendingPage] = [await shoot("1280x720", 30, KBPS), await buildSendingPage()];
  const shots = video.frames.map((frame, place) => ({ data: frame.toString("base64"), key: place === 0 }));
  const [senders, viewers]: [Page[], Page[]] = [[], []];
  for (const [camera, browser] of BROWSERS.entries()) {
    const home = await Home.build(t, "symmetric", 18);
    await home.narrow("up", 10_000);
    const page = await home.openBrowser(browser);
    await page.goto(sendingPage);
    await page.evaluate((script) => window.sending.start(script), { link, shots, camera, kbps: KBPS });
    senders.push(page);
  }
  for (const browser of BROWSERS) {
    const page = await (await Home.build(t, "cone", 8)).openBrowser(browser);
    await enterGallery(page, browser, guestLink(link), senders.length, { width: 1280, height: 720 });
    viewers.push(page);
  }
  const sent = (): Promise<number[][]> =>
    Promise.all(senders.map((page) => page.evaluate(() => window.sending.sentAt)));
  const markAfter = async (ms: number): Promise<number[]> =>
    (await sleep(ms).then(sent)).map(({ length }) => length);

  for (const page of senders)
    await eventually(
      "its host allows the full rate",
      async () => (await page.evaluate(() => window.sending.targetKbps)) === KBPS,
    );
  const [from, to] = [await markAfter(SETTLE_MS), await markAfter(JUDGED_MS)];
  await sleep(2 * DEADLINE_MS);
  const sightings = await Promise.all(
    viewers.map((page) => page.evaluate(() => JSON.stringify(window.sightings))),
  );
  const cameras = new Cameras({ video });
  for (const dates of await sent()) cameras.addSentElsewhere(dates);

  for (const [place, browser] of BROWSERS.entries()) {
    const { shares, wrong, misordered, late } = cameras.judge(
      JSON.parse(sightings[place]!),
      DEADLINE_MS,
      from,
      to,
    );
    t.diagnostic(`${browser} played ${shares.map((share) => share.toFixed(4))}`);
    assert.deepEqual({ wrong, misordered, late }, { wrong: 0, misordered: 0, late: 0 }, browser);
    assert(Math.min(...shares) >= 0.98, `${browser} played ${shares}`);
  }
  for (const page of senders) assert((await page.evaluate(() => window.sending.frameBytes)) >= 15_000);
});
