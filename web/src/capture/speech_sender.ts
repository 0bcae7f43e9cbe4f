import { LongPackets } from "../field/long_packets";
import { FRAME_MS, VOICE_BITRATE } from "../field/terms";
import type { OwnFrame } from "../node/model";
import { Holes } from "./holes";
import { LevelReports } from "./level_reports";
import { bytesOf, canReadDirectly, mixDown, monoSound, readSound } from "./read_track";
import { levelOf, VoiceGate } from "./voice_gate";

const BITRATE = 32_000; // 80 bytes in each 20 ms packet
// At so low a rate, Opus keeps a constant one by spoiling a frame now and then.
const FOR_A_FIELD_LINE = {
  bitrate: VOICE_BITRATE,
  bitrateMode: "variable",
  opus: { frameDuration: (1000 * FRAME_MS) / 2, application: "voip", signal: "voice" },
} as const;
// Opus gives out sound this much later than it takes it in.
const LOOKAHEAD_MS = 6.5;
// Of the shortest packet. Every call wakes the encoder's thread, so sound waits here until it can end one.
const PACKET_MS = 20;
const REOPENS_MS = 1000;

function joined(pieces: Float32Array[]): Float32Array<ArrayBuffer> {
  const all = new Float32Array(pieces.reduce((sum, { length }) => sum + length, 0));
  pieces.reduce((at, piece) => (all.set(piece, at), at + piece.length), 0);
  return all;
}

/** Encodes a microphone as Opus, and hands on the packets that hold speech. */
export class SpeechSender {
  /** Of the newest sound, in dB below full scale. */
  level = -Infinity;

  private readonly stopped = new AbortController();
  private readonly gate = new VoiceGate();
  private readonly holes = new Holes(canReadDirectly());
  private readonly reports = new LevelReports();
  private encoder: AudioEncoder | null = null;
  private sampleRate = 0;
  /** When the encoder first failed, if none has given anything since. */
  private failingSince = Infinity;
  private reopensAt = -Infinity;
  /** On a field line. */
  private longPackets: LongPackets | null = null;
  // The encoder invents its own timestamps, so a packet's capture time is counted back from the newest sound.
  private newestAt = 0;
  /** With what waits for it. */
  private insideEncoderMs = 0;
  private waiting: { samples: Float32Array; timestamp: number }[] = [];

  constructor(
    track: MediaStreamTrack,
    private readonly send: (frame: OwnFrame) => void,
    private readonly sendLevel: (db: number) => void,
    private readonly isOnFieldLine: () => boolean,
    private readonly noteListening: (lostMs: number) => void,
  ) {
    void readSound(track, this.stopped.signal, (sound, at) => this.encode(sound, at));
  }

  get speaking(): boolean {
    return this.gate.isOpen(performance.now());
  }

  /** Nothing that it hears is sent. */
  get failed(): boolean {
    return performance.now() - this.failingSince > REOPENS_MS;
  }

  stop(): void {
    this.stopped.abort();
    this.closeEncoder();
  }

  private closeEncoder(): void {
    if (this.encoder?.state === "configured") this.encoder.close();
  }

  /** `endAt` is when the last sample was captured: sound cannot arrive before it is complete. */
  private encode(sound: AudioData, endAt: number): void {
    const samples = mixDown(sound);
    this.level = levelOf(samples);
    this.gate.hear(this.level, endAt);
    const lostMs = this.holes.hear(endAt, performance.now(), this.gate.isOpen(endAt));
    if (lostMs === null) return;
    this.noteListening(lostMs);
    const report = this.gate.isOpen(endAt) ? this.reports.hear(this.level, endAt) : null;
    if (report !== null) this.sendLevel(report);

    const { sampleRate, numberOfFrames, timestamp } = sound;
    // A wireless headset changes its rate with its mode.
    if (sampleRate !== this.sampleRate || this.isOnFieldLine() !== !!this.longPackets) this.closeEncoder();
    if (this.encoder?.state !== "configured") {
      if (performance.now() < this.reopensAt) return;
      this.encoder = this.openEncoder(sampleRate);
    }
    this.waiting.push({ samples, timestamp });
    this.newestAt = endAt;
    this.insideEncoderMs += (1000 * numberOfFrames) / sampleRate;
    if (this.insideEncoderMs < PACKET_MS - 1) return;
    const pieces = this.waiting.splice(0);
    const mono = monoSound(joined(pieces.map(({ samples }) => samples)), sampleRate, pieces[0]!.timestamp);
    this.encoder.encode(mono);
    mono.close();
  }

  private openEncoder(sampleRate: number): AudioEncoder {
    const encoder = new AudioEncoder({
      output: (chunk) => this.emit(chunk),
      error: (error) => this.fail(error),
    });
    this.longPackets = this.isOnFieldLine() ? new LongPackets() : null;
    const quality = this.longPackets ? FOR_A_FIELD_LINE : { bitrate: BITRATE };
    encoder.configure({ codec: "opus", sampleRate, numberOfChannels: 1, ...quality });
    [this.sampleRate, this.insideEncoderMs, this.waiting] = [sampleRate, 0, []];
    return encoder;
  }

  /** The first failure may be a passing one. After a second, it is tried only now and then. */
  private fail(error: DOMException): void {
    console.warn(error);
    const now = performance.now();
    if (this.failingSince < Infinity) this.reopensAt = now + REOPENS_MS;
    this.failingSince = Math.min(this.failingSince, now);
  }

  private emit(chunk: EncodedAudioChunk): void {
    this.failingSince = Infinity;
    const capturedAt = this.newestAt - this.insideEncoderMs - LOOKAHEAD_MS;
    this.insideEncoderMs -= (chunk.duration ?? 0) / 1000;
    const made = { capturedAt, data: bytesOf(chunk) };
    const packet = this.longPackets ? this.longPackets.add(made) : made;
    if (!packet || !this.gate.isOpen(packet.capturedAt)) return;
    this.send({ track: "speech", codec: "opus", key: true, layer: 0, refersBack: 0, ...packet });
  }
}
