import type { PeerId } from "./node/model";

// A cough, a laugh or a "yes" is shorter than this.
const TAKES_OVER_MS = 1000;
// What somebody has said counts for nothing once they have been silent twice as long.
const FORGETTING = 0.5;
// The pause between two sentences is shorter than this.
const YIELDS_AFTER_MS = 900;
const LEAST_TURN_MS = 2500;
// Speech comes every 20 ms, and this spans the gap between two words.
const WORD_GAP_MS = 250;
// A hidden page is seldom asked, and says nothing of the time between.
const LONGEST_STEP_MS = 500;

/** Whom speaker view shows: whoever has been talking, until they stop and somebody else has talked for a second. */
export class SpeakerChoice {
  private chosen: PeerId | null = null;
  /** Minus infinity for one who is shown only because nobody has spoken. */
  private chosenAt = -Infinity;
  private talkedMs = new Map<PeerId, number>();
  private askedAt = -Infinity;

  /** The chosen one has, and is not just the first of the candidates. */
  get hasSpoken(): boolean {
    return this.chosenAt > -Infinity;
  }

  /** Call it several times a second. The first of `candidates` is shown until somebody speaks. */
  choose(now: number, candidates: PeerId[], lastSpokeAt: (id: PeerId) => number): PeerId | null {
    const stepMs = Math.min(now - this.askedAt, LONGEST_STEP_MS);
    const talks = (id: PeerId) => now - lastSpokeAt(id) < WORD_GAP_MS;
    const talked = (id: PeerId) => (this.talkedMs.get(id) ?? 0) + (talks(id) ? stepMs : -FORGETTING * stepMs);
    this.askedAt = now;
    this.talkedMs = new Map(
      candidates.map((id) => [id, Math.max(0, Math.min(talked(id), 2 * TAKES_OVER_MS))]),
    );

    if (this.chosen === null || !this.talkedMs.has(this.chosen))
      [this.chosen, this.chosenAt] = [candidates[0] ?? null, -Infinity];
    if (this.chosen === null) return null;
    const hasYielded =
      !this.hasSpoken ||
      (now - lastSpokeAt(this.chosen) > YIELDS_AFTER_MS && now - this.chosenAt > LEAST_TURN_MS);
    const [next] = [...this.talkedMs]
      .filter(([id, ms]) => ms >= TAKES_OVER_MS && talks(id))
      .sort((a, b) => b[1] - a[1]);
    if (hasYielded && next) [this.chosen, this.chosenAt] = [next[0], now];
    return this.chosen;
  }
}
