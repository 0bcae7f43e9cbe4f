// Reads the signed entries that say who is in the meeting: see "The meeting's log" in docs/protocol.md.

import { concat, fromHex, Reader, toHex } from "../node/bytes";
import type { PeerId } from "../node/model";
import { type Bytes, deriveKey, isSignedBy, macOf } from "./keys";

const SIGNATURE_BYTES = 64;
const FINGERPRINT_BYTES = 16;
const ID_BYTES = 8;
// Added to the number of pages: see src/meeting/roll.cpp.
const VEILED = 1024;
// In the place of the kind: see src/meeting/entry.cpp.
const [BASIS_FOLLOWS, TERM_FOLLOWS] = [254, 255];
const FIRST_FRAMED_KIND = 24;
const FREE = 1;

/** One page of a list of fingerprints. It speaks for all that fall on it. */
export interface Page {
  pages: number;
  page: number;
  listed: string[];
  veiled: boolean;
}

/** What a closing's chair knew of one key. */
export interface Row {
  name: string;
  stayIn: number;
  stayOver: number;
  /** It need not clear the closings that this one continues. */
  free: boolean;
}

export type Body =
  | { kind: "founding" }
  | { kind: "appointment"; who: PeerId; chair: boolean; since: number }
  | { kind: "reappointment"; who: PeerId; follows: string[]; afterOld: number; refused: string[] | "all" }
  | {
      kind: "dismissal";
      who: PeerId;
      number: string;
      follows: string[];
      final: boolean;
      roll: Page;
      /** The latest stamp among the orders that its pages name. */
      latestNamed?: number;
    }
  | { kind: "oldDismissal"; who: PeerId; roll: Page }
  | { kind: "certificate"; who: PeerId; until: number }
  | { kind: "removal"; who: PeerId }
  | { kind: "door"; open: boolean; roll: Page }
  | { kind: "oldLink"; ticket: PeerId; roll: Page }
  | { kind: "closing"; ticket: PeerId | null; continues: string[]; continuesOld: boolean }
  | { kind: "roll"; closing: string; first: string; last: string; rows: Row[] }
  | { kind: "amendment"; closing: string; late: (Row & { by: PeerId })[] }
  | { kind: "redating"; order: string; date: number }
  | { kind: "ticket"; ticket: PeerId };

export interface Basis {
  term: string;
  replaces: string[];
  afterOld: number;
}

/** Its signatures have been checked, but not whether its author may say it. */
export type Order = Body & {
  author: PeerId;
  stamp: number;
  fingerprint: string;
  /** By which others name it. */
  id: string;
  /** An old order has none. */
  basis?: Basis;
  /** Of an old order: the stamp of the appointment under which it was given, or zero. */
  term: number;
  witness?: PeerId;
  /** With which the names on rolls are veiled. */
  meeting: Uint8Array;
};

export const fingerprintOf = (id: PeerId): string => id.slice(0, 2 * FINGERPRINT_BYTES);

export function veil(meeting: Uint8Array, fingerprint: string): string {
  const name = fromHex(fingerprint);
  const veiled = macOf(meeting, name);
  // The nine bits that choose the page stay as they are.
  veiled.set([name[0]!, (veiled[1]! & 0xfe) | (name[1]! & 1)]);
  return toHex(veiled);
}

function readList<Item>(from: Reader, read: () => Item): Item[] {
  const items: Item[] = [];
  for (let left = from.varint(); left > 0 && !from.empty; left--) items.push(read());
  return items;
}

const readId = (from: Reader): string => toHex(from.bytes(ID_BYTES));
const readIds = (from: Reader): string[] => readList(from, () => readId(from));
const readName = (from: Reader): string => toHex(from.bytes(FINGERPRINT_BYTES));

function readPage(from: Reader): Page {
  const [pages, page] = [from.varint(), from.varint()];
  return {
    pages: pages % VEILED,
    page,
    listed: readList(from, () => readName(from)),
    veiled: pages >= VEILED,
  };
}

function readRow(from: Reader): Row {
  return { name: readName(from), stayIn: from.varint(), stayOver: from.varint(), free: !!(from.u8() & FREE) };
}

export function readBasis(from: Reader): Basis {
  const basis = { term: readId(from), replaces: readIds(from), afterOld: from.varint() };
  readIds(from); // the rest says nothing of who is in
  from.u8();
  return basis;
}

function readFramed(kind: number, from: Reader): Body | null {
  from.u8(); // its section, slot and length
  from.varint();
  from.varint();
  switch (kind) {
    case 24: {
      const [who, follows, afterOld, refused] = [from.id(), readIds(from), from.varint(), readIds(from)];
      return { kind: "reappointment", who, follows, afterOld, refused: from.u8() ? "all" : refused };
    }
    case 25: {
      const [who, number, follows, final] = [from.id(), readId(from), readIds(from), !!from.u8()];
      from.u8(); // whether it mutes
      const roll = readPage(from);
      const latestNamed = from.empty ? Infinity : from.varint();
      return { kind: "dismissal", who, number, follows, final, roll, latestNamed };
    }
    case 26: {
      from.u8(); // a lock and a waiting room both keep a host out
      const ticket = from.id();
      const [continues, continuesOld] = [readIds(from), !!from.u8()];
      return { kind: "closing", ticket: /^0+$/.test(ticket) ? null : ticket, continues, continuesOld };
    }
    case 27: {
      const [closing, first, last] = [readId(from), readName(from), readName(from)];
      return { kind: "roll", closing, first, last, rows: readList(from, () => readRow(from)) };
    }
    case 28: {
      const closing = readId(from);
      return {
        kind: "amendment",
        closing,
        late: readList(from, () => ({ ...readRow(from), by: from.id() })),
      };
    }
    case 29:
      return { kind: "redating", order: readId(from), date: from.varint() };
    default:
      return null;
  }
}

async function readBody(
  type: number,
  from: Reader,
  author: PeerId,
  secret: Uint8Array,
): Promise<Body | null> {
  switch (type) {
    case 0: {
      const founded = deriveKey(from.bytes(32), `tidemesh 1 meeting of ${author}`);
      // The last eight bytes of the secret may be the mark of a meeting that proves its deadline.
      const [ours, theirs] = [secret, founded].map((key) => toHex(key.subarray(0, -8)));
      return ours === theirs ? { kind: "founding" } : null;
    }
    case 1:
      return { kind: "appointment", who: from.id(), chair: from.u8() !== 0, since: from.varint() };
    case 3: {
      const who = from.id();
      from.bytes(from.varint()); // the name
      return { kind: "certificate", who, until: from.varint() };
    }
    case 4:
      return { kind: "removal", who: from.id() };
    case 5:
      return { kind: "door", open: from.u8() === 0, roll: readPage(from) };
    case 6:
      return { kind: "oldLink", ticket: from.id(), roll: readPage(from) };
    case 13: {
      const ticket = from.id();
      const proven = await isSignedBy(ticket, from.bytes() as Bytes, fromHex(author));
      return proven ? { kind: "ticket", ticket } : null;
    }
    case 18:
      return { kind: "oldDismissal", who: from.id(), roll: readPage(from) };
    default:
      return type >= FIRST_FRAMED_KIND ? readFramed(type, from) : null;
  }
}

/** From a `ground` notice. Null if it is not authentic. Throws if it is cut short. */
export async function readOrder(ground: Bytes, secret: Uint8Array): Promise<Order | null> {
  const whole = new Reader(ground);
  const witness = whole.u8() ? { id: whole.id(), signature: whole.bytes(SIGNATURE_BYTES) as Bytes } : null;
  const entry = whole.bytes() as Bytes;
  const [signed, signature] = [entry.subarray(0, -SIGNATURE_BYTES), entry.subarray(-SIGNATURE_BYTES)];
  const from = new Reader(signed);
  const [author, stamp] = [from.id(), from.varint()];
  const first = from.u8();
  const term = first === TERM_FOLLOWS ? from.varint() : 0;
  const basis = first === BASIS_FOLLOWS ? readBasis(from) : undefined;
  const type = first < BASIS_FOLLOWS ? first : from.u8();
  const key = deriveKey(secret, "tidemesh 1 entry");
  const authentic =
    (await isSignedBy(author, signature, key, signed)) &&
    (!witness ||
      (await isSignedBy(witness.id, witness.signature, deriveKey(key, "tidemesh 1 witness"), signed)));
  const body = authentic && (await readBody(type, from, author, secret));
  if (!body) return null;
  const nothing = new Uint8Array(32);
  const fingerprint = toHex(macOf(nothing, concat([nothing, signed])));
  return {
    ...body,
    author,
    stamp,
    term,
    fingerprint,
    id: fingerprint.slice(0, 2 * ID_BYTES),
    basis,
    meeting: key,
    witness: body.kind === "removal" ? witness?.id : undefined,
  };
}
