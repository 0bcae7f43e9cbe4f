// From hosts' messages to frames that may be played. The C++ of src/receive decodes them and keeps their order
// and their deadline. Between the two, the browser's own ciphers check and decrypt each.

import program from "wasm/inbox.wasm";
import { Reader } from "../node/bytes";
import { CODECS, readStream, type Stream, writeStream } from "../node/messages";
import type { Frame, PeerId, Track } from "../node/model";
import { Wasm } from "../wasm";
import type { Bytes } from "./keys";
import { KeyRing } from "./media_keys";
import { trackName } from "./messages";
import type { MemberCalls } from "./pod/member";
import { FrameSeal } from "./seal";

// A computer that cannot check frames as fast as they come drops them, and does not fall ever further behind.
const MAX_UNCHECKED = 600;
const MAX_STREAMS = 4096;

/** See web/wasm/inbox.cpp. */
interface Calls extends MemberCalls {
  start(now: number, deadlineMs: number): void;
  set_deadline(meetingMs: number, extensionMs: number): void;
  poll_sealed(): number;
  accept_frame(now: number, ticket: number, key: boolean, ...fields: number[]): void;
  drop_frame(ticket: number, forged: boolean): void;
  poll_frame(now: number): number;
  next_wake(): number;
  excuse_pause(now: number): void;
  tally(): void;
}

export interface Terms {
  secret: Uint8Array;
  deadlineMs: number;
}

/** A bundle or a mix. Times are on the page's clock. */
export interface Arrival {
  at: number;
  line: number;
  /** The most by which that line's host's clock is ahead. */
  aheadMs: number;
  message: Bytes;
  /** This guest's part in that host's pod. */
  member?: number;
}

/** Of the latest run of one track of one source. */
export interface Tally {
  played: number;
  missed: number;
  /** The first number that is neither. */
  next: number;
  delayMs: number;
  cameAt: number;
  playedAt: number;
}

interface Signed {
  source: PeerId;
  track: Track;
  seal: FrameSeal;
  /** It has been neither unwatched nor shed since its last frame. */
  expected: boolean;
}

function readFrame(from: Reader): Frame {
  return {
    source: from.id(),
    ...readStream(from),
    number: from.u32(),
    key: from.u8() !== 0,
    layer: from.u8(),
    codec: CODECS[from.u8()] ?? "opaque",
    refersBack: from.u16(),
    capturedAt: from.time(),
    playBy: from.time(),
    data: from.bytes(),
  };
}

export class Decoder {
  /** Frames that failed their signatures. */
  forged = 0;
  readonly keys: KeyRing;
  private readonly seals = new Map<number, Signed>();
  /** The streams whose tallies have changed, by the names of their tracks. */
  private readonly changed = new Map<string, Stream>();
  private unchecked = 0;
  private wake = { at: Infinity, timer: undefined as ReturnType<typeof setTimeout> | undefined };

  private constructor(
    readonly wasm: Wasm<Calls>,
    private readonly terms: Terms,
    private readonly now: () => number,
    private readonly play: (frame: Frame) => void,
  ) {
    this.keys = new KeyRing(terms.secret, terms.deadlineMs);
  }

  /** It plays nothing that was sent before this call, since an earlier page may have. */
  static async start(terms: Terms, now: () => number, play: (frame: Frame) => void): Promise<Decoder> {
    const startedAt = now();
    const wasm = await Wasm.load<Calls>(program);
    wasm.calls.start(startedAt, terms.deadlineMs);
    return new Decoder(wasm, terms, now, play);
  }

  setDeadline(meetingMs: number, extensionMs: number): void {
    this.wasm.calls.set_deadline(meetingMs, extensionMs);
    this.keys.deadlineMs = meetingMs + extensionMs;
  }

  /** Settles when every frame that it completed has been checked. */
  take({ at, line, aheadMs, message, member = 0 }: Arrival): Promise<void> {
    this.wasm.give(message).take(at, line, aheadMs, member);
    return this.checkWhole();
  }

  /** Call it after anything has been given to the inbox. */
  async checkWhole(): Promise<void> {
    const checks = [];
    while (this.wasm.calls.poll_sealed()) checks.push(this.check(new Reader(this.wasm.take())));
    await Promise.all(checks);
  }

  /** Gaps in other tracks than these are no misses. */
  expectOnly(tracks: Set<string>): void {
    for (const known of this.seals.values())
      known.expected &&= tracks.has(trackName(known.source, known.track));
  }

  /** Those that have changed since the last call, by the names of their tracks. */
  takeTallies(): Map<string, Tally> {
    const tallies = new Map<string, Tally>();
    for (const [name, stream] of this.changed) {
      this.wasm.give(writeStream(stream)).tally();
      const from = new Reader(this.wasm.take());
      const counts = { played: from.varint(), missed: from.varint(), next: from.varint() };
      tallies.set(name, { ...counts, delayMs: from.time(), cameAt: from.time(), playedAt: from.time() });
    }
    this.changed.clear();
    return tallies;
  }

  private async check(from: Reader): Promise<void> {
    const [ticket, source, stream, number] = [from.u32(), from.id(), readStream(from), from.u32()];
    const { wasm } = this;
    if (this.unchecked >= MAX_UNCHECKED) return wasm.calls.drop_frame(ticket, false);
    const known = this.sealOf(source, stream);
    this.unchecked++;
    const opened = await known.seal.open(number, from.bytes() as Bytes);
    this.unchecked--;
    if (!opened) this.forged++;
    const plain = opened && (await this.keys.decrypt(source, stream, number, opened));
    if (!plain) return wasm.calls.drop_frame(ticket, !opened);

    if (!known.expected) wasm.give(writeStream(stream)).excuse_pause(this.now());
    known.expected = true;
    const { key, layer, codec, refersBack, captureLead, sincePrevious } = plain;
    const fields = [layer, CODECS.indexOf(codec), refersBack, captureLead, sincePrevious];
    wasm.give(plain.data).accept_frame(this.now(), ticket, key, ...fields);
    this.changed.set(trackName(source, stream.track), stream);
    this.release();
  }

  private sealOf(source: PeerId, stream: Stream): Signed {
    const known = this.seals.get(stream.stream);
    if (known?.source === source) return known;
    if (this.seals.size >= MAX_STREAMS) this.seals.clear();
    const seal = new FrameSeal(this.terms.secret, source, stream);
    const signed = { source, track: stream.track, seal, expected: false };
    this.seals.set(stream.stream, signed);
    return signed;
  }

  private release(): void {
    const { calls } = this.wasm;
    while (calls.poll_frame(this.now())) {
      const frame = readFrame(new Reader(this.wasm.take()));
      this.changed.set(trackName(frame.source, frame.track), frame);
      this.play(frame);
    }
    const at = calls.next_wake();
    if (at === this.wake.at) return;
    clearTimeout(this.wake.timer);
    const again = (): void => {
      this.wake.at = Infinity;
      this.release();
    };
    this.wake = { at, timer: at === Infinity ? undefined : setTimeout(again, Math.ceil(at - this.now())) };
  }
}
