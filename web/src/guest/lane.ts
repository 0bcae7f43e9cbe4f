// The second connection, which carries a guest's frames. src/roaming/lane.h says why, and decides.

import { Reader } from "../node/bytes";
import { type Access, Association, sendTimely, timelyChannel } from "./association";
import type { Attempt } from "./dialling";
import type { Bytes } from "./keys";
import { ask, type Door, type LaneTerms, type Shortfall } from "./messages";

// In the order of Lane::Step.
const STEPS = ["none", "dial", "close", "ping"] as const;
// As large as a symbol, and so one to a packet.
const PADDING_BYTES = 1136;

class Dialled {
  readonly association: Association;
  answeredAt = -Infinity;
  private readonly channel: RTCDataChannel;

  constructor(
    access: Access,
    door: Door,
    { addresses, tcpOnly }: Attempt,
    private readonly token: Uint8Array,
  ) {
    this.association = new Association(access, door, { addresses, tcpOnly });
    this.channel = this.association.open(timelyChannel(access), () => (this.answeredAt = performance.now()));
    this.channel.onopen = () => this.ping();
  }

  ping(): void {
    this.send(ask.lanePing(this.token));
  }

  send(message: Bytes): void {
    sendTimely(this.channel, message);
  }
}

export class Lane {
  terms: LaneTerms | null = null;
  /** Zero until it is first needed, and once it is closed. */
  private made = 0;
  private dialled: Dialled | null = null;

  constructor(
    private readonly access: Access,
    public door: Door,
    private readonly attempt: Attempt,
    private readonly sendByMainLine: (message: Bytes) => void,
  ) {}

  private get handle(): number {
    return (this.made ||= this.access.roaming.calls.create_lane(this.access.deadline.extensionMs));
  }

  tick(now: number): void {
    const { access, terms } = this;
    if (!terms) return;
    const { calls } = access.roaming;
    const answeredAt = this.dialled?.answeredAt ?? -Infinity;
    const step =
      STEPS[calls.tick_lane(this.handle, now, terms.isWanted, terms.loss, terms.paddingPackets, answeredAt)];
    for (let left = calls.take_padding(this.handle, now); left > 0; left--)
      this.dialled?.send(ask.padding(PADDING_BYTES));
    if (step === "ping") this.dialled?.ping();
    if (step === "close") this.hangUp();
    if (step === "dial")
      this.dialled = Association.ifAllowed(() => new Dialled(access, this.door, this.attempt, terms.token));
  }

  send(now: number, message: Bytes, mainLinesSilenceMs: number): void {
    this.access.roaming.give(message).cut(this.handle);
    this.sendSymbols(now, mainLinesSilenceMs);
  }

  makeUp(now: number, { message, generation, symbols }: Shortfall): void {
    this.access.roaming.calls.make_up(this.handle, message, generation, symbols);
    this.sendSymbols(now, 0);
  }

  /** For the host's probe of this page's uplink. */
  load(now: number, packets: number): void {
    for (let left = this.access.roaming.calls.take_load(this.handle, now, packets); left > 0; left--)
      this.dialled?.send(ask.load(PADDING_BYTES));
  }

  /** Those that the last call has made. */
  private sendSymbols(now: number, mainLinesSilenceMs: number): void {
    const { roaming } = this.access;
    const lane = roaming.calls.is_lane_usable(this.handle, now, mainLinesSilenceMs) ? this.dialled : null;
    for (const from = new Reader(roaming.take()); !from.empty; ) {
      const symbol = ask.symbol(from.bytes(from.u16()));
      if (lane) lane.send(symbol);
      else this.sendByMainLine(symbol);
    }
  }

  restart(latest: Door): void {
    this.door = latest;
    this.dialled?.association.restart(this.door);
  }

  close(): void {
    this.hangUp();
    this.access.roaming.calls.destroy_lane(this.made);
    this.made = 0;
  }

  private hangUp(): void {
    this.dialled?.association.close();
    this.dialled = null;
  }
}
