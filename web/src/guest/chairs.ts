// Whose orders count. These are a node's own rules, from src/meeting/chairs.cpp.

import { fromHex } from "../node/bytes";
import type { PeerId } from "../node/model";
import { fingerprintOf, type Order, type Page, veil } from "./entries";

// In old logs no witness counted for a removal that was stamped this far after its dismissal.
const WILD_STAMP = 2 ** 51;

export type Of<Kind extends Order["kind"]> = Extract<Order, { kind: Kind }>;
type Appointment = Of<"appointment" | "reappointment">;

const numberOf = (fingerprint: string): bigint =>
  new DataView(fromHex(fingerprint).buffer).getBigUint64(0, true);
const isLater = (a: Order, b: Order): boolean =>
  a.stamp === b.stamp ? numberOf(a.fingerprint) > numberOf(b.fingerprint) : a.stamp > b.stamp;

export function latest<Some extends Order>(orders: Some[]): Some | undefined {
  return orders.reduce<Some | undefined>((a, b) => (a && isLater(a, b) ? a : b), undefined);
}

/** Pages are a power of two, and few, so the lowest two bytes decide. */
export const pageOf = (fingerprint: string, pages: number): number =>
  parseInt(fingerprint.slice(2, 4) + fingerprint.slice(0, 2), 16) % pages;

export const lists = (page: Page, meeting: Uint8Array, fingerprint: string): boolean =>
  page.listed.includes(page.veiled ? veil(meeting, fingerprint) : fingerprint);

interface Dismissal {
  stamp: number;
  /** An old one has none. */
  number?: string;
  follows: string[];
  final: boolean;
  latestNamed: number;
  /** None, if it keeps nothing. */
  pages: number;
  held: Map<number, Page>;
}

interface Person {
  appointments: Appointment[];
  dismissals: Map<string, Dismissal>;
  /** The dismissals that end each appointment, by its id. */
  endings: Map<string, Dismissal[]>;
}

function endingsOf({ dismissals }: Person, appointment: Appointment): Dismissal[] {
  const again = appointment.kind === "reappointment" ? appointment : undefined;
  const followed = new Set(again?.follows);
  for (const number of followed) dismissals.get(number)?.follows.forEach((each) => followed.add(each));
  return [...dismissals.values()].filter(({ number, stamp }) =>
    number ? !followed.has(number) : stamp >= (again?.afterOld ?? appointment.stamp),
  );
}

/** Undefined while the page for it is missing. */
function names({ pages, held }: Dismissal, order: Order, name: string): boolean | undefined {
  const page = pages === 0 ? null : held.get(pageOf(name, pages));
  return page === undefined ? undefined : !!page && lists(page, order.meeting, name);
}

/** A node can show thousands of entries, so each is compared only with the organiser's few about its author. */
export class Chairs {
  private readonly organiser: PeerId | undefined;
  private readonly people = new Map<PeerId, Person>();

  constructor(all: Order[]) {
    this.organiser = all.find(({ kind }) => kind === "founding")?.author;
    const words = new Map(
      all.filter(({ author }) => author === this.organiser).map((word) => [word.id, word]),
    );
    for (const word of words.values()) this.take(word);
    for (const person of this.people.values())
      for (const each of person.appointments)
        if (each.kind === "reappointment" || each.chair) person.endings.set(each.id, endingsOf(person, each));
  }

  isChair(id: PeerId): boolean {
    return [...(this.people.get(id)?.endings.values() ?? [])].some((endings) => endings.length === 0);
  }

  counts(order: Order): boolean {
    if (order.author === this.organiser) return true;
    const person = this.people.get(order.author);
    if (!person || (!order.basis && !this.countedInOldLog(person, order))) return false;
    const newer = [...person.dismissals.values()].filter(({ number }) => number);
    const endings = order.basis ? person.endings.get(order.basis.term) : newer;
    if (!endings) return false;
    const { fingerprint, witness } = order;
    const mayYetName = (each: Dismissal): boolean =>
      names(each, order, fingerprint) === undefined &&
      (order.kind === "removal" || order.stamp <= each.latestNamed);
    if (endings.every(mayYetName)) return true;
    if (newer.some((each) => names(each, order, fingerprint))) return true;
    if (witness && !endings.some(({ final }) => final))
      if (endings.some((each) => names(each, order, fingerprintOf(witness)))) return true;
    return this.isRevived(person, order);
  }

  private take(word: Order): void {
    if (!("who" in word) || word.kind === "certificate" || word.kind === "removal") return;
    const person: Person = this.people.get(word.who) ?? {
      appointments: [],
      dismissals: new Map(),
      endings: new Map(),
    };
    this.people.set(word.who, person);
    if (word.kind === "appointment" || word.kind === "reappointment") person.appointments.push(word);
    if (word.kind === "reappointment" || (word.kind === "appointment" && word.chair)) return;
    const roll = word.kind === "appointment" ? undefined : word.roll;
    const { number, follows = [], final = false, latestNamed } = word.kind === "dismissal" ? word : {};
    const pages = roll?.pages ?? 0;
    const name = number ?? `${word.stamp} ${pages}`;
    const dismissal = person.dismissals.get(name) ?? {
      stamp: word.stamp,
      number,
      follows,
      final,
      latestNamed: latestNamed ?? Infinity,
      pages,
      held: new Map<number, Page>(),
    };
    person.dismissals.set(name, dismissal);
    if (!roll) return;
    const listed = [...(dismissal.held.get(roll.page)?.listed ?? []), ...roll.listed];
    dismissal.held.set(roll.page, { ...roll, listed });
  }

  /** Its author chairs again, and it lets nobody in. */
  private isRevived(person: Person, order: Order): boolean {
    if (!order.basis || !["removal", "closing", "roll", "redating"].includes(order.kind)) return false;
    const terms = person.appointments.filter(({ id }) => person.endings.get(id)?.length === 0);
    const refuses = (term: Appointment): boolean =>
      term.kind === "reappointment" && (term.refused === "all" || term.refused.includes(order.id));
    return terms.length > 0 && !terms.some(refuses);
  }

  /** The rules of 0.2.0, frozen. */
  private countedInOldLog(person: Person, order: Order): boolean {
    const old = person.appointments.filter((each) => each.kind === "appointment");
    const appointment = latest(old);
    if (!appointment?.chair || order.stamp <= appointment.since) return false;
    const whole = [...person.dismissals.values()]
      .filter(({ number, pages, held }) => !number && pages > 0 && held.size === pages)
      .sort((a, b) => b.stamp - a.stamp)[0];
    const termlessAt = latest(old.filter(({ term }) => !term))?.stamp ?? 0;
    const givenUnder = order.term
      ? Math.min(appointment.stamp, order.term)
      : Math.min(termlessAt, order.stamp);
    if (!whole || givenUnder > whole.stamp || names(whole, order, order.fingerprint)) return true;
    const isWild = order.stamp > WILD_STAMP + whole.stamp;
    return !!order.witness && !isWild && !!names(whole, order, fingerprintOf(order.witness));
  }
}
