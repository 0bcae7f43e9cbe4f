// What a guest and its host say to each other beside the local API: see "Guests" in docs/protocol.md.

import { EXTENSION_STEP_MS } from "../far/deadline";
import { concat, Reader, write } from "../node/bytes";
import { NO_WAYS, NO_WITNESS, type WallTiming, type Ways } from "../node/clock";
import { TRACKS } from "../node/messages";
import type { PeerId, Size, Track } from "../node/model";
import { type Address, readAddress } from "./invitation";
import type { Bytes } from "./keys";
import type { DrawKey } from "./media_keys";
import type { Word } from "./witnesses";

const { u8, u32 } = write;

/** src/guest/messages.h has it too. */
export const VERSION = 2;
const ANY_QUEUE_MS = 255;

export const ask = {
  hello(proof: Uint8Array, openOnly: boolean, extensionMs = 0) {
    const extension = extensionMs > 0 ? [u8(extensionMs / EXTENSION_STEP_MS)] : [];
    return concat([u8(0), proof, u8(VERSION), u8(Number(openOnly)), ...extension]);
  },
  /** Only to find out that a node is of 0.2.0, which answers no other. */
  earliestHello: (proof: Uint8Array) => concat([u8(0), proof]),
  ping(number: number, needKbps: number, wallMs: number, mostQueuesMs: number[], hostRun?: number) {
    const wall = [u32(Math.floor(wallMs / 1000)), u32((wallMs % 1000) * 1000)];
    const queue = u8(Math.ceil(Math.min(ANY_QUEUE_MS, ...mostQueuesMs)));
    const host = hostRun === undefined ? [] : [u32(hostRun)];
    return concat([u8(1), u32(number), u32(needKbps).subarray(0, 2), ...wall, queue, ...host]);
  },
  arrive: (pass: Uint8Array, proof: Uint8Array) => concat([u8(2), pass, proof]),
  submit: (entry: Uint8Array) => concat([u8(3), entry]),
  publish: (track: Track, number: number, sealed: Uint8Array) =>
    concat([u8(4), u8(TRACKS.indexOf(track)), u32(number), sealed]),
  depart: () => concat([u8(5)]),
  challenge: () => concat([u8(6)]),
  inquire: (about: PeerId) => concat([u8(7), write.id(about)]),
  leave: () => concat([u8(8)]),
  ownKey: (key: Uint8Array) => concat([u8(9), key]),
  symbol: (symbol: Uint8Array) => concat([u8(10), symbol]),
  lanePing: (token: Uint8Array) => concat([u8(11), token]),
  ownOrders: (entries: Uint8Array) => concat([u8(12), entries]),
  podWord: (word: Uint8Array) => concat([u8(13), word]),
  load: (bytes: number) => concat([u8(14), new Uint8Array(bytes - 1)]),
  /** It fills a packet, and the node passes it over. */
  padding: (bytes = 1200) => new Uint8Array(bytes).fill(0xff),
};

/** A node that may take guests. Those in an invitation have no known run. */
export interface Door {
  run?: number;
  addresses: Address[];
  /** If it is behind a NAT: open members that tell it where this page's checks come from. */
  via?: Address[];
}

export const nameOf = ({ addresses }: Door): string => String(addresses[0]);

export interface Greeting {
  host: PeerId;
  hostRun: number;
  /** This guest's, at that host. */
  run: number;
  doors: Door[];
}

/** How much of the meeting a node reaches. */
export interface Company {
  /** Members, itself too. One that sends counts for several. */
  reached: number;
  /** From many of those that it lists. */
  cutOff: boolean;
  /** It is alone, or has not got back what a cut took. */
  lacking: boolean;
}

export const trackName = (source: PeerId, track: Track): string => `${source} ${track}`;

/** How a guest is to send its frames. */
export interface LaneTerms {
  token: Uint8Array;
  isWanted: boolean;
  loss: number;
  paddingPackets: number;
}

/** What a host lacks of a frame: see src/coding/stripe.h. */
export interface Shortfall {
  message: number;
  generation: number;
  symbols: number;
}

const VERDICTS = ["taken_in", "no_room"] as const;

export type Told =
  | { type: "greeting"; greeting: Greeting }
  | {
      type: "pong";
      number: number;
      now: number;
      stamp: number;
      priceMs: number;
      needKbps: number | null;
      least: Ways;
      standbyPriceMs: number;
      took: WallTiming;
    }
  | { type: "refer"; doors: Door[] }
  | { type: "laneTerms"; terms: LaneTerms }
  | { type: "shortfall"; shortfall: Shortfall }
  | { type: "deadline"; ms: number }
  | { type: "loadWanted"; packets: number }
  | { type: "version"; version: number }
  | { type: "answer"; verdict: (typeof VERDICTS)[number] }
  | { type: "media"; message: Bytes }
  | { type: "podWord"; word: Bytes }
  | { type: "target"; kbps: number; perSecond: number; mostBytes: number; thumbnailOnly: boolean }
  | { type: "keyWanted"; size: Size }
  | { type: "holdSpeech"; held: boolean }
  | { type: "company"; company: Company }
  | { type: "proof"; signature: Bytes }
  | { type: "ground"; ground: Bytes }
  | { type: "ownOrders"; entries: Bytes }
  | { type: "word"; word: Word }
  | { type: "drawKey"; draw: DrawKey }
  | { type: "sourceKey"; source: PeerId; key: Bytes }
  | { type: "receipt"; refusal: string };

function readDoors(from: Reader): Door[] {
  const readAddresses = (): Address[] => Array.from({ length: from.u8() }, () => readAddress(from));
  const doors: Door[] = [];
  while (!from.empty) doors.push({ run: from.u32(), addresses: readAddresses(), via: readAddresses() });
  return doors;
}

function readGreeting(from: Reader): Greeting {
  return { host: from.id(), hostRun: from.u32(), run: from.u32(), doors: readDoors(from) };
}

/** Throws if it is cut short. */
export function readTold(bytes: Bytes): Told | null {
  const from = new Reader(bytes);
  switch (from.u8()) {
    case 0:
      return { type: "greeting", greeting: readGreeting(from) };
    case 1:
      return {
        type: "pong",
        number: from.u32(),
        now: from.time(),
        stamp: from.varint(),
        priceMs: from.empty ? Infinity : from.u32() / 1000,
        needKbps: from.empty ? null : from.u16(),
        least: from.empty ? NO_WAYS : { up: from.u32() / 1000, down: from.u32() / 1000 },
        standbyPriceMs: from.empty ? 0 : from.u8(),
        took: from.empty ? NO_WITNESS : { least: from.u32() / 1000, most: from.u32() / 1000 },
      };
    case 2:
      return { type: "answer", verdict: VERDICTS[from.u8()] ?? "no_room" };
    case 3:
      return { type: "media", message: from.bytes() as Bytes };
    case 4:
      return {
        type: "target",
        kbps: from.u32(),
        perSecond: from.u8(),
        mostBytes: from.u32(),
        thumbnailOnly: from.u8() !== 0,
      };
    case 5:
      return { type: "keyWanted", size: from.u8() === 0 ? "video" : "thumbnail" };
    case 6:
      return { type: "receipt", refusal: from.text() };
    case 7:
      return {
        type: "company",
        company: { reached: from.u32(), cutOff: from.u8() !== 0, lacking: from.u8() !== 0 },
      };
    case 8:
      return { type: "proof", signature: from.bytes() as Bytes };
    case 9:
      return { type: "word", word: { about: from.id(), admitted: [true, false][from.u8()] ?? null } };
    case 10:
      return { type: "ground", ground: from.bytes() as Bytes };
    case 11:
      return {
        type: "drawKey",
        draw: {
          number: from.varint(),
          leadMs: from.u32() / 1000,
          audience: from.varint(),
          barriers: from.bytes(),
        },
      };
    case 12:
      return { type: "sourceKey", source: from.id(), key: from.bytes() as Bytes };
    case 13:
      return { type: "refer", doors: readDoors(from) };
    case 14:
      return {
        type: "laneTerms",
        terms: {
          token: from.bytes(8),
          isWanted: from.u8() !== 0,
          loss: from.u16() / 0xffff,
          paddingPackets: from.u8(),
        },
      };
    case 15:
      return { type: "ownOrders", entries: from.bytes() as Bytes };
    case 16:
      return { type: "holdSpeech", held: from.u8() === 1 };
    case 17:
      return {
        type: "shortfall",
        shortfall: { message: from.u16(), generation: from.u8(), symbols: from.u8() },
      };
    case 18:
      return { type: "podWord", word: from.bytes() as Bytes };
    case 19:
      return { type: "loadWanted", packets: from.u8() };
    case 21:
      return { type: "deadline", ms: from.u32() / 1000 };
    case 255:
      return { type: "version", version: from.u8() };
    default:
      return null;
  }
}

/** Turns the API channel back into notices. Each is sent as what differs from the last of its type. */
export class NoticeStream {
  private unread = new Uint8Array();
  private readonly last = new Map<number, Uint8Array>();

  /** Gives each whole notice, with its length in front. */
  *add(piece: Uint8Array): Generator<Uint8Array> {
    this.unread = concat([this.unread, piece]);
    while (this.unread.length >= 4) {
      const all = new Reader(this.unread);
      const length = all.u32();
      if (this.unread.length < 4 + length) return;
      const from = new Reader(all.bytes(length));
      this.unread = all.bytes() as Bytes;
      const [type, front, back] = [from.u8(), from.u32(), from.u32()];
      const last = this.last.get(type) ?? new Uint8Array();
      const body = concat([last.subarray(0, front), from.bytes(), last.subarray(last.length - back)]);
      this.last.set(type, body);
      yield concat([u32(1 + body.length), u8(type), body]);
    }
  }
}

export const isWebDoor = ({ addresses }: Door): boolean => addresses[0]?.[2] === "web";
