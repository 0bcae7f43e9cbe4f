// By time and not by answer: a host is pinged more often than its standby, and behind one queue it would
// seem further than that.
const RISE_EVERY_MS = 100;
const RISE = 1.05;
const RISE_MS = 0.1;
// Enough to forget any figure, and few enough not to overflow after a sleep.
const MOST_STEPS = 1000;

/** Near the least of the latest round trips, so that a ping that was sent twice does not count. */
export class RoundTrip {
  ms = Infinity;
  private measuredAt = -Infinity;

  add(sampleMs: number, now: number): void {
    const steps = Math.min((now - this.measuredAt) / RISE_EVERY_MS, MOST_STEPS);
    this.ms = Math.min(sampleMs, this.ms * RISE ** steps + RISE_MS * steps);
    this.measuredAt = now;
  }
}
