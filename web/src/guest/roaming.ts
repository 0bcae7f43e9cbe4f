// The calls of web/wasm/roaming.cpp.

import bytes from "wasm/roaming.wasm";
import { Reader } from "../node/bytes";
import { Wasm } from "../wasm";

// In the order of src/roaming/reading.h.
const COMMANDS = [
  "dial",
  "close",
  "ping",
  "greet",
  "summon",
  "restart",
  "forget",
  "move",
  "lose",
  "full",
] as const;
export type Command = (typeof COMMANDS)[number];

/** Those of web/wasm/channels.cpp. */
export interface ChannelCalls {
  create_channels(random: number): number;
  destroy_channels(channels: number): void;
  send_message(channels: number, channel: number, expires: number): void;
  take_packets(channels: number, now: number): number;
  give_packets(channels: number, now: number, size: number): void;
}

/** Those of web/wasm/parity_stream.cpp. */
export interface ParityCalls {
  create_parity_stream(): number;
  destroy_parity_stream(stream: number): void;
  pack(stream: number, withParity: boolean): number;
  unpack(stream: number): void;
}

export interface Calls extends ChannelCalls, ParityCalls {
  create(deadlineMs: number, seed: number): number;
  set_deadline(choice: number, deadlineMs: number): void;
  add_links_doors(choice: number): void;
  learn(choice: number, from: number): void;
  refer(choice: number, from: number): void;
  recall(choice: number): void;
  tick(choice: number, now: number, isSending: boolean, isAnybodyShutOut: boolean, isThin: boolean): void;
  dial_wait(choice: number): number;
  is_open_only(choice: number): number;
  doors_worth_keeping(choice: number): void;
  create_lane(extensionMs: number): number;
  destroy_lane(lane: number): void;
  tick_lane(
    lane: number,
    now: number,
    isWanted: boolean,
    loss: number,
    padding: number,
    answeredAt: number,
  ): number;
  take_load(lane: number, now: number, packets: number): number;
  take_padding(lane: number, now: number): number;
  is_lane_usable(lane: number, now: number, silenceMs: number): number;
  cut(lane: number): void;
  make_up(lane: number, message: number, generation: number, symbols: number): void;
}

export type Roaming = Wasm<Calls>;
export const loadRoaming = (): Promise<Roaming> => Wasm.load(bytes);

export function give(roaming: Roaming, numbers: (number | boolean)[]): Calls {
  return roaming.give(new Uint8Array(Float64Array.from(numbers, Number).buffer));
}

export function readCommands(roaming: Roaming): [Command, number][] {
  const commands: [Command, number][] = [];
  for (const from = new Reader(roaming.take()); !from.empty; )
    commands.push([COMMANDS[from.u8()]!, from.u32()]);
  return commands;
}
