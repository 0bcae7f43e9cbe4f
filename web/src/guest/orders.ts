// Whether the meeting's signed orders shut a key out. These are a node's own rules, from
// src/meeting/admission.cpp and authority.cpp: see "The meeting's log" in docs/protocol.md.

import { concat, fromHex, Reader, toHex } from "../node/bytes";
import type { PeerId } from "../node/model";
import { type Bytes, deriveKey, isSignedBy, macOf } from "./keys";

const SIGNATURE_BYTES = 64;
const FINGERPRINT_BYTES = 16;
// Added to the number of pages: see src/meeting/roll.cpp.
const VEILED = 1024;
// No clock is this far ahead: see src/meeting/stamps.h.
const WILD_STAMP = 2 ** 51;
// In the place of the type: see src/meeting/entry.cpp.
const TERM_FOLLOWS = 255;

/** One page of a list of fingerprints. It speaks for all that fall on it. */
export interface Roll {
  pages: number;
  page: number;
  listed: string[];
  /** The meeting's key, if the names are veiled with it. Those of older logs are not. */
  veil?: Uint8Array;
}

export type Body =
  | { kind: "founding" }
  | { kind: "appointment"; who: PeerId; chair: boolean; since: number }
  | { kind: "dismissal"; who: PeerId; roll: Roll }
  | { kind: "certificate"; who: PeerId; until: number }
  | { kind: "removal"; who: PeerId }
  | { kind: "door"; open: boolean; roll: Roll }
  | { kind: "link"; ticket: PeerId; roll: Roll }
  | { kind: "ticket"; ticket: PeerId };

/** Its signatures have been checked, but not whether its author may say it. */
export type Order = Body & {
  author: PeerId;
  stamp: number;
  /** The stamp of the appointment under which it was given, or zero. */
  term: number;
  fingerprint: string;
  witness?: PeerId;
};

const entryKey = (secret: Uint8Array) => deriveKey(secret, "tidemesh 1 entry");

function lists({ listed, veil }: Roll, fingerprint: string): boolean {
  if (!veil) return listed.includes(fingerprint);
  const name = fromHex(fingerprint);
  const veiled = macOf(veil, name);
  // The nine bits that choose the page stay as they are.
  veiled.set([name[0]!, (veiled[1]! & 0xfe) | (name[1]! & 1)]);
  return listed.includes(toHex(veiled));
}

function readRoll(from: Reader, secret: Uint8Array): Roll {
  const pages = from.varint();
  const roll: Roll = { pages: pages % VEILED, page: from.varint(), listed: [] };
  if (pages >= VEILED) roll.veil = entryKey(secret);
  for (let left = from.varint(); left > 0 && !from.empty; left--)
    roll.listed.push(toHex(from.bytes(FINGERPRINT_BYTES)));
  return roll;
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
      return { kind: "door", open: from.u8() === 0, roll: readRoll(from, secret) };
    case 6:
      return { kind: "link", ticket: from.id(), roll: readRoll(from, secret) };
    case 13: {
      const ticket = from.id();
      const proven = await isSignedBy(ticket, from.bytes() as Bytes, fromHex(author));
      return proven ? { kind: "ticket", ticket } : null;
    }
    case 18:
      return { kind: "dismissal", who: from.id(), roll: readRoll(from, secret) };
    default:
      return null;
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
  const [term, type] = first === TERM_FOLLOWS ? [from.varint(), from.u8()] : [0, first];
  const key = entryKey(secret);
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
    witness: body.kind === "removal" ? witness?.id : undefined,
  };
}

const fingerprintOf = (id: PeerId) => id.slice(0, 2 * FINGERPRINT_BYTES);
const numberOf = (fingerprint: string) => new DataView(fromHex(fingerprint).buffer).getBigUint64(0, true);
// Pages are a power of two, and few, so the lowest two bytes decide.
const pageOf = (fingerprint: string, pages: number) =>
  parseInt(fingerprint.slice(2, 4) + fingerprint.slice(0, 2), 16) % pages;
const isLater = (a: Order, b: Order) =>
  a.stamp === b.stamp ? numberOf(a.fingerprint) > numberOf(b.fingerprint) : a.stamp > b.stamp;

type Of<Kind extends Body["kind"]> = Extract<Order, { kind: Kind }>;

function latest<Some extends Order>(orders: Some[]): Some | undefined {
  return orders.reduce<Some | undefined>((a, b) => (a && isLater(a, b) ? a : b), undefined);
}

/** All that counts of the organiser's word on one key. */
interface Terms {
  appointment?: Of<"appointment">;
  /** The stamp of the latest appointment that has no term. The orders with none rest on it. */
  termlessAt?: number;
  /** Of any page. */
  dismissedAt: number;
  /** The latest of which every page has been shown. */
  dismissal?: Dismissal;
}

interface Dismissal {
  stamp: number;
  /** By their numbers. */
  pages: Map<number, Roll>;
}

/**
 * Orders from several nodes together. Leaving one out gains a node nothing if another has shown it.
 * A node can show thousands, so no order is compared with all the others.
 */
export class Orders {
  private readonly organiser: PeerId | undefined;
  private readonly terms = new Map<PeerId, Terms>();

  constructor(private readonly all: Order[]) {
    this.organiser = this.of("founding")[0]?.author;
    const dismissals = new Map<string, Dismissal>();
    for (const order of this.of("appointment", "dismissal")) {
      if (order.author !== this.organiser) continue;
      const terms = this.terms.get(order.who) ?? { dismissedAt: -1 };
      this.terms.set(order.who, terms);
      if (order.kind === "appointment") {
        if (!terms.appointment || isLater(order, terms.appointment)) terms.appointment = order;
        if (!order.term) terms.termlessAt = Math.max(terms.termlessAt ?? 0, order.stamp);
        continue;
      }
      const { who, stamp, roll } = order;
      const name = `${who} ${stamp} ${roll.pages}`;
      const dismissal = dismissals.get(name) ?? { stamp, pages: new Map() };
      dismissals.set(name, dismissal);
      dismissal.pages.set(roll.page, roll);
      terms.dismissedAt = Math.max(terms.dismissedAt, stamp);
      if (dismissal.pages.size === roll.pages && stamp >= (terms.dismissal?.stamp ?? 0))
        terms.dismissal = dismissal;
    }
  }

  shutOut(id: PeerId, today: number): boolean {
    if (this.isChair(id)) return false;
    const membership = this.membership(id);
    if (membership?.kind === "removal") return true;
    if (membership && today < membership.until) return false;
    if (this.hurdle("door", id)?.open === false) return true;
    const link = this.hurdle("link", id);
    return !!link && !this.of("ticket").some(({ author, ticket }) => author === id && ticket === link.ticket);
  }

  membership(id: PeerId): Of<"certificate" | "removal"> | undefined {
    return this.inForce(this.of("certificate", "removal").filter(({ who }) => who === id));
  }

  private of<Kind extends Body["kind"]>(...kinds: Kind[]): Of<Kind>[] {
    return this.all.filter((order): order is Of<Kind> => kinds.includes(order.kind as Kind));
  }

  private inForce<Some extends Order>(orders: Some[]): Some | undefined {
    return latest(orders.filter((order) => order.author === this.organiser || this.isChairs(order)));
  }

  /** The order that it has to meet, unless it is on its roll. */
  private hurdle<Kind extends "door" | "link">(kind: Kind, id: PeerId): Of<Kind> | undefined {
    const member = fingerprintOf(id);
    const pages = this.of<"door" | "link">(kind).filter(
      ({ roll }) => pageOf(member, roll.pages) === roll.page,
    );
    const page = this.inForce(pages);
    return page && lists(page.roll, member) ? undefined : (page as Of<Kind> | undefined);
  }

  private isChair(id: PeerId): boolean {
    const terms = this.terms.get(id);
    return !!terms?.appointment?.chair && terms.dismissedAt < terms.appointment.stamp;
  }

  /** Whether its author chaired when it gave it, by the organiser's word. */
  private isChairs({ author, stamp, term, fingerprint, witness }: Order): boolean {
    const { appointment, termlessAt = 0, dismissal } = this.terms.get(author) ?? {};
    if (!appointment?.chair || stamp <= appointment.since) return false;
    // Only in older logs does its date decide.
    const givenUnder = term ? Math.min(appointment.stamp, term) : Math.min(termlessAt, stamp);
    if (!dismissal || givenUnder > dismissal.stamp) return true;
    const isNamed = (name: string) => {
      const roll = dismissal.pages.get(pageOf(name, dismissal.pages.size));
      return !!roll && lists(roll, name);
    };
    const isWild = stamp > WILD_STAMP + dismissal.stamp;
    return isNamed(fingerprint) || (witness !== undefined && !isWild && isNamed(fingerprintOf(witness)));
  }
}
