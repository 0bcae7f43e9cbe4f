// The further connections that carry a guest's camera. src/roaming/lanes.h says why, and decides.

import { Reader } from "../node/bytes";
import { type Access, Association, sendTimely, timelyChannel } from "./association";
import type { Attempt } from "./dialling";
import type { Bytes } from "./keys";
import { ask, type Door, type LaneTerms } from "./messages";
import { give, readCommands } from "./roaming";

const MOST_LANES = 6;

class Lane {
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

export class Lanes {
  terms: LaneTerms | null = null;
  /** Zero until it is first needed, and once it is closed. */
  private made = 0;
  private readonly lanes = Array<Lane | null>(MOST_LANES).fill(null);

  constructor(
    private readonly access: Access,
    public door: Door,
    private readonly attempt: Attempt,
    private readonly sendByMainLine: (message: Bytes) => void,
  ) {}

  private get handle(): number {
    return (this.made ||= this.access.roaming.calls.create_lanes());
  }

  tick(now: number): void {
    const { access, lanes, terms } = this;
    if (!terms) return;
    const answers = lanes.map((lane) => lane?.answeredAt ?? -Infinity);
    give(access.roaming, answers).tick_lanes(this.handle, now, terms.lanes, terms.loss);
    for (const [command, id] of readCommands(access.roaming)) {
      if (command === "ping") lanes[id]?.ping();
      if (command === "close") lanes.splice(id, 1, null)[0]?.association.close();
      if (command === "dial")
        lanes[id] = Association.ifAllowed(() => new Lane(access, this.door, this.attempt, terms.token));
    }
  }

  send(now: number, message: Bytes, mainLinesSilenceMs: number): void {
    const { roaming } = this.access;
    roaming.give(message).cut(this.handle, now, mainLinesSilenceMs);
    for (const from = new Reader(roaming.take()); !from.empty; ) {
      const [lane, symbol] = [this.lanes[from.u8()], ask.symbol(from.bytes(from.u16()))];
      if (lane) lane.send(symbol);
      else this.sendByMainLine(symbol);
    }
  }

  restart(latest: Door): void {
    this.door = latest;
    for (const lane of this.lanes) lane?.association.restart(this.door);
  }

  close(): void {
    for (const lane of this.lanes) lane?.association.close();
    this.access.roaming.calls.destroy_lanes(this.made);
    this.made = 0;
  }
}
