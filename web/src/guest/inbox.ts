import type { Deadline } from "../far/deadline";
import { readClocks } from "../node/clock";
import type { Frame, PeerId, StreamStatus, Track } from "../node/model";
import { scriptAt } from "../scripts";
import { Signal } from "../signal";
import type { Tally } from "./decoder";
import type { FromDecoder, ToDecoder } from "./decoder_worker";
import type { ToFeed } from "./feed";
import type { Invitation } from "./invitation";
import type { Bytes } from "./keys";
import type { Line } from "./line";
import { trackName } from "./messages";
import type { FromMember, ToMember } from "./pod/member";
import { SleepWatch } from "./sleep_watch";
import { Unheard } from "./unheard";

const RECENT_MS = 1500;
// Within this, a frame that has come shows in the tallies.
const COUNTED_MS = 300;

/** The page's side of the decoder's thread, from which pictures come back. It outlasts a change of host. */
export class Inbox {
  /** Frames that failed their signatures. */
  forged = 0;
  /** Whether a data channel can be handed to that thread. In Firefox before 144 it soon says no. */
  takesChannels = true;
  /** A host has sent media. By now this guest has passed so much on in its pod. */
  readonly received = new Signal<{ line: Line; at: number; relayedBytes: number }>();
  private readonly worker = new Worker(scriptAt("decoder.js"), { type: "module" });
  private readonly tallies = new Map<string, Tally>();
  private readonly unheard = new Unheard();
  private readonly numbers = new WeakMap<Line, number>();
  private readonly feeding = new Map<number, Line>();
  private lineCount = 0;
  private readonly pods = new Map<number, (told: FromMember) => void>();
  private readonly sleep: SleepWatch;

  constructor({ secret, deadlineMs }: Invitation, play: (frame: Frame) => void) {
    this.tell({ type: "start", at: performance.now(), terms: { secret, deadlineMs } });
    const sleep = (this.sleep = new SleepWatch(deadlineMs, readClocks()));
    this.worker.onmessage = ({ data }: MessageEvent<FromDecoder>) => {
      sleep.note(readClocks());
      if (data.type === "frames") {
        const line = data.received && this.feeding.get(data.received.line);
        if (line) this.received.raise({ ...data.received!, line });
        return data.frames.forEach((each) => !sleep.isStale(each) && play(each));
      }
      if (data.type === "pod") return this.pods.get(data.line)?.(data.told);
      [this.forged, this.takesChannels] = [data.forged, data.takesChannels];
      for (const [track, tally] of data.tallies) this.tallies.set(track, tally);
    };
  }

  setDeadline({ ms, meetingMs, extensionMs }: Deadline): void {
    this.sleep.deadlineMs = ms;
    this.tell({ type: "deadline", meetingMs, extensionMs });
  }

  openSpeechPort(): MessagePort {
    const { port1, port2 } = new MessageChannel();
    this.tell({ type: "speech", port: port1 }, [port1]);
    return port2;
  }

  /** Several hosts may send at once. */
  tellFeed(host: Line, told: ToFeed): void {
    const line = this.numberOf(host);
    if (told.type === "end") this.feeding.delete(line);
    else this.feeding.set(line, host);
    this.tell({ type: "feed", at: performance.now(), line, told }, "channel" in told ? [told.channel] : []);
  }

  /** Gives the way to this guest's part in that host's pod, which is on the decoder's thread. */
  reachMember(host: Line, take: (told: FromMember) => void): (told: ToMember) => void {
    const line = this.numberOf(host);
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
    setTimeout(() => this.unheard.note(source, count), this.sleep.deadlineMs + COUNTED_MS);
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

  private numberOf(line: Line): number {
    if (!this.numbers.has(line)) this.numbers.set(line, this.lineCount++);
    return this.numbers.get(line)!;
  }

  private tell(message: ToDecoder, transfer: Transferable[] = []): void {
    this.worker.postMessage(message, transfer);
  }
}
