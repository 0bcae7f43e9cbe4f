/**
 * How many frames a codec is behind. Its own queue's size leaves out those that it has begun on. A frame that gives
 * no output is passed over by the next one that does, and what a codec always holds back is no backlog.
 */
export class Backlog {
  private pending: { timestamp: number; at: number }[] = [];
  private alwaysHeld = Infinity;

  get size(): number {
    return Math.max(0, this.pending.length - this.alwaysHeld);
  }

  /** For how long it has held so many frames or more, and given nothing for them. */
  heldMs(frames: number, now: number): number {
    return now - (this.pending[frames - 1]?.at ?? now);
  }

  put(timestamp: number, now: number): void {
    this.pending.push({ timestamp, at: now });
  }

  got(timestamp: number): void {
    const place = this.pending.findIndex((each) => each.timestamp === timestamp);
    this.pending.splice(0, Math.max(place, 0) + 1);
    this.alwaysHeld = Math.min(this.alwaysHeld, this.pending.length);
  }
}
