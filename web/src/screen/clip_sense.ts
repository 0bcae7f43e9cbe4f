// Scrolling a page is over sooner.
const LASTS_MS = 2000;
// A film has moments of stillness and of silence that are shorter than this.
const GAP_MS = 1000;
const ENDS_AFTER_MS = 6000;

/** Something that has gone on with no long gap. */
class Spell {
  private began = Infinity;
  lastAt = -Infinity;

  note(now: number): void {
    if (now - this.lastAt > GAP_MS) this.began = now;
    this.lastAt = now;
  }

  isOn(now: number): boolean {
    return now - this.lastAt <= GAP_MS && this.lastAt - this.began >= LASTS_MS;
  }
}

/**
 * Tells a clip from a document. What moves and sounds is one until it falls silent. What only moves may as well be a
 * map, whose print must stay sharp, so there the user chooses.
 */
export class ClipSense {
  readonly motion = new Spell();
  readonly sound = new Spell();
  /** The user's choice, which holds for the rest of the sharing. */
  chosen: boolean | null = null;
  private isSensed = false;

  isClip(now: number): boolean {
    this.isSensed = this.isSensed
      ? now - this.sound.lastAt < ENDS_AFTER_MS
      : this.motion.isOn(now) && this.sound.isOn(now);
    return this.chosen ?? this.isSensed;
  }
}
