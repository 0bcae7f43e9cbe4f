import type { RateRange } from "../node/model";

/** How one kind of picture is best spent on a given rate. */
export interface VideoPlan {
  range: RateRange;
  fps: number;
  /** The most pixels worth encoding: normally, and when the target is near its floor. */
  pixels: { full: number; reduced: number };
}

export const CAMERA: VideoPlan = {
  range: { minKbps: 100, maxKbps: 400 },
  fps: 30,
  pixels: { full: 640 * 360, reduced: 384 * 216 },
};

/** Text needs pixels more than it needs motion. */
export const SCREEN: VideoPlan = {
  range: { minKbps: 100, maxKbps: 400 },
  fps: 8,
  pixels: { full: 1280 * 720, reduced: 960 * 540 },
};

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
