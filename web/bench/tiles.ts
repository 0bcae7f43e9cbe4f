// The frame rate and CPU of a full grid, and a newcomer's wait for it: web/run bench/tiles.ts [SECONDS] [PNG]
// Headless Chromium has no graphics card, so colour conversion, scaling and compositing all count as CPU.

import type { Browser } from "playwright-core";
import { joinAs, launch, openTab } from "../test/harness/browser";
import { startDemo } from "../test/harness/nodes";
import { owning, quantile, report } from "./script";

const [SECONDS, SCREENSHOT] = [Number(process.argv[2] ?? 20), process.argv[3]];
const TILES = 40;
const SETTLE_MS = 10_000;

declare global {
  interface Window {
    /** For each tile, when each of its pictures was painted. */
    painted: Map<unknown, number[]>;
    joinedAt: number;
  }
}

/** Runs in the page. */
function countPictures(): void {
  window.painted = new Map();
  addEventListener("submit", () => (window.joinedAt = performance.now()));
  const { prototype } = CanvasRenderingContext2D;
  prototype.drawImage = new Proxy(prototype.drawImage, {
    apply(draw, pen, parts) {
      if (!window.painted.has(pen)) window.painted.set(pen, []);
      window.painted.get(pen)!.push(performance.now());
      Reflect.apply(draw, pen, parts);
    },
  });
}

async function cpuSeconds(browser: Browser): Promise<number> {
  const { processInfo } = await (await browser.newBrowserCDPSession()).send("SystemInfo.getProcessInfo");
  return processInfo.reduce((sum, { cpuTime }) => sum + cpuTime, 0);
}

await owning(async (owner) => {
  const demo = await startDemo(owner, `--speakers ${TILES}`);
  const browser = await launch(owner);
  const page = await openTab(browser);
  await page.setViewportSize({ width: 1440, height: 810 });
  await page.addInitScript(countPictures);
  await page.addInitScript("sessionStorage.camera = sessionStorage.microphone = false");
  await page.waitForTimeout(SETTLE_MS);
  await joinAs(page, demo.pages[0], "Guest");
  await page.waitForTimeout(SETTLE_MS / 2);

  const before = await cpuSeconds(browser);
  await page.waitForTimeout(SECONDS * 1000);
  const cores = ((await cpuSeconds(browser)) - before) / SECONDS;
  const { tiles, joinedAt, now } = await page.evaluate(() => ({
    tiles: [...window.painted.values()],
    joinedAt: window.joinedAt,
    now: performance.now(),
  }));
  if (SCREENSHOT) await page.screenshot({ path: SCREENSHOT });

  const fps = tiles.map((times) => times.filter((at) => at > now - SECONDS * 1000).length / SECONDS);
  const waits = tiles.map(([first]) => first! - joinedAt);
  report("grid", {
    tiles: tiles.length,
    fps_lowest: Math.min(...fps),
    fps_median: quantile(fps, 0.5),
    browser_cores: cores,
  });
  report("first picture", { median_ms: quantile(waits, 0.5), last_ms: Math.max(...waits) });
});
