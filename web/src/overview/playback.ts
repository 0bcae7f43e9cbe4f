import type { Connection } from "../node/connection";
import type { Playback, StreamStatus } from "../node/model";
import type { Lag } from "../play/lag";

const WHILE_WELL_MS = 1900;
// It goes on speaking often for this long after a flaw, so that the end of it is soon known too.
const WATCHFUL_MS = 4000;
const MOST_STREAMS = 96;

const keyOf = ({ source, track }: StreamStatus): string => `${source} ${track}`;

/** Tells the node, or a guest's host, how well this page plays. From there it reaches the chairs. */
export class PlaybackReporter {
  private totals = new Map<string, StreamStatus>();
  private dropped = 0;
  private toldAt = -Infinity;
  private flawedAt = -Infinity;

  constructor(
    private readonly node: Connection,
    private readonly lag: Lag,
  ) {
    node.status.listen(({ streams }) => this.review(node.isGuest ? streams : [], performance.now()));
  }

  /** A frame came in time, and this computer was too slow for it. */
  noteDrop(): void {
    this.dropped++;
  }

  /** A member's node counts its own frames, so it is told of no streams. */
  private review(statuses: StreamStatus[], now: number): void {
    const streams = statuses
      .map((status) => {
        const before = this.totals.get(keyOf(status)) ?? status;
        const played = Math.max(0, status.framesPlayed - before.framesPlayed);
        return { ...status, played, missed: Math.max(0, status.framesMissed - before.framesMissed) };
      })
      .filter(({ track, played, missed }) => track !== "speech" || played + missed > 0)
      .slice(0, MOST_STREAMS);
    const sum = (of: (stream: (typeof streams)[number]) => number): number =>
      streams.reduce((all, stream) => all + of(stream), 0);
    const played = sum(({ played }) => played);
    const isAmiss = streams.some((each) => each.state !== "playing" || each.played <= 20 * each.missed);
    if (isAmiss || this.dropped > played / 50) this.flawedAt = now;
    if (now - this.flawedAt > WATCHFUL_MS && now - this.toldAt < WHILE_WELL_MS) return;

    const playback: Playback = {
      delayMs: sum((each) => each.delayMs * each.played) / (played || 1),
      dropped: this.dropped,
      lagMs: this.lag.meanMs,
      streams,
    };
    this.node.tellPlayback(playback);
    this.totals = new Map(statuses.map((status) => [keyOf(status), status]));
    [this.dropped, this.toldAt] = [0, now];
  }
}
