// A member's page and a guest's at the usual deadline, with cameras of 400 kbit/s and 2% loss. Run it with ./isolated.

import assert from "node:assert/strict";
import { monitorEventLoopDelay } from "node:perf_hooks";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { shoot } from "./harness/cameras";
import { startGallery, watchGallery } from "./harness/gallery";
import { LOSE_2_PERCENT, spoilNetwork } from "./harness/guests";
import { waitedForCoreMs } from "./harness/nodes";
import { eventually } from "./harness/patience";

const DEADLINE_MS = 150;
const CAMERAS = 2;
const FRAMES = 300;
// Beyond either of these a window judges only the machine: a timer's delay, and the share of time without a core.
const MOST_LAG_MS = 25;
const MOST_WAITED = 0.05;

/** Runs in the page. Returns the longest delay of a timer since it was last called. */
function takeLag(): number {
  const watch = ((window as { lag?: { worst: number; timer?: unknown } }).lag ??= { worst: 0 });
  let last = performance.now();
  watch.timer ??= setInterval(() => {
    watch.worst = Math.max(watch.worst, performance.now() - last - 10);
    last = performance.now();
  }, 10);
  const { worst } = watch;
  watch.worst = 0;
  return worst;
}

/** After a loss nothing is decoded until a key frame, whatever its age, so a stall then would show nothing. */
const allLive = (page: Page) =>
  eventually(
    "every camera is live",
    async () => (await page.locator('.tile[data-picture="live"]').count()) >= CAMERAS,
  );

test("at 150 ms", async (t) => {
  await spoilNetwork(t, LOSE_2_PERCENT);
  const footage = { video: await shoot("320x180", 30, 400) };
  const { cameras, link, offices, sources } = await startGallery(t, footage, DEADLINE_MS, CAMERAS);
  const nodes = [...offices, ...sources].map(({ child }) => child);

  /** Promises 1 and 2 hold on any machine. Returns the worst camera's share of its next frames. */
  async function judge(page: Page, frames: number): Promise<number> {
    const from = cameras.mark();
    const to = from.map((count) => count + frames);
    await eventually("they are past", () => cameras.mark().every((count, i) => count > to[i]! + 7));
    const sightings = await page.evaluate(() => window.sightings);
    const { shares, wrong, misordered, late } = cameras.judge(sightings, DEADLINE_MS, from, to);
    assert.deepEqual({ wrong, misordered, late }, { wrong: 0, misordered: 0, late: 0 });
    return Math.min(...shares);
  }

  for (const [who, address] of [
    ["a member", offices[0]!.page],
    ["a guest", link],
  ] as const)
    await t.test(who, async (t) => {
      const page = await watchGallery(t, "chromium", address, CAMERAS);

      await t.test("plays 98% of each camera", async (t) => {
        await sleep(3000); // which promise 3 leaves out
        const ownLag = monitorEventLoopDelay();
        await page.evaluate(takeLag);
        ownLag.enable();
        const [from, before] = [performance.now(), nodes.map(waitedForCoreMs)];
        const share = await judge(page, FRAMES);
        ownLag.disable();
        const waits = nodes.map((node, i) => waitedForCoreMs(node) - before[i]!);
        const waited = Math.max(...waits) / (performance.now() - from);
        const lagMs = Math.max(ownLag.max / 1e6, await page.evaluate(takeLag));
        const report = `${share} were played; lag ${lagMs.toFixed(0)} ms, no core ${waited.toFixed(2)} of the time`;
        t.diagnostic(report);
        if (share < 0.98 && (lagMs > MOST_LAG_MS || waited > MOST_WAITED)) return t.skip("the machine was too busy");
        assert(share >= 0.98, report);
      });

      await t.test("plays nothing late when the nodes or the page stall", async () => {
        for (const stallMs of [120, 160, 250]) {
          await allLive(page);
          for (const { child } of offices) child.kill("SIGSTOP");
          await sleep(stallMs);
          for (const { child } of offices) child.kill("SIGCONT");
          await judge(page, 10);
          await allLive(page);
          await page.evaluate((ms) => {
            for (const until = performance.now() + ms; performance.now() < until; );
          }, stallMs);
          await judge(page, 10);
        }
      });
    });
});
