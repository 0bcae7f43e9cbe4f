import type { PeerId, StreamStatus } from "../node/model";

/** Long enough to span the pauses in speech, and short enough that a mended line soon shows as mended. */
export const RECENT_MS = 10_000;

export interface Tally {
  played: number;
  /** They came too late, or never, or after a gap without which they make no picture. */
  missed: number;
}

export const missedShare = ({ played, missed }: Tally): number => missed / (played + missed);

/** Of one source, in the last seconds. */
export interface Recent {
  speech: Tally;
  video: Tally;
  /** Frames that came in time, and that this computer was too slow for. */
  dropped: number;
  /** For how much of that time its video was asked for. */
  watchedMs: number;
}

type Step = Tally & { at: number; source: PeerId; kind: "speech" | "video" };

/** What has come through of late. A node counts from its start, which would hide a bad minute after a good hour. */
export class Reception {
  private totals = new Map<string, StreamStatus>();
  private steps: Step[] = [];
  private drops: { at: number; source: PeerId }[] = [];

  note(streams: StreamStatus[], now: number): void {
    const keyOf = ({ source, track }: StreamStatus) => `${source} ${track}`;
    this.steps = this.steps.filter(({ at }) => now - at < RECENT_MS);
    this.drops = this.drops.filter(({ at }) => now - at < RECENT_MS);
    for (const stream of streams) {
      const before = this.totals.get(keyOf(stream)) ?? stream;
      const played = stream.framesPlayed - before.framesPlayed;
      const missed = stream.framesMissed - before.framesMissed;
      const kind = stream.track === "speech" ? "speech" : "video";
      // The counts begin again when either node restarts.
      if (played >= 0 && missed >= 0)
        this.steps.push({ at: now, source: stream.source, kind, played, missed });
    }
    this.totals = new Map(streams.map((stream) => [keyOf(stream), stream]));
  }

  /** What went before says nothing of another kind of line. */
  forget(): void {
    [this.steps, this.drops, this.totals] = [[], [], new Map()];
  }

  noteDrop(source: PeerId, now: number): void {
    this.drops.push({ at: now, source });
  }

  /** The node counts it as played. But one lost frame holds a picture until the next key frame. */
  noteHeld(source: PeerId, now: number): void {
    this.steps.push({ at: now, source, kind: "video", played: -1, missed: 1 });
  }

  /** Of each source that has a stream now. */
  bySource(): Map<PeerId, Recent> {
    const all = new Map<PeerId, Recent>();
    for (const { source } of this.totals.values())
      all.set(source, {
        speech: { played: 0, missed: 0 },
        video: { played: 0, missed: 0 },
        dropped: 0,
        watchedMs: 0,
      });
    const now = this.steps.at(-1)?.at ?? 0;
    for (const { at, source, kind, played, missed } of this.steps) {
      const recent = all.get(source);
      if (!recent) continue;
      recent[kind].played += played;
      recent[kind].missed += missed;
      if (kind === "video") recent.watchedMs = Math.max(recent.watchedMs, now - at);
    }
    // The node's count of a held frame comes up to half a second after the page's.
    for (const { video } of all.values()) video.played = Math.max(0, video.played);
    for (const { source } of this.drops) if (all.has(source)) all.get(source)!.dropped++;
    return all;
  }
}
