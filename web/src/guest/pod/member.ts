// A guest's part in one host's pod, on the decoder's thread, where no drawing holds a copy up. The C++ of
// src/receive/pod decides. pod.ts is the page's side, which alone can make connections.

import { Reader } from "../../node/bytes";
import type { ThreadClock } from "../../thread_clock";
import type { Wasm } from "../../wasm";
import type { Bytes } from "../keys";
import { ask } from "../messages";
import { readChannel } from "../read_channel";

// In the order of pod::Member::Command::Kind.
const KINDS = ["open", "connect", "close", "copy", "word", "receipt"] as const;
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

/** As much of feed.ts as a member needs. */
interface Feed {
  readonly clock: ThreadClock;
  readonly aheadMs: number;
  /** To and from the host. */
  readonly channel: RTCDataChannel | undefined;
}

export type ToMember =
  | { type: "begin"; kbps: number }
  | { type: "end" }
  /** Null takes the consent back. */
  | { type: "offer"; kbps: number | null }
  | { type: "word"; bytes: Uint8Array }
  | { type: "link"; link: number; channel: RTCDataChannel }
  | { type: "signal"; link: number; bytes: Uint8Array }
  | { type: "timed"; link: number; rttMs: number };

export type FromMember =
  | { type: "open" | "connect" | "close" | "word"; link: number; bytes: Uint8Array }
  | { type: "opened"; link: number };

function sendOnce(channel: RTCDataChannel | undefined, bytes: Bytes): void {
  if (channel?.readyState === "open" && channel.bufferedAmount < MOST_UNSENT_BYTES) channel.send(bytes);
}

export class Member {
  readonly made: number;
  private readonly wasm: Wasm<MemberCalls>;
  private readonly links = new Map<number, RTCDataChannel>();
  private wake = { at: Infinity, timer: undefined as ReturnType<typeof setTimeout> | undefined };

  constructor(
    private readonly decoder: { wasm: Wasm<MemberCalls>; checkWhole(): Promise<void> },
    private readonly feed: Feed,
    private readonly tell: (told: FromMember) => void,
    kbps: number,
  ) {
    this.wasm = decoder.wasm;
    this.made = this.wasm.calls.create_member(kbps);
  }

  get relayedBytes(): number {
    return this.wasm.calls.relayed_bytes(this.made);
  }

  handle(message: ToMember): void {
    const { wasm, made } = this;
    if (message.type === "end") return this.end();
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
    readChannel(channel, (bytes) => {
      const { aheadMs, clock } = this.feed;
      if (aheadMs < Infinity) this.wasm.give(bytes).take_copy(clock.now(), aheadMs, this.made, link);
      this.obey();
      void this.decoder.checkWhole();
    });
    channel.onopen = () => this.tell({ type: "opened", link });
    channel.onclose = () => this.links.get(link) === channel && this.links.delete(link);
  }

  /** Call it after anything has been given to it. */
  obey(): void {
    const at = this.wasm.calls.poll_commands(this.made, this.feed.clock.now());
    for (const from = new Reader(this.wasm.take()); !from.empty; ) {
      const [type, link, bytes] = [KINDS[from.u8()]!, from.u16(), from.bytes(from.varint()) as Bytes];
      if (type === "copy") sendOnce(this.links.get(link), bytes);
      else if (type === "receipt") sendOnce(this.feed.channel, ask.podWord(bytes));
      else this.tell({ type, link, bytes });
      if (type === "close") this.forget(link);
    }
    if (at === this.wake.at) return;
    clearTimeout(this.wake.timer);
    const again = (): void => {
      this.wake.at = Infinity;
      this.obey();
    };
    this.wake = {
      at,
      timer: at === Infinity ? undefined : setTimeout(again, Math.ceil(at - this.feed.clock.now())),
    };
  }

  private forget(link: number): void {
    const channel = this.links.get(link);
    if (channel) channel.onmessage = null;
    this.links.delete(link);
  }

  end(): void {
    for (const link of this.links.keys()) this.forget(link);
    clearTimeout(this.wake.timer);
    this.wasm.calls.destroy_member(this.made);
  }
}
