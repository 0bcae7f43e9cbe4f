// Times of capture are only estimates.
const SHORTEST_HOLE_MS = 500;
// As long as a gap between two words.
const NEAR_MS = 400;

/** Finds the times in which a microphone gave no sound at all, just after speech or just before it. */
export class Holes {
  private last = { at: Infinity, isSpeech: false };
  private hole = { ms: 0, endedAt: -Infinity };

  /** Takes each piece of sound, and returns how many ms of speech it shows to be lost. */
  hear(at: number, isSpeech: boolean): number {
    const before = this.last;
    this.last = { at, isSpeech };
    if (at - before.at >= SHORTEST_HOLE_MS) this.hole = { ms: at - before.at, endedAt: at };
    if (!(isSpeech || before.isSpeech) || at > this.hole.endedAt + NEAR_MS) return 0;
    this.hole.endedAt = -Infinity;
    return this.hole.ms;
  }
}
