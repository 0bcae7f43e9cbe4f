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
  readonly attempt: Attempt;
  answeredAt = -Infinity;
  private readonly channel: RTCDataChannel;

  constructor(
    access: Access,
    door: Door,
    { addresses, tcpOnly }: Attempt,
    private readonly token: Uint8Array,
  ) {
    this.attempt = { addresses, tcpOnly };
    this.association = new Association(access, door, this.attempt);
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
    private door: Door,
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
      if (command === "dial") this.dial(id, terms);
    }
  }

  private dial(id: number, { token }: LaneTerms): void {
    this.lanes[id] = Association.ifAllowed(() => new Lane(this.access, this.door, this.attempt, token));
  }

  /** A lane that has not reached the host may be waiting for introducers that have died. */
  setDoor(latest: Door): void {
    const isNews = String(latest.via) !== String(this.door.via);
    this.door = latest;
    for (const [id, lane] of this.lanes.entries()) {
      if (!isNews || !this.terms || !lane || lane.attempt.reached) continue;
      lane.association.close();
      this.dial(id, this.terms);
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
