import { levelOf } from "../capture/voice_gate";
import { type Frame, isDated } from "../node/model";
import type { Sound } from "../sound/mixer";
import { SAMPLE_RATE, sampleAt, shorten } from "../sound/pitch";
import type { MixerClock } from "./messages";
import { Decoding, opusMs } from "./opus";
import type { SpeechTimeline } from "./timeline";

const MAX_DECODE_QUEUE = 25;
const DECODE_MS = 20;
const AUDIBLE_DB = -45;
// The loudspeaker's reading of its own clock wobbles. Following every wobble would put seams in the speech.
const ORIGIN_TOLERANCE_MS = 15;
const LONGEST_SLIP_MS = 60;

/** The way to the mixer. */
export interface Outlet {
  now(): number;
  clock(): MixerClock | null;
  play(sound: Sound & { samples: Float32Array<ArrayBuffer> }): void;
}

/** Decodes one source's speech and plays it where its timeline says. */
export class SpeechPlayer {
  lastSpokeAt = -Infinity;
  private decoder: AudioDecoder | null = null;
  private decoding = new Decoding();
  private origin = -Infinity;

  constructor(
    readonly timeline: SpeechTimeline,
    private readonly outlet: Outlet,
  ) {}

  /** Returns false if the frame had to be dropped. */
  take(frame: Frame): boolean {
    if (!isDated(frame) || frame.codec !== "opus" || opusMs(frame.data) === 0) return true;
    if (this.decoder?.state !== "configured") this.decoder = this.openDecoder();
    const chunk = new EncodedAudioChunk({
      type: "key",
      timestamp: frame.capturedAt * 1000,
      data: frame.data,
    });
    if (this.decoding.size >= MAX_DECODE_QUEUE || this.outlet.now() > frame.playBy) return false;
    this.decoder.decode(chunk);
    this.decoding.put(frame);
    return true;
  }

  close(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
  }

  /** After a short slip the next packet still joins the last. After a longer one, what the mixer holds is stale. */
  private follow(origin: number): void {
    const movedMs = origin - this.origin;
    if (Math.abs(movedMs) <= ORIGIN_TOLERANCE_MS) return;
    if (Math.abs(movedMs) < LONGEST_SLIP_MS) this.timeline.slip(movedMs);
    this.origin = origin;
  }

  private openDecoder(): AudioDecoder {
    const decoder = new AudioDecoder({ output: (sound) => this.play(sound), error: console.warn });
    decoder.configure({ codec: "opus", sampleRate: SAMPLE_RATE, numberOfChannels: 1 });
    this.decoding = new Decoding();
    return decoder;
  }

  private play(sound: AudioData): void {
    let samples = new Float32Array(sound.numberOfFrames);
    sound.copyTo(samples, { planeIndex: 0, format: "f32-planar" });
    sound.close();
    const part = this.decoding.take((1000 * samples.length) / SAMPLE_RATE);
    const now = this.outlet.now();
    if (levelOf(samples) > AUDIBLE_DB) this.lastSpokeAt = now;
    const clock = this.outlet.clock();
    // What a stalled decoder held up must not set the delay of all that follows.
    if (!part || !clock || now > part.playBy + DECODE_MS) return;

    this.follow(clock.origin);
    if (this.timeline.wantsShorter(now)) samples = shorten(samples);
    const durationMs = (1000 * samples.length) / SAMPLE_RATE;
    const start = this.timeline.placeSpeech(
      { ...part, durationMs },
      now + clock.leadMs + this.origin - clock.origin,
      now,
    );
    if (start !== null)
      this.outlet.play({ source: part.source, samples, start: sampleAt(start - this.origin) });
  }
}
