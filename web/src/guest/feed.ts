// What one host sends of the meeting, read on the decoder's thread. feeds.ts is the page's side.

import { NodeClock } from "../node/clock";
import type { ThreadClock } from "../thread_clock";
import type { Decoder } from "./decoder";
import type { Bytes } from "./keys";
import { readTold } from "./messages";
import type { Member } from "./pod/member";
import { readChannel } from "./read_channel";

// The page asks every 25 ms whether its host has fallen silent.
const TELLS_EVERY_MS = 20;

export type ToFeed =
  | { type: "channel"; channel: RTCDataChannel }
  /** In a browser that hands no channel to a worker, and by a web door. */
  | { type: "message"; bytes: Bytes }
  | { type: "terms"; clock: NodeClock; isTaken: boolean }
  | { type: "end" };

export class Feed {
  /** This guest's part in that host's pod. */
  member: Member | null = null;
  channel: RTCDataChannel | undefined;
  /** A copy of the line's, as of its latest pong. */
  private readonly hostsClock = new NodeClock();
  private isTaken = false;
  private toldAt = -Infinity;

  constructor(
    private readonly decoder: Decoder,
    private readonly line: number,
    readonly clock: ThreadClock,
    private readonly tellReceived: (at: number, relayedBytes: number) => void,
  ) {}

  /** The most by which the host's clock is ahead; infinite if that is not known. */
  get aheadMs(): number {
    return this.hostsClock.aheadAtMost(this.clock.read());
  }

  handle(message: ToFeed): void {
    if (message.type === "message") this.take(message.bytes);
    if (message.type === "channel")
      readChannel((this.channel = message.channel), (bytes) => this.take(bytes));
    if (message.type === "terms") Object.assign(this.hostsClock, message.clock);
    if (message.type === "terms") this.isTaken = message.isTaken;
    if (message.type !== "end") return;
    this.member?.end();
    if (this.channel) this.channel.onmessage = null;
  }

  private take(bytes: Bytes): void {
    const { aheadMs, line, member } = this;
    const [at, told] = [this.clock.now(), readTold(bytes)];
    if (this.isTaken && aheadMs < Infinity && told?.type === "media")
      void this.decoder.take({ at, line, aheadMs, message: told.message, member: member?.made });
    member?.obey();
    if (at >= this.toldAt + TELLS_EVERY_MS) this.tellReceived((this.toldAt = at), member?.relayedBytes ?? 0);
  }
}
