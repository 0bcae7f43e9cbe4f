const WINDOW_MS = 4000;
const MAX_SAMPLES = 256;
const REFRESH_MS = 200;

/** How long after their capture a track's recent frames were ready to play. */
export class Lateness {
  private samples: { at: number; ms: number }[] = [];
  private cached = { at: -Infinity, ms: 0 };

  /** `share` is the part of all frames that `covering` should be enough for. */
  constructor(private readonly share: number) {}

  note(ms: number, now: number): void {
    if (this.samples.push({ at: now, ms }) > MAX_SAMPLES) this.samples.shift();
  }

  /** Zero when nothing has come of late. */
  covering(now: number): number {
    if (now - this.cached.at >= REFRESH_MS || this.cached.ms === 0) {
      this.samples = this.samples.filter(({ at }) => now - at < WINDOW_MS);
      const sorted = Float64Array.from(this.samples, ({ ms }) => ms).sort();
      this.cached = { at: now, ms: sorted[Math.floor(this.share * (sorted.length - 1))] ?? 0 };
    }
    return this.cached.ms;
  }
}
