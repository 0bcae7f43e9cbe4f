import { recall, remember } from "./memory";
import { wasReloaded } from "./node/keys";

// Time enough for a node to restart, or a guest to find another host. Whoever waits longer may have walked away.
export const LONGEST_BREAK_MS = 60_000;

/**
 * One stretch of time at one meeting. What a person has turned on stays on for that long, and no longer.
 * It goes by the wall clock, because the page's own may stand still while the computer sleeps.
 */
export class Sitting {
  private readonly before = wasReloaded() ? recall("sitting") : undefined;
  private meeting = "";
  private renewedAt = Date.now();

  constructor(private readonly end: () => void) {
    addEventListener("pagehide", ({ persisted }) => {
      // The browser keeps this page as it is, and the next site can go back to it with no click.
      if (persisted) this.end();
      this.save();
    });
  }

  /** Says whether this page carries on from one that was reloaded a moment ago, in the same meeting. */
  beginIn(meeting: string): boolean {
    this.meeting = meeting;
    if (this.before?.meeting !== meeting || isLongAgo(this.before.renewedAt)) return false;
    this.renewedAt = this.before.renewedAt;
    return true;
  }

  /** Ends it, if the break has been too long. */
  check(): void {
    if (!isLongAgo(this.renewedAt)) return;
    this.renewedAt = Date.now();
    this.end();
  }

  /** The meeting is still there, or nothing is on. */
  renew(): void {
    this.check();
    this.renewedAt = Date.now();
  }

  private save(): void {
    // A page that never learnt its meeting leaves what it was given for the next.
    remember(
      "sitting",
      this.meeting ? { meeting: this.meeting, renewedAt: this.renewedAt } : (this.before ?? null),
    );
  }
}

const isLongAgo = (time: number) => Math.abs(Date.now() - time) > LONGEST_BREAK_MS;
