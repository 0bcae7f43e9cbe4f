import type { RateRange } from "../node/model";

export const FPS = 30;
/** The most pixels worth encoding: for a tile that fills a screen, normally, and when the target is near its floor. */
export const PIXELS = { sharp: 1280 * 720, full: 640 * 360, reduced: 384 * 216 };
export const THUMBNAIL = { pixels: 320 * 180, fps: 15, kbps: 60 };

export const CAPTURE = {
  usual: { width: 640, height: 360, frameRate: FPS },
  sharp: { width: 1280, height: 720, frameRate: FPS },
};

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

// A camera in dim light gives as few as this.
const LEAST_FPS = 5;
const CADENCE_WEIGHT = 0.1;

/** How far apart pictures really come. */
export class Cadence {
  private lastAt = NaN;
  private meanMs = 0;

  /** Takes each picture's time. They are never taken to come faster than `mostFps`. */
  intervalMs(capturedAt: number, mostFps: number): number {
    const sinceMs = Math.min(capturedAt - this.lastAt, 1000 / LEAST_FPS);
    this.lastAt = capturedAt;
    this.meanMs = Number.isNaN(sinceMs)
      ? 1000 / mostFps
      : this.meanMs + CADENCE_WEIGHT * (sinceMs - this.meanMs);
    return Math.max(this.meanMs, 1000 / mostFps);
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
