import type { RateRange } from "../node/model";

export const FPS = 30;
/** The most pixels of a camera worth encoding: normally, and when the target is near its floor. */
export const PIXELS = { full: 640 * 360, reduced: 384 * 216 };
export const THUMBNAIL = { pixels: 320 * 180, fps: 15, kbps: 60 };

const CAMERA: RateRange = { minKbps: 100, maxKbps: 400 };
const SCREEN: RateRange = { minKbps: 100, maxKbps: 800 };
// Beside a screen, a face is shown small.
const CAMERA_SHARE = 0.25;

/** What to ask the node for. A screen and a camera travel in one stream, and share its target. */
export const rangeFor = (screen: boolean): RateRange => (screen ? SCREEN : CAMERA);

export function divide(kbps: number, camera: boolean, screen: boolean): { camera: number; screen: number } {
  const forCamera = camera ? Math.min(CAMERA.maxKbps, kbps * (screen ? CAMERA_SHARE : 1)) : 0;
  return { camera: forCamera, screen: screen ? kbps - forCamera : 0 };
}

/** A change of size costs a key frame, so the way down and the way up lie well apart. */
export function wantsReduced(isReduced: boolean, targetKbps: number): boolean {
  return targetKbps < (isReduced ? 240 : 160);
}

/** The same shape, with even sides and about `pixels` pixels at most. */
export function fit(width: number, height: number, pixels: number): { width: number; height: number } {
  const scale = Math.min(1, Math.sqrt(pixels / (width * height)));
  const even = (side: number) => Math.max(2, 2 * Math.round((side * scale) / 2));
  return { width: even(width), height: even(height) };
}

/** Leaves pictures out, so that no more than so many a second are kept. They come unevenly. */
export class Thinner {
  private due = -Infinity;

  keeps(capturedAt: number, perSecond: number): boolean {
    const gapMs = 1000 / perSecond;
    if (capturedAt < this.due - 500 / FPS) return false;
    this.due = Math.max(this.due, capturedAt - gapMs / 2) + gapMs;
    return true;
  }
}

const MAX_DEBT_MS = 500;

/** Counts what an encoder makes beyond its target. Skipping pictures before it repays that without harm. */
export class Overspend {
  private paidUpAt = -Infinity;

  spend(bytes: number, targetKbps: number, now: number): void {
    this.paidUpAt = Math.max(this.paidUpAt, now) + (bytes * 8) / targetKbps;
  }

  tooMuch(now: number): boolean {
    return this.paidUpAt - now > MAX_DEBT_MS;
  }
}
