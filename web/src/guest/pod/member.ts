// A guest's part in one host's pod, on the decoder's thread, where no drawing holds a copy up. The C++ of
// src/receive/pod decides. pod.ts is the page's side, which alone can make connections.

import { Reader } from "../../node/bytes";
import { NodeClock } from "../../node/clock";
import type { Wasm } from "../../wasm";
import type { Bytes } from "../keys";
import { ask, readTold } from "../messages";

// In the order of pod::Member::Command::Kind.
const KINDS = ["open", "connect", "close", "copy", "word", "receipt"] as const;
// The page asks every 25 ms whether its host has fallen silent.
const TELLS_EVERY_MS = 20;
// A link that holds so much has hung.
const MOST_UNSENT_BYTES = 20_000;

/** See web/wasm/pod.cpp and inbox.cpp. */
export interface MemberCalls {
  take(now: number, line: number, aheadMs: number, member: number): void;
  take_copy(now: number, aheadMs: number, member: number, link: number): void;
  create_member(kbps: number): number;
  destroy_member(member: number): void;
  offer(member: number, kbps: number): void;
  withdraw(member: number): void;
  handle_word(member: number): void;
  give_signal(member: number, link: number): void;
  note_open(member: number, link: number, rttMs: number): void;
  poll_commands(member: number, now: number): number;
  relayed_bytes(member: number): number;
}

interface Beginning {
  type: "begin";
  /** To and from the host. */
  channel: RTCDataChannel;
  kbps: number;
}

export type ToMember =
  | Beginning
  | { type: "end" }
  /** Null takes the consent back. */
  | { type: "offer"; kbps: number | null }
  | { type: "clock"; clock: NodeClock }
  | { type: "word"; bytes: Uint8Array }
  | { type: "link"; link: number; channel: RTCDataChannel }
  | { type: "signal"; link: number; bytes: Uint8Array }
  | { type: "timed"; link: number; rttMs: number };

export type FromMember =
  | { type: "open" | "connect" | "close" | "word"; link: number; bytes: Uint8Array }
  | { type: "opened"; link: number }
  /** From the host. */
  | { type: "received"; at: number; relayedBytes: number };

function sendOnce(channel: RTCDataChannel | undefined, bytes: Bytes): void {
  if (channel?.readyState === "open" && channel.bufferedAmount < MOST_UNSENT_BYTES) channel.send(bytes);
}

export class Member {
  private readonly wasm: Wasm<MemberCalls>;
  private readonly made: number;
  private readonly host: RTCDataChannel;
  private readonly links = new Map<number, RTCDataChannel>();
  /** A copy of the line's, as of its latest pong. */
  private readonly clock = new NodeClock();
  private toldAt = -Infinity;
  private wake = { at: Infinity, timer: undefined as ReturnType<typeof setTimeout> | undefined };

  constructor(
    private readonly decoder: { wasm: Wasm<MemberCalls>; checkWhole(): Promise<void> },
    line: number,
    private readonly now: () => number,
    private readonly tell: (told: FromMember) => void,
    { channel, kbps }: Beginning,
  ) {
    const { calls } = (this.wasm = decoder.wasm);
    this.made = calls.create_member(kbps);
    this.host = this.read(channel, (at, aheadMs, bytes) => {
      const told = readTold(bytes);
      if (told?.type === "media") this.wasm.give(told.message).take(at, line, aheadMs, this.made);
      if (at < this.toldAt + TELLS_EVERY_MS) return;
      tell({ type: "received", at: (this.toldAt = at), relayedBytes: calls.relayed_bytes(this.made) });
    });
  }

  handle(message: ToMember): void {
    const { wasm, made } = this;
    if (message.type === "end") return this.end();
    if (message.type === "clock") Object.assign(this.clock, message.clock);
    if (message.type === "word") wasm.give(message.bytes).handle_word(made);
    if (message.type === "signal") wasm.give(message.bytes).give_signal(made, message.link);
    if (message.type === "timed") wasm.calls.note_open(made, message.link, message.rttMs);
    if (message.type === "link") this.addLink(message.link, message.channel);
    if (message.type === "offer" && message.kbps !== null) wasm.calls.offer(made, message.kbps);
    if (message.type === "offer" && message.kbps === null) wasm.calls.withdraw(made);
    this.obey();
  }

  private addLink(link: number, channel: RTCDataChannel): void {
    this.links.set(link, channel);
    this.read(channel, (at, aheadMs, bytes) => this.wasm.give(bytes).take_copy(at, aheadMs, this.made, link));
    channel.onopen = () => this.tell({ type: "opened", link });
    channel.onclose = () => this.links.get(link) === channel && this.links.delete(link);
  }

  private read(
    channel: RTCDataChannel,
    take: (at: number, aheadMs: number, bytes: Bytes) => void,
  ): RTCDataChannel {
    channel.binaryType = "arraybuffer";
    channel.onmessage = ({ data }) => {
      const page = this.now();
      const aheadMs = this.clock.aheadAtMost({ page, wall: Date.now() });
      // Text, which no page sends, counts as an empty message.
      if (aheadMs < Infinity) take(page, aheadMs, new Uint8Array(typeof data === "string" ? [] : data));
      this.obey();
      void this.decoder.checkWhole();
    };
    return channel;
  }

  private obey(): void {
    const at = this.wasm.calls.poll_commands(this.made, this.now());
    for (const from = new Reader(this.wasm.take()); !from.empty; ) {
      const [type, link, bytes] = [KINDS[from.u8()]!, from.u16(), from.bytes(from.varint()) as Bytes];
      if (type === "copy") sendOnce(this.links.get(link), bytes);
      else if (type === "receipt") sendOnce(this.host, ask.podWord(bytes));
      else this.tell({ type, link, bytes });
      if (type === "close") this.forget(link);
    }
    if (at === this.wake.at) return;
    clearTimeout(this.wake.timer);
    const again = (): void => {
      this.wake.at = Infinity;
      this.obey();
    };
    this.wake = { at, timer: at === Infinity ? undefined : setTimeout(again, Math.ceil(at - this.now())) };
  }

  private forget(link: number): void {
    const channel = this.links.get(link);
    if (channel) channel.onmessage = null;
    this.links.delete(link);
  }

  private end(): void {
    for (const link of this.links.keys()) this.forget(link);
    this.host.onmessage = null;
    clearTimeout(this.wake.timer);
    this.wasm.calls.destroy_member(this.made);
  }
}
