// One line's channels to a bridge: see "Field lines" in docs/protocol.md.

import type { Access, Carrier, Channel } from "../guest/association";
import type { Bytes } from "../guest/keys";
import { concat, Reader, toHex, write } from "../node/bytes";
import { Signal } from "../signal";
import { Floor } from "./floor";
import type { Pace } from "./pace";
import { Post } from "./post";
import { ASK, CONTROL_CHANNEL, FRAME_MS, MAKE_ROOM, REPAIR_MS, VOICE_CHANNEL } from "./terms";

const SHORT_ID_BYTES = 4;
// A packet of speech takes 25 ms longer than a ping at 128 kbit/s. The rest is for jitter.
const SPARE_MS = 70;
// A bridge that has been silent so long is gone, or out of reach. The room is needed to find another.
const GONE_AFTER_MS = 2000;
// What would wait behind this much is too late.
const MOST_UNSENT_BYTES = 2000;
// About eight seconds of pongs, and four of frames.
const [PONGS_KEPT, FRAMES_KEPT] = [8, 32];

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
  /** Opens the line's reliable channels. */
  readonly post: Post;

  private readonly control: Channel;
  private readonly voice: Channel;
  private readonly wayDown = new Floor(FRAMES_KEPT);
  /** From the page's clock to the bridge's. */
  private readonly wayUp = new Floor(PONGS_KEPT);
  private readonly roundTrip = new Floor(PONGS_KEPT);
  private readonly encoding = new Floor(FRAMES_KEPT);
  /** Zero until it is first needed, and once it is closed. */
  private made = 0;
  private hasSpoken = false;
  private heardAt = Infinity;
  private parityDueAt = Infinity;
  /** The number of the last packet, if that had speech. */
  private lastSpeech = NaN;
  private pieces: Uint8Array[] = [];

  constructor(
    private readonly access: Access,
    carrier: Carrier,
    private readonly pace: Pace,
  ) {
    this.post = new Post(carrier, pace);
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
    this.post.isOn = true;
    this.control.send(Uint8Array.of(ASK));
  }

  /** For what another node is about to send. */
  makeRoom(): void {
    if (this.post.isOn && this.control.readyState === "open") this.control.send(Uint8Array.of(MAKE_ROOM));
  }

  noteMuted(): void {
    this.hasSpoken = false;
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
    // A bridge takes no speech until it has been told of the microphone, and speech would hold that up.
    if (!(this.hasSpoken ||= this.post.hasToldAll)) return;
    const rest = frame ? [write.varint(frame.number), frame.sealed] : [];
    this.send(concat([write.u16(date), write.u8(Math.max(0, -levelDb)), ...rest]), FRAME_MS + SPARE_MS);
  }

  /** While the user wants a field line. After the last word, empty frames carry its parity. */
  tick(now: number): void {
    if (!this.post.isOn) this.ask();
    this.post.tick();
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
    const [now, { voice, pace }, { roaming }] = [performance.now(), this, this.access];
    // Each packet that is given a number is sent: the bridge counts on that.
    if (voice.readyState !== "open" || voice.bufferedAmount > MOST_UNSENT_BYTES) return;
    if (now > this.heardAt + GONE_AFTER_MS) return void (this.parityDueAt = Infinity);
    const owesParity = roaming.give(frame).pack(this.handle, !pace.isDialling(now));
    [this.parityDueAt, pace.spokeAt] = [owesParity ? now + nextWithinMs : Infinity, now];
    voice.send(roaming.take());
  }

  private takePacket(packet: Bytes): void {
    const { roaming } = this.access;
    roaming.give(packet).unpack(this.handle);
    const from = new Reader(roaming.take());
    this.heardAt = performance.now();
    this.heard.raise();
    this.post.tick(); // a hidden tab's timers are slow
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
