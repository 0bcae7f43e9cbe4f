// Not a divisor of the beat, so that it meets every part of one.
export const PROBE_MS = 47;
const WINDOW_MS = 500;

/** How long the page's work waits for a processor: the lateness of a timer, over the last half second. */
export class Lag {
  private samples: { at: number; ms: number }[] = [];

  constructor() {
    this.probe();
  }

  get meanMs(): number {
    return this.samples.reduce((sum, { ms }) => sum + ms, 0) / (this.samples.length || 1);
  }

  // A browser slows the timers of a hidden page on purpose.
  private probe(): void {
    const [due, wasHidden] = [performance.now() + PROBE_MS, document.hidden];
    setTimeout(() => {
      const now = performance.now();
      const ms = wasHidden || document.hidden ? 0 : Math.max(0, now - due);
      this.samples = [...this.samples.filter(({ at }) => now - at < WINDOW_MS), { at: now, ms }];
      this.probe();
    }, PROBE_MS);
  }
}
