import { recall, remember } from "../memory";
import type { Frame, PeerId, StreamStatus } from "../node/model";
import { Signal } from "../signal";
import { BRIDGED } from "../speech/messages";
import type { Mixed } from "./channels";
import { Pace } from "./pace";
import { FRAME_MS } from "./terms";

// What comes later than this was held up by an outage, and would set the delay of all that follows.
const MOST_LATE_MS = 1000;
const SPEAKERS_KEPT = 64;

/** For a guest whose line is too long or too thin for the meeting's own frames. It outlasts a change of bridge. */
export class FieldLine {
  /**
   * Speech gets through a line of 128 kbit/s and 600 ms, where none does otherwise (journal/field-line.md). Off,
   * because it is about a second behind and has no cameras. The page offers it to those who need it.
   */
  on = recall("fieldLine") ?? false;
  /** This page has seen the need for it. */
  wasOffered = false;
  readonly turned = new Signal();
  readonly pace = new Pace();
  /** The meeting's speech, mixed by the bridge. No deadline holds for it, and no speaker has signed it. */
  readonly voice = new Signal<Frame>();
  readonly still = new Signal<{ sharer: string; data: Uint8Array }>();
  /** Of the user's speech, in dB of full scale. */
  levelDb = 0;
  private readonly spokeAt = new Map<string, number>();
  private played = 0;
  private missed = 0;

  constructor(private readonly deadline: { meetingMs: number }) {}

  turn(on: boolean, wasOffered = false): void {
    if (on === this.on) return;
    this.wasOffered = wasOffered;
    remember("fieldLine", (this.on = on));
    this.turned.raise();
  }

  take({ number, dueAt, speakers, sound, missed }: Mixed): void {
    this.played++;
    this.missed += missed;
    if (this.spokeAt.size > SPEAKERS_KEPT) this.spokeAt.clear();
    for (const speaker of speakers) this.spokeAt.set(speaker, dueAt);
    const info = { track: "speech", codec: "opus", key: true, layer: 0, refersBack: 0 } as const;
    const times = { capturedAt: dueAt, playBy: dueAt + MOST_LATE_MS };
    this.voice.raise({ source: BRIDGED, stream: 0, number, data: sound, ...info, ...times });
  }

  lastSpokeAt(id: PeerId): number {
    return this.spokeAt.get(id.slice(0, 8)) ?? -Infinity;
  }

  /** Its delay is from a speaker's microphone until a frame is due here. */
  status(bridge: PeerId, rttMs: number): StreamStatus {
    return {
      source: bridge,
      track: "speech",
      state: "playing",
      bridged: true,
      delayMs: this.deadline.meetingMs + FRAME_MS + rttMs / 2,
      framesPlayed: this.played,
      framesMissed: this.missed,
    };
  }
}
