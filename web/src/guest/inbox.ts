import { type NodeClock, readClocks } from "../node/clock";
import type { Stream } from "../node/messages";
import type { Frame, PeerId, StreamStatus, Track } from "../node/model";
import type { Invitation } from "./invitation";
import { KeyRing } from "./media_keys";
import type { SealedFrame } from "./messages";
import { FrameSeal } from "./seal";
import { Sequencer } from "./sequencer";

// A computer that cannot check frames as fast as they come drops them, and does not fall ever further behind.
const MAX_UNCHECKED = 600;
const MAX_NAMED = 4096;
const RECENT_MS = 1500;

/** The latest run of one track of one source. */
interface Run {
  source: PeerId;
  stream: Stream;
  sequencer: Sequencer;
  /** Every frame of an earlier run was sent before this. */
  firstAt: number;
  cameAt: number;
  /** It has gone unwatched or been shed since then. */
  excused: boolean;
  playedAt: number;
  delayMs: number;
  timer: number;
}

const keyOf = (source: PeerId, track: Track) => `${source} ${track}`;

/** Checks every frame's signature, and plays those that pass in order and in time. It outlasts a change of host. */
export class Inbox {
  /** Frames that failed their signatures. */
  forged = 0;
  readonly keys: KeyRing;
  private readonly named = new Map<number, { source: PeerId; seal: FrameSeal }>();
  private readonly runs = new Map<string, Run>();
  private unchecked = 0;
  /** An earlier page may have played what was sent before this. */
  private readonly startedAt = performance.now();

  constructor(
    private readonly invitation: Invitation,
    private readonly play: (frame: Frame) => void,
  ) {
    this.keys = new KeyRing(invitation.secret, invitation.deadlineMs);
  }

  async take(
    { stream, number, offset, lasts, source: given, sealed }: SealedFrame,
    clock: NodeClock,
  ): Promise<void> {
    const { secret, deadlineMs } = this.invitation;
    const name = stream.stream;
    if (given && this.named.get(name)?.source !== given) {
      if (this.named.size >= MAX_NAMED) this.named.clear();
      this.named.set(name, { source: given, seal: new FrameSeal(secret, given, stream) });
    }
    const { source, seal } = this.named.get(name) ?? {};
    if (!source || !seal || this.unchecked >= MAX_UNCHECKED) return;
    const cameAt = performance.now();
    this.unchecked++;
    const opened = await seal.open(number, sealed);
    this.unchecked--;
    if (!opened) return void this.forged++;
    const plain = await this.keys.decrypt(source, stream, number, opened);
    if (!plain) return;

    const now = readClocks();
    const { sentAt: signedAt, sincePrevious, captureLead, keyNumber: _, ...content } = plain;
    // Whatever the clocks say, it was sent before it arrived.
    const sentAt = Math.min(clock.toPage(signedAt + offset, now), cameAt);
    const playBy = sentAt + Math.min(lasts, deadlineMs);
    const run = this.runFor(source, stream, playBy - deadlineMs, now.page);
    if (!run) return;
    if (run.excused && now.page - run.cameAt > RECENT_MS) run.sequencer.resumeAt(number);
    run.excused = false;
    run.cameAt = now.page;
    run.delayMs += (now.page - sentAt - run.delayMs) / (run.delayMs ? 16 : 1);
    run.sequencer.offer(
      { ...content, source, ...stream, number, capturedAt: sentAt - captureLead, playBy },
      sincePrevious,
      now.page,
    );
    this.wakeFor(run);
  }

  /** Call it a few times a second, with the streams that should be coming. Gaps in others are no misses. */
  expectOnly(streams: { source: PeerId; track: Track }[]): void {
    const expected = new Set(streams.map(({ source, track }) => keyOf(source, track)));
    for (const [key, run] of this.runs) run.excused ||= !expected.has(key);
  }

  statusOf(source: PeerId, track: Track, now: number): StreamStatus {
    const run = this.runs.get(keyOf(source, track));
    const state =
      !run || now - run.cameAt > RECENT_MS
        ? "connecting"
        : now - run.playedAt > RECENT_MS
          ? "too_far"
          : "playing";
    const { played = 0, missed = 0 } = run?.sequencer ?? {};
    return { source, track, state, delayMs: run?.delayMs ?? 0, framesPlayed: played, framesMissed: missed };
  }

  /** The size in which a camera came last. */
  sizeOf(source: PeerId): Track {
    const cameAt = (track: Track) => this.runs.get(keyOf(source, track))?.cameAt ?? -Infinity;
    return cameAt("thumbnail") > cameAt("video") ? "thumbnail" : "video";
  }

  /** Null if playing a frame that was sent no earlier than `sentAfter` could break its source's order. */
  private runFor(source: PeerId, stream: Stream, sentAfter: number, now: number): Run | null {
    const known = this.runs.get(keyOf(source, stream.track));
    if (sentAfter < this.startedAt) return null;
    if (known?.stream.stream === stream.stream) return known;
    if (known && sentAfter <= known.firstAt) return null;
    clearTimeout(known?.timer);
    const sequencer = new Sequencer((frame) => {
      run.playedAt = performance.now();
      this.play(frame);
    });
    const run: Run = {
      source,
      stream,
      sequencer,
      firstAt: now,
      cameAt: now,
      excused: false,
      playedAt: -Infinity,
      delayMs: 0,
      timer: 0,
    };
    this.runs.set(keyOf(source, stream.track), run);
    return run;
  }

  private wakeFor(run: Run): void {
    clearTimeout(run.timer);
    const waitMs = run.sequencer.wake - performance.now();
    if (waitMs === Infinity) return;
    const release = () => (run.sequencer.release(performance.now()), this.wakeFor(run));
    run.timer = setTimeout(release, waitMs) as unknown as number;
  }
}
