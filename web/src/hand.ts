import { recall, remember } from "./memory";
import type { News } from "./news";
import type { Connection } from "./node/connection";
import type { Action, MeetingState, PeerId, Status } from "./node/model";
import type { Signal } from "./signal";
import { LONGEST_BREAK_MS } from "./sitting";
import type { Label } from "./words";

// A chair's leave to speak and the lowering of the hand are two orders, and may come in either order.
const ANSWERED_WITHIN_MS = 5000;

/** As much of the meeting as a hand needs. */
interface Meeting {
  readonly node: Connection;
  readonly joined: boolean;
  readonly state: MeetingState;
  readonly status: Status | null;
  readonly news: News;
  readonly changed: Signal;
  isSelf(id: PeerId): boolean;
  act(action: Action): void;
  tellNotDone(what: Label): void;
}

/** The user's hand. The meeting forgets it when a node restarts or a guest reloads, so the page raises it again. */
export class Hand {
  /** By the wall clock. Zero once it is known to be down. */
  private upAt = recall("handUpAt") ?? 0;
  private seenUpAt = -Infinity;
  private mayBeForgotten = true;
  private stateIsFresh = false;

  constructor(private readonly meeting: Meeting) {
    const { node } = meeting;
    node.closed.listen(() => {
      this.stateIsFresh = false;
      // A guest's own line tells each new host.
      this.mayBeForgotten ||= !node.isGuest;
    });
    node.meeting.listen(() => (this.stateIsFresh = true));
    meeting.changed.listen(() => this.follow());
    addEventListener("pagehide", () => remember("handUpAt", this.upAt));
  }

  get isUp(): boolean {
    return this.meeting.state.hands.some((id) => this.meeting.isSelf(id));
  }

  get wasJustUp(): boolean {
    return performance.now() - this.seenUpAt < ANSWERED_WITHIN_MS;
  }

  toggle(): void {
    if (this.meeting.node.connected) return this.meeting.act({ do: "hand", on: !this.isUp });
    this.meeting.tellNotDone(this.isUp ? "Your hand was not lowered" : "Your hand was not raised");
  }

  /** It belongs to one visit. */
  forget(): void {
    this.upAt = 0;
  }

  private follow(): void {
    const { node, joined, state, status, news } = this.meeting;
    if (!joined || !status || !node.inTouch || !this.stateIsFresh || state.standing !== "admitted") return;
    if (this.mayBeForgotten && this.upAt > 0) {
      if (Date.now() - this.upAt <= LONGEST_BREAK_MS) this.meeting.act({ do: "hand", on: true });
      else if (!this.isUp) news.tell("hand", "warn", "Your hand was lowered while this page was away.");
    }
    this.mayBeForgotten = false;
    this.upAt = this.isUp ? Date.now() : 0;
    if (this.isUp) this.seenUpAt = performance.now();
  }
}
