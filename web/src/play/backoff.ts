const LONGEST_MS = 600_000;
const LONGER_AFTER_FAILURE = 3;
const FAILS_WITHIN_MS = 15_000;

/** When to try again what the computer had no room for. Only a try can tell, so each that fails makes the wait longer. */
export class Backoff {
  private waitMs: number;
  private troubledAt = -Infinity;
  private triedAt = -Infinity;

  constructor(private readonly firstMs: number) {
    this.waitMs = firstMs;
  }

  /** `isNew`: nothing was being done without. */
  noteTrouble(now: number, isNew: boolean): void {
    if (now - this.triedAt < FAILS_WITHIN_MS)
      this.waitMs = Math.min(LONGER_AFTER_FAILURE * this.waitMs, LONGEST_MS);
    else if (isNew) this.reset();
    [this.troubledAt, this.triedAt] = [now, -Infinity];
  }

  noteTry(now: number): void {
    this.triedAt = now;
  }

  allowsTry(now: number): boolean {
    return now - this.troubledAt > this.waitMs;
  }

  reset(): void {
    this.waitMs = this.firstMs;
  }
}
