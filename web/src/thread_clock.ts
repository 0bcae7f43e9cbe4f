import type { Reading } from "./node/clock";

/** The page's clock, on a worker's thread. It is that thread's, from another start. */
export class ThreadClock {
  private aheadMs = -Infinity;

  readonly now = (): number => performance.now() + this.aheadMs;

  /** No message comes before it was sent. */
  learn(sentAt: number): void {
    this.aheadMs = Math.max(this.aheadMs, sentAt - performance.now());
  }

  read(): Reading {
    return { page: this.now(), wall: Date.now() };
  }
}
