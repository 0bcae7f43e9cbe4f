// One line's channels to a bridge: see "Field lines" in docs/protocol.md.

import { type Access, type Carrier, type Channel, sendTimely } from "../guest/association";
import type { Bytes } from "../guest/keys";
import { concat, Reader, toHex, write } from "../node/bytes";
import { Signal } from "../signal";
import { Floor } from "./floor";
import { CONTROL_CHANNEL, FRAME_MS, REPAIR_MS, VOICE_CHANNEL } from "./terms";

const SHORT_ID_BYTES = 4;
// A packet of speech takes 25 ms longer than a ping at 128 kbit/s. The rest is for jitter.
const SPARE_MS = 70;
// About eight seconds of pongs, and four of frames.
const [PONGS_KEPT, FRAMES_KEPT] = [8, 32];

/** Those of web/wasm/parity_stream.cpp. */
export interface ParityCalls {
  create_parity_stream(): number;
  destroy_parity_stream(stream: number): void;
  pack(stream: number): number;
  unpack(stream: number): void;
}

/** A frame of the bridge's own stream. People are named by the beginnings of their keys. */
export interface Mixed {
  number: number;
  /** When it would have come, had nothing held it up. */
  dueAt: number;
  speakers: string[];
  sound: Uint8Array;
  /** How many frames of speech are missing before it. */
  missed: number;
}

export class FieldChannels {
  /** In a silence too, the bridge shows that it is there. */
  readonly heard = new Signal();
  readonly mixed = new Signal<Mixed>();
  readonly still = new Signal<{ sharer: string; data: Uint8Array }>();

  private readonly control: Channel;
  private readonly voice: Channel;
  private readonly wayDown = new Floor(FRAMES_KEPT);
  /** From the page's clock to the bridge's. */
  private readonly wayUp = new Floor(PONGS_KEPT);
  private readonly roundTrip = new Floor(PONGS_KEPT);
  private readonly encoding = new Floor(FRAMES_KEPT);
  /** Zero until it is first needed, and once it is closed. */
  private made = 0;
  private hasAsked = false;
  private parityDueAt = Infinity;
  /** The number of the last packet, if that had speech. */
  private lastSpeech = NaN;
  private pieces: Uint8Array[] = [];

  constructor(
    private readonly access: Access,
    carrier: Carrier,
  ) {
    this.control = carrier.open({ id: CONTROL_CHANNEL }, (piece) => this.takePiece(piece));
    const once = { id: VOICE_CHANNEL, ordered: false, maxRetransmits: 0 };
    this.voice = carrier.open(once, (packet) => this.takePacket(packet));
  }

  get isSpeaking(): boolean {
    return this.parityDueAt < Infinity;
  }

  /** From a frame's capture to its date. */
  get leadMs(): number {
    return this.encoding.ms + this.roundTrip.ms / 2 + REPAIR_MS + SPARE_MS;
  }

  /** For a field line, and after that for the whole of a shared screen. */
  ask(): void {
    if (this.control.readyState !== "open") return;
    this.hasAsked = true;
    this.control.send(new Uint8Array(1));
  }

  notePong(askedAt: number, nodeMs: number): void {
    this.wayUp.add(nodeMs - askedAt);
    this.roundTrip.add(performance.now() - askedAt);
  }

  /** When the bridge will have a frame that is sent now, even by repair. It is on the bridge's clock. */
  dateFor(capturedAt: number): number {
    const sentAt = capturedAt + this.encoding.add(performance.now() - capturedAt);
    return Math.floor(sentAt + this.wayUp.ms + REPAIR_MS + SPARE_MS);
  }

  /** Without a frame, it tells only of the level. */
  say(date: number, levelDb: number, frame?: { number: number; sealed: Uint8Array }): void {
    const rest = frame ? [write.varint(frame.number), frame.sealed] : [];
    this.send(concat([write.u16(date), write.u8(Math.max(0, -levelDb)), ...rest]), FRAME_MS + SPARE_MS);
  }

  /** While the user wants a field line. After the last word, empty frames carry its parity. */
  tick(now: number): void {
    if (!this.hasAsked) this.ask();
    if (now >= this.parityDueAt) this.send(new Uint8Array(), FRAME_MS - SPARE_MS);
  }

  close(): void {
    this.access.roaming.calls.destroy_parity_stream(this.made);
    this.made = 0;
  }

  private get handle(): number {
    return (this.made ||= this.access.roaming.calls.create_parity_stream());
  }

  private send(frame: Uint8Array, nextWithinMs: number): void {
    if (this.voice.readyState !== "open") return;
    const { roaming } = this.access;
    this.parityDueAt = roaming.give(frame).pack(this.handle) ? performance.now() + nextWithinMs : Infinity;
    sendTimely(this.voice, roaming.take());
  }

  private takePacket(packet: Bytes): void {
    const { roaming } = this.access;
    roaming.give(packet).unpack(this.handle);
    const from = new Reader(roaming.take());
    this.heard.raise();
    while (!from.empty) {
      const [count, frame] = [from.u32(), new Reader(from.bytes(from.varint()))];
      const missed = count - this.lastSpeech - 1 || 0;
      this.lastSpeech = frame.empty ? NaN : count;
      if (frame.empty) continue;
      const number = frame.varint();
      const dueAt = number * FRAME_MS + this.wayDown.add(performance.now() - number * FRAME_MS);
      const speakers = Array.from({ length: frame.u8() }, () => toHex(frame.bytes(SHORT_ID_BYTES)));
      this.mixed.raise({ number, dueAt, speakers, sound: frame.bytes(), missed });
    }
  }

  private takePiece(piece: Bytes): void {
    this.pieces.push(piece.subarray(0, -1));
    if (!piece.at(-1)) return;
    const whole = concat(this.pieces.splice(0));
    this.still.raise({
      sharer: toHex(whole.subarray(-SHORT_ID_BYTES)),
      data: whole.subarray(0, -SHORT_ID_BYTES),
    });
  }
}
