// Long enough to hold a key frame and the pause that repays it.
const WINDOW_MS = 3000;

/** How much was handed over in the last seconds. */
export class RateMeter {
  private sent: { at: number; bytes: number }[] = [];

  add(bytes: number, now: number): void {
    this.forgetOld(now);
    this.sent.push({ at: now, bytes });
  }

  kbps(now: number): number {
    this.forgetOld(now);
    return (8 * this.sent.reduce((sum, { bytes }) => sum + bytes, 0)) / WINDOW_MS;
  }

  private forgetOld(now: number): void {
    while (this.sent[0] && now - this.sent[0].at > WINDOW_MS) this.sent.shift();
  }
}
