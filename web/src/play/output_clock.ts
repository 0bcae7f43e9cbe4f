import { CaptureClock } from "../capture/read_track";

// A reading is stale by at most one buffer of the device, and a wireless one has about 100 ms.
const LOST_TIME_MS = 150;

/** Ties a mixer's time to the page's, by the freshest recent reading. A device that has stood still has a new tie. */
export class OutputClock {
  private clock = new CaptureClock();

  /** The page's time at which the mixer's was zero. */
  origin(mixerMs: number, now: number): number {
    if (now - this.clock.capturedAt(mixerMs, now) > LOST_TIME_MS) this.clock = new CaptureClock();
    return this.clock.capturedAt(mixerMs, now) - mixerMs;
  }
}
