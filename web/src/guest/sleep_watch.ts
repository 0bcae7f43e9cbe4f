import { hasSlept, type Reading } from "../node/clock";
import type { Frame } from "../node/model";

/** The page's clock stands still in a sleep, so a frame that was dated before one may only seem in time. */
export class SleepWatch {
  private staleUntil = -Infinity;

  constructor(
    public deadlineMs: number,
    private last: Reading,
  ) {}

  /** The more often, the fewer frames a sleep costs afterwards. */
  note(now: Reading): void {
    if (hasSlept(this.last, now)) this.staleUntil = this.last.page + this.deadlineMs;
    this.last = now;
  }

  isStale({ playBy }: Frame): boolean {
    return playBy <= this.staleUntil;
  }
}
