// Guests' cameras of 720 lines and 1.2 Mbit/s, played by other guests. Every hop loses 2%. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { Cameras, shoot } from "./harness/cameras";
import { enterGallery } from "./harness/gallery";
import { guestLink, invitationOf } from "./harness/guests";
import { Home } from "./harness/homes";
import { buildSendingPage } from "./harness/sending_guest";

const BROWSERS = ["chromium", "firefox"] as const;
const [DEADLINE_MS, KBPS] = [150, 1200];
const [SETTLE_MS, JUDGED_MS] = [3000, 15_000];
const RECOVERS_WITHIN_MS = 90_000;
const SKIPPED = 77;

/** As for the lab's real runs: over 1% of a camera's own ticks, which wait for no network, came over 10 ms late. */
function isStarved(dates: number[]): boolean {
  const lags = dates.map((date, number) => date - (number * 1000) / 30);
  return lags.filter((lag) => lag > Math.min(...lags) + 10).length > 0.01 * lags.length;
}

void test("Chromium and Firefox guests play 98% of each other's 720p cameras at 2% loss", async (t) => {
  const office = await Home.build(t, "forwarded", 2);
  const link = await invitationOf(await office.startMember("Host", "host", "--cap-kbps", "50000"));
  const [video, sendingPage] = [await shoot("1280x720", 30, KBPS), await buildSendingPage()];
  const shots = video.frames.map((frame, place) => ({ data: frame.toString("base64"), key: place === 0 }));
  const [senders, viewers]: [Page[], Page[]] = [[], []];
  for (const browser of BROWSERS) {
    const home = await Home.build(t, "symmetric", 18);
    await home.narrow("up", 10_000);
    const page = await home.openBrowser(browser);
    await page.goto(sendingPage);
    senders.push(page);
    viewers.push(await (await Home.build(t, "cone", 8)).openBrowser(browser));
  }
  // Only now, since a browser that is starting holds the others up.
  for (const [camera, page] of senders.entries())
    await page.evaluate((script) => window.sending.start(script), { link, shots, camera, kbps: KBPS });
  for (const [place, page] of viewers.entries())
    await enterGallery(page, BROWSERS[place]!, guestLink(link), senders.length, { width: 1280, height: 720 });
  const sent = (): Promise<number[][]> =>
    Promise.all(senders.map((page) => page.evaluate(() => window.sending.sentAt)));
  const markAfter = async (ms: number): Promise<number[]> =>
    (await sleep(ms).then(sent)).map(({ length }) => length);

  // A stall while the viewers came may have lowered a target for a while.
  const isAtFullRate = (page: Page): Promise<boolean> =>
    page.evaluate((kbps) => window.sending.targetKbps === kbps, KBPS);
  for (const until = Date.now() + RECOVERS_WITHIN_MS; Date.now() < until; await sleep(500))
    if ((await Promise.all(senders.map(isAtFullRate))).every(Boolean)) break;
  const [from, to] = [await markAfter(SETTLE_MS), await markAfter(JUDGED_MS)];
  await sleep(2 * DEADLINE_MS);
  const sightings = await Promise.all(
    viewers.map((page) => page.evaluate(() => JSON.stringify(window.sightings))),
  );
  const cameras = new Cameras({ video });
  const dates = await sent();
  for (const each of dates) cameras.addSentElsewhere(each);
  const played: number[] = [];

  for (const [place, browser] of BROWSERS.entries()) {
    const { shares, wrong, misordered, late } = cameras.judge(
      JSON.parse(sightings[place]!),
      DEADLINE_MS,
      from,
      to,
    );
    t.diagnostic(`${browser} played ${shares.map((share) => share.toFixed(4))}`);
    assert.deepEqual({ wrong, misordered, late }, { wrong: 0, misordered: 0, late: 0 }, browser);
    played.push(...shares);
  }
  if (Math.min(...played) < 0.98 && dates.some((each, i) => isStarved(each.slice(from[i], to[i])))) {
    process.once("exit", () => (process.exitCode ||= SKIPPED));
    return t.skip("this machine did not keep real time");
  }
  assert(Math.min(...played) >= 0.98, `they played ${played}`);
  for (const page of senders) {
    assert(await isAtFullRate(page));
    assert((await page.evaluate(() => window.sending.frameBytes)) >= 15_000);
  }
});
