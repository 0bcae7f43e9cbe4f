import type { Meeting } from "../meeting";
import type { Overview } from "./model";

const ASK_EVERY_MS = 500;

/** Keeps the overview up to date for as long as the user chairs. */
export class OverviewFollower {
  private latest: Overview | null = null;

  constructor(
    private readonly meeting: Meeting,
    private readonly question: () => object,
  ) {
    meeting.node.overview.listen((overview) => {
      this.latest = overview;
      meeting.changed.raise();
    });
    meeting.node.closed.listen(() => (this.latest = null));
    setInterval(() => this.ask(), ASK_EVERY_MS);
  }

  /** Null unless it is news. */
  get overview(): Overview | null {
    return this.meeting.state.chair && this.meeting.node.inTouch ? this.latest : null;
  }

  private ask(): void {
    const { node, state, joined } = this.meeting;
    if (joined && state.chair && node.inTouch) node.requestOverview(this.question());
  }
}
