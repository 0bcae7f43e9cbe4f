import { Backoff } from "./backoff";

export const REVIEW_MS = 2000;
const MAX_DRY_SHARE = 0.005;
// A try that fails costs up to a tenth of a second of speech.
const FIRST_TRY_MS = 10_000;

/**
 * The smallest output buffer saves 27 ms, and takes a twentieth of a core. A computer that lets it run dry, or that
 * sheds, gets the usual one until that has passed.
 */
export class BufferChoice {
  isSmall = true;
  private readonly backoff = new Backoff(FIRST_TRY_MS);

  /** `dryMs` is how much of its time the loudspeaker has lost since the last review. */
  review(now: number, dryMs: number, isShedding: boolean): void {
    if (isShedding || dryMs > MAX_DRY_SHARE * REVIEW_MS) {
      this.backoff.noteTrouble(now, this.isSmall);
      this.isSmall = false;
    } else if (!this.isSmall && this.backoff.allowsTry(now)) {
      this.backoff.noteTry(now);
      this.isSmall = true;
    }
  }
}
