// Eyes and ears for the tests. They look at what is on the screen and what goes to the loudspeaker.

import type { Page } from "playwright-core";
import type { Person } from "./browser";
import { eventually } from "./patience";

declare global {
  interface Window {
    /** Hears all that the page sends to the loudspeaker. */
    ear?: AnalyserNode;
  }
}

/** Runs in the page, before its own script. */
export function installEar(): void {
  const connect = AudioNode.prototype.connect as (this: AudioNode, to: AudioNode) => AudioNode;
  AudioNode.prototype.connect = function (this: AudioNode, to: AudioNode) {
    if (window.ear?.context !== to.context && to instanceof AudioDestinationNode) delete window.ear;
    if (to instanceof AudioDestinationNode)
      connect.call(
        this,
        (window.ear ??= new AnalyserNode(to.context, { fftSize: 16384, smoothingTimeConstant: 0 })),
      );
    return connect.call(this, to);
  } as typeof AudioNode.prototype.connect;
}

/** The loudest pitch of the last third of a second; 0 for silence. */
export function pitch(page: Page): Promise<number> {
  return page.evaluate(() => {
    if (!window.ear) return 0;
    const levels = new Float32Array(window.ear.frequencyBinCount);
    window.ear.getFloatFrequencyData(levels);
    const loudest = Math.max(...levels);
    return loudest < -70 ? 0 : (levels.indexOf(loudest) * window.ear.context.sampleRate) / window.ear.fftSize;
  });
}

/** The colour of the wall in a tile, and where along it the white square is; null if it shows no picture. */
export function look(page: Page, name: string): Promise<{ wall: number[]; square: number } | null> {
  return page.evaluate((name) => {
    const tile = [...document.querySelectorAll(".tile")].find(
      ({ textContent }) => textContent?.includes(name) && !textContent.includes("’s screen"),
    );
    const picture = tile?.querySelector<HTMLCanvasElement | HTMLVideoElement>("canvas, video");
    if (!picture?.checkVisibility()) return null;
    const copy = new OffscreenCanvas(320, 180).getContext("2d", { willReadFrequently: true })!;
    copy.drawImage(picture, 0, 0, 320, 180);
    const middleRow = copy.getImageData(0, 90, 320, 1).data;
    const square = middleRow.findIndex((green, i) => i % 4 === 1 && green > 200) >> 2;
    return { wall: [...copy.getImageData(160, 20, 1, 1).data.subarray(0, 3)], square };
  }, name);
}

/** Waits until the page has shown that person's wall, with the square in ten different places. */
export async function sees(page: Page, { name, rgb }: Person): Promise<void> {
  const places = new Set<number>();
  await eventually(`${name} is seen moving`, async () => {
    const seen = await look(page, name);
    if (seen?.wall.every((value, i) => Math.abs(value - rgb[i]!) < 25) && seen.square >= 0)
      places.add(seen.square);
    return places.size >= 10;
  });
}

/** Waits until there has been no sound for two seconds of the loudspeaker's own time. */
export async function hearsNobody(page: Page): Promise<void> {
  const time = () => page.evaluate(() => window.ear!.context.currentTime);
  let quietSince = await time();
  await eventually("nobody is heard", async () => {
    const [isHeard, now] = [(await pitch(page)) > 0, await time()];
    // With another size of buffer, that time begins again.
    if (isHeard || now < quietSince) quietSince = now;
    return now - quietSince > 2;
  });
}

export async function hears(page: Page, { name, hertz }: Person): Promise<void> {
  await eventually(`${name} is heard`, async () => Math.abs((await pitch(page)) - hertz) < 15);
}
