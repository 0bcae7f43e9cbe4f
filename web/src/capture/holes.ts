// Times of capture are only estimates.
const SHORTEST_HOLE_MS = 500;
// As a recorder reckons: a word is lost with so much.
const SHORTEST_LOSS_MS = 300;
// Sound that is older than this is no use to a listener.
const STALE_MS = 100;
// All that has waited through a freeze is read within this.
const BACKLOG_MS = 500;

/** Counts the speech that a microphone gave and that is not sent, and the times in which it gave nothing. */
export class Holes {
  private last = { at: Infinity, now: Infinity };
  private wokeAt = -Infinity;
  private lostMs = 0;

  /** A worklet's sound is sent however late it is, since its times stand still while it is suspended. */
  constructor(private readonly dropsStale: boolean) {}

  /** Takes each piece of sound. Returns how many ms are lost, or null if it has waited through a freeze. */
  hear(at: number, now: number, isSpeech: boolean): number | null {
    const before = this.last;
    this.last = { at, now };
    if (now - before.now > STALE_MS) this.wokeAt = now;
    const isStale = this.dropsStale && now - at > STALE_MS && now < this.wokeAt + BACKLOG_MS;
    const stepMs = at - before.at;
    if (stepMs >= SHORTEST_HOLE_MS || (isStale && isSpeech)) this.lostMs += Math.max(stepMs, 0);
    if (isStale) return null;
    const lostMs = this.lostMs;
    this.lostMs = 0;
    return lostMs >= SHORTEST_LOSS_MS ? lostMs : 0;
  }
}
