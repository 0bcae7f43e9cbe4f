import type { Page } from "playwright-core";
import { launch } from "../test/harness/browser";
import { chooseWholeGallery } from "../test/harness/choices";
import type { Owner } from "../test/harness/patience";
import { installEar } from "../test/harness/senses";
import { quantile, sum } from "./script";
import { installStudio, type Sighting } from "./studio";

// As WebRTC's statistics count a freeze: a frame's interval and 150 ms more.
const FREEZE_MS = 1000 / 30 + 150;

export const OTHERS_TILES = ".tile .picture:not([hidden]) video:not(.mirrored)";

/** A browser of its own, with the studio for its devices. */
export async function studioTab(owner: Owner, talks: boolean, executablePath?: string): Promise<Page> {
  const browser = await launch(owner, ["--autoplay-policy=no-user-gesture-required"], executablePath);
  const page = await browser.newPage({ bypassCSP: true, permissions: ["camera", "microphone"] });
  await page.addInitScript(installStudio, talks);
  for (const script of [installEar, chooseWholeGallery]) await page.addInitScript(script);
  return page;
}

export const delayOf = ({ made, shown }: Sighting): number => shown - made;

/** Each element of `streams` is what one viewer saw of one camera in `seconds`. */
export function scorePictures(streams: Sighting[][], seconds: number) {
  const delays = streams.flat().map(delayOf);
  const frozenMs = streams.map((seen) => {
    const gaps = seen.slice(1).map(({ shown }, i) => shown - seen[i]!.shown);
    const unseenMs = seconds * 1000 - sum(gaps);
    return sum([...gaps, unseenMs].filter((gap) => gap > FREEZE_MS));
  });
  return {
    delay_p50_ms: quantile(delays, 0.5),
    delay_p99_ms: quantile(delays, 0.99),
    fps: delays.length / streams.length / seconds,
    frozen_percent: sum(frozenMs) / streams.length / seconds / 10,
  };
}
