// Guests at 2% loss, a round trip of 30 ms from their nodes, and a deadline of 150 ms: watching 40 cameras as thumbnails
// and at full size, being seen, and moving when a node is killed. TCP has the loss, but not the round trip.
// web/isolated bench/guests.ts [SECONDS] [small] [full] [far] [move]
// `far` is twelve thumbnails from a node 80 ms away, which leaves no time to send anything again.

import { setTimeout as sleep } from "node:timers/promises";
import { ADA, BEN, browserOf, button, joinAs } from "../test/harness/browser";
import { installWitness, shoot } from "../test/harness/cameras";
import { CAMERAS, startGallery, watchGallery } from "../test/harness/gallery";
import {
  BLOCK_BROWSERS_UDP,
  guestLink,
  invitationOf,
  keepBrowsersAway,
  LOSE_2_PERCENT,
  spoilNetwork,
  startMember,
} from "../test/harness/guests";
import { statusOf, stop } from "../test/harness/nodes";
import { eventually, type Owner } from "../test/harness/patience";
import { sees } from "../test/harness/senses";
import { browserSeconds } from "./processor";
import { owning, quantile, report, sum } from "./script";

const SECONDS = Number(process.argv[2] ?? 30);
const chosen = (name: string) => process.argv.length <= 3 || process.argv.includes(name);
const DEADLINE_MS = 150;
const RTT_MS = Number(process.env.RTT_MS ?? 30);
const SETTLE_MS = 10_000;
const MOVES = 5;

async function watch(owner: Owner, size: string): Promise<void> {
  const video = await shoot("640x360", 30, 400);
  const reels = size === "full" ? { video } : { video, thumbnail: await shoot("320x180", 15, 60) };
  const [count, rttMs] = size === "far" ? [12, 80] : [CAMERAS, RTT_MS];
  const { cameras, link, offices } = await startGallery(owner, reels, DEADLINE_MS, count);
  await keepBrowsersAway(owner, rttMs);
  // A browser may begin by TCP, which is not delayed here, and its node then takes the 80 ms for a queue.
  if (size === "far") await spoilNetwork(owner, "tcp dport 7400 drop");
  const sentToGuests = async () =>
    sum(await Promise.all(offices.map(async (each) => (await statusOf(each)).counters.sent_guest_bytes!)));
  await sleep(SETTLE_MS);
  for (const run of ["chromium", "firefox", ...(size === "far" ? [] : ["tcp"])])
    await owning(async (owner) => {
      if (run === "tcp")
        await spoilNetwork(owner, `${BLOCK_BROWSERS_UDP}; tcp sport 7400 numgen random mod 100 < 2 drop`);
      const page = await watchGallery(owner, run === "firefox" ? run : "chromium", link, count);
      await sleep(SETTLE_MS / 2);
      const [before, from, bytesBefore] = [browserSeconds(), cameras.mark(), await sentToGuests()];
      await sleep(SECONDS * 1000);
      const [to, bytes] = [cameras.mark(), (await sentToGuests()) - bytesBefore];
      const after = browserSeconds();
      await sleep(1000);
      const { shares, delaysMs, ...broken } = cameras.judge(
        await page.evaluate(() => window.sightings),
        DEADLINE_MS,
        from,
        to,
      );
      report(`${size}, ${run}`, {
        missed_percent: 100 - (100 * sum(shares)) / shares.length,
        worst_camera_percent: 100 * Math.min(...shares),
        delay_p50_ms: quantile(delaysMs, 0.5),
        delay_p99_ms: quantile(delaysMs, 0.99),
        mbit_s: (8 * bytes) / SECONDS / 1e6,
        browser_cores: (after.all - before.all) / SECONDS,
        page_thread_percent: (100 * (after.page - before.page)) / SECONDS,
        ...broken,
      });
    });
}

/** From the kill until a frame has been given to a player again, each way. */
async function move(owner: Owner): Promise<void> {
  const chair = await startMember(owner, "Ada", "host", "--guests", "0");
  const offices = [];
  for (let i = 0; i < MOVES + 1; i++)
    offices.push(await startMember(owner, `Office ${i}`, "join", await invitationOf(chair)));
  await keepBrowsersAway(owner, RTT_MS);
  const [ada, ben] = [await browserOf(owner, ADA), await browserOf(owner, BEN)];
  for (const page of [ada, ben]) await page.addInitScript(installWitness);
  await joinAs(ada, chair.page, ADA.name);
  await joinAs(ben, guestLink(await invitationOf(chair)), BEN.name);
  await button(ben, "Health").click();
  await sees(ada, BEN);
  await sleep(SECONDS * 1000);
  for (const { track, frames_played: played, frames_missed: missed } of (await statusOf(chair)).streams)
    report(`a guest's ${track}`, { played, on_time_percent: (100 * played) / (played + missed) });
  for (let i = 0; i < MOVES; i++) {
    await Promise.all([sees(ada, BEN), sees(ben, ADA), sleep(SETTLE_MS / 2)]);
    const text = await ben.locator("#health-connection").innerText();
    const killedAt = Date.now();
    await stop(offices.find(({ name }) => text.includes(name))!.child, "SIGKILL");
    const backAt = (page: typeof ada) =>
      eventually("frames come again", () =>
        page.evaluate(
          (after) => window.sightings.find((each) => each[3] > after)?.[3],
          killedAt + DEADLINE_MS,
        ),
      );
    report("after a kill", {
      sees_ms: (await backAt(ben)) - killedAt,
      is_seen_ms: (await backAt(ada)) - killedAt,
    });
  }
}

await owning(async (owner) => {
  await spoilNetwork(owner, LOSE_2_PERCENT);
  for (const size of ["small", "full", "far"].filter(chosen)) await owning((owner) => watch(owner, size));
  if (chosen("move")) await owning(move);
});
