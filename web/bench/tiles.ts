// The frame rate and CPU of a full grid, and a newcomer's wait for it: web/run bench/tiles.ts [SECONDS] [PNG]
// Headless Chromium has no graphics card, so colour conversion, scaling and compositing all count as CPU.

import type { Browser, Page } from "playwright-core";
import { enter, launch, openTab } from "../test/harness/browser";
import { startDemo, statusOf } from "../test/harness/nodes";
import { owning, quantile, report, sum } from "./script";

const [SECONDS, SCREENSHOT] = [Number(process.argv[2] ?? 20), process.argv[3]];
const TILES = 40;
const PINS = 10;
const SETTLE_MS = 10_000;

/** Runs in the page. Notes how long after "Join" each tile had a picture. */
function timeFirstPictures(): void {
  let joinedAt = 0;
  addEventListener("submit", () => (joinedAt = performance.now()));
  document.addEventListener(
    "loadeddata",
    ({ target }) => ((target as HTMLElement).dataset.waited ??= String(performance.now() - joinedAt)),
    true,
  );
}

/** What each tile has really put on the screen. */
function readTiles(page: Page): Promise<{ shown: number; waitedMs: number }[]> {
  return page.$$eval(".tile video", (videos: HTMLVideoElement[]) =>
    videos.map((video) => {
      const { totalVideoFrames, droppedVideoFrames } = video.getVideoPlaybackQuality();
      return {
        shown: totalVideoFrames - droppedVideoFrames,
        waitedMs: Number(video.dataset.waited ?? Infinity),
      };
    }),
  );
}

async function cpuSeconds(browser: Browser): Promise<number> {
  const { processInfo } = await (await browser.newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
  return processInfo.reduce((sum, { cpuTime }) => sum + cpuTime, 0);
}

/** Pins tiles in turn, and waits for each to show more lines than a thumbnail has. */
async function timePins(page: Page) {
  const waits: number[] = [];
  for (let place = 0; place < PINS; place++) {
    waits.push(
      await page.evaluate(async (place) => {
        const tile = document.querySelectorAll("#grid .tile")[place % 5]!;
        const start = performance.now();
        tile.querySelector<HTMLElement>(".pin")!.click();
        while (tile.querySelector("video")!.videoHeight <= 180 && performance.now() - start < 5000)
          await new Promise(requestAnimationFrame);
        return performance.now() - start;
      }, place),
    );
    await page.waitForTimeout(1500);
  }
  if (SCREENSHOT) await page.screenshot({ path: SCREENSHOT.replace(/\.png$/, "-pinned.png") });
  return { median_ms: quantile(waits, 0.5), last_ms: Math.max(...waits) };
}

await owning(async (owner) => {
  const demo = await startDemo(owner, `--speakers ${TILES}`);
  const browser = await launch(owner);
  const page = await openTab(browser);
  await page.setViewportSize({ width: 1440, height: 810 });
  await page.addInitScript(timeFirstPictures);
  await page.waitForTimeout(SETTLE_MS);
  await enter(page, demo.pages[0], "Guest");
  await page.waitForTimeout(SETTLE_MS / 2);

  const [cpuBefore, before, start] = [await cpuSeconds(browser), await readTiles(page), performance.now()];
  await page.waitForTimeout(SECONDS * 1000);
  const [tiles, seconds] = [await readTiles(page), (performance.now() - start) / 1000];
  const cores = ((await cpuSeconds(browser)) - cpuBefore) / seconds;
  if (SCREENSHOT) await page.screenshot({ path: SCREENSHOT });

  const fps = tiles.map(({ shown }, i) => (shown - before[i]!.shown) / seconds);
  const waits = tiles.map(({ waitedMs }) => waitedMs);
  report("grid", {
    tiles: tiles.length,
    fps_lowest: Math.min(...fps),
    fps_median: quantile(fps, 0.5),
    browser_cores: cores,
  });
  const { streams } = await statusOf(demo.guests[0]!);
  report("at the node", {
    played: sum(streams.map((s) => s.frames_played)),
    missed: sum(streams.map((s) => s.frames_missed)),
  });
  report("from a pin to the full picture", await timePins(page));
  report("first picture", { median_ms: quantile(waits, 0.5), last_ms: Math.max(...waits) });
});
