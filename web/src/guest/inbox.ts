import { hasSlept, type NodeClock, readClocks, type Reading } from "../node/clock";
import type { Frame, PeerId, StreamStatus, Track } from "../node/model";
import { scriptAt } from "../scripts";
import type { Tally } from "./decoder";
import type { FromDecoder, ToDecoder } from "./decoder_worker";
import type { Invitation } from "./invitation";
import type { Bytes } from "./keys";
import { trackName } from "./messages";
import type { FromMember, ToMember } from "./pod/member";
import { Unheard } from "./unheard";

const RECENT_MS = 1500;
// Within this, a frame that has come shows in the tallies.
const COUNTED_MS = 300;

/** Hands what hosts send to the decoder's thread, and plays what comes back. It outlasts a change of host. */
export class Inbox {
  /** Frames that failed their signatures. */
  forged = 0;
  /** Whether a data channel can be handed to that thread. In Firefox before 144 it soon says no. */
  takesChannels = true;
  private readonly worker = new Worker(scriptAt("decoder.js"), { type: "module" });
  private readonly tallies = new Map<string, Tally>();
  private readonly unheard = new Unheard();
  /** Each line has a clock of its own. */
  private readonly lines = new WeakMap<NodeClock, number>();
  private lineCount = 0;
  private readonly pods = new Map<number, (told: FromMember) => void>();
  private lastReading = readClocks();
  /** The page's clock stands still in a sleep, so a frame that was dated before one may only seem in time. */
  private staleUntil = -Infinity;
  private readonly deadlineMs: number;

  constructor({ secret, deadlineMs }: Invitation, play: (frame: Frame) => void) {
    this.deadlineMs = deadlineMs;
    this.tell({ type: "start", at: performance.now(), terms: { secret, deadlineMs } });
    this.worker.onmessage = ({ data }: MessageEvent<FromDecoder>) => {
      this.read();
      if (data.type === "frames")
        return data.frames.forEach((each) => each.playBy > this.staleUntil && play(each));
      if (data.type === "pod") return this.pods.get(data.line)?.(data.told);
      [this.forged, this.takesChannels] = [data.forged, data.takesChannels];
      for (const [track, tally] of data.tallies) this.tallies.set(track, tally);
    };
  }

  /** A bundle or a mix, from the host that has this clock. Several hosts may send at once. */
  take(message: Bytes, clock: NodeClock): void {
    const now = this.read();
    const aheadMs = clock.aheadAtMost(now);
    const line = this.numberOf(clock);
    if (aheadMs < Infinity) this.tell({ type: "media", at: now.page, line, aheadMs, message });
  }

  /** Gives the way to this guest's part in that host's pod, which is on the decoder's thread. */
  reachMember(clock: NodeClock, take: (told: FromMember) => void): (told: ToMember) => void {
    const line = this.numberOf(clock);
    this.pods.set(line, take);
    return (told) => {
      if (told.type === "end") this.pods.delete(line);
      this.tell({ type: "pod", at: performance.now(), line, told }, "channel" in told ? [told.channel] : []);
    };
  }

  addKey(source: PeerId, key: Bytes): void {
    this.tell({ type: "key", source, key });
  }

  /** The host's word for how many frames a voice has had. */
  noteSpoken(source: PeerId, count: number): void {
    setTimeout(() => this.unheard.note(source, count), this.deadlineMs + COUNTED_MS);
  }

  /** Call it a few times a second, with the streams that should be coming. Gaps in others are no misses. */
  expectOnly(streams: { source: PeerId; track: Track }[]): void {
    const tracks = new Set(streams.map(({ source, track }) => trackName(source, track)));
    this.unheard.excuse((source) => tracks.has(trackName(source, "speech")));
    this.tell({ type: "expect", tracks });
  }

  statusOf(source: PeerId, track: Track, now: number): StreamStatus {
    const tally = this.tallies.get(trackName(source, track));
    const state =
      !tally || now - tally.cameAt > RECENT_MS
        ? "connecting"
        : now - tally.playedAt > RECENT_MS
          ? "too_far"
          : "playing";
    const { played = 0, missed = 0, delayMs = 0 } = tally ?? {};
    const overdue = track === "speech" && state === "connecting" ? this.unheard.overdue(source, tally) : 0;
    return { source, track, state, delayMs, framesPlayed: played, framesMissed: missed + overdue };
  }

  /** The size in which a camera came last. */
  sizeOf(source: PeerId): Track {
    const cameAt = (track: Track) => this.tallies.get(trackName(source, track))?.cameAt ?? -Infinity;
    return cameAt("thumbnail") > cameAt("video") ? "thumbnail" : "video";
  }

  private numberOf(clock: NodeClock): number {
    if (!this.lines.has(clock)) this.lines.set(clock, this.lineCount++);
    return this.lines.get(clock)!;
  }

  private read(): Reading {
    const now = readClocks();
    if (hasSlept(this.lastReading, now)) this.staleUntil = this.lastReading.page + this.deadlineMs;
    return (this.lastReading = now);
  }

  private tell(message: ToDecoder, transfer: Transferable[] = []): void {
    this.worker.postMessage(message, transfer);
  }
}
