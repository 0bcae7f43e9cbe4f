// Whether the meeting's signed orders shut a key out. These are a node's own rules, from src/meeting/ledger.cpp
// and clearance.cpp, but for late badges: one counts here only once a chair's amendment has it.

import type { PeerId } from "../node/model";
import { Chairs, latest, lists, type Of, pageOf } from "./chairs";
import { fingerprintOf, type Order, veil } from "./entries";

export { type Order, readOrder } from "./entries";

const MOST_CLOSINGS_SEEN = 24;

type Closing = Of<"closing">;
type OldPage = Of<"door" | "oldLink">;

const isOnTheDoor = (order: Order): boolean =>
  order.kind === "door" || (order.kind === "closing" && !order.ticket);
const isOnTheLink = (order: Order): boolean =>
  order.kind === "oldLink" || (order.kind === "closing" && !!order.ticket);

/** Orders from several nodes together. Leaving one out gains a node nothing if another has shown it. */
export class Orders {
  private readonly chairs: Chairs;
  private readonly counting: Order[];
  private readonly byId: Map<string, Order>;

  constructor(private readonly all: Order[]) {
    this.chairs = new Chairs(all);
    this.counting = all.filter((order) => this.chairs.counts(order));
    this.byId = new Map(all.map((order) => [order.id, order]));
  }

  shutOut(id: PeerId, today: number): boolean {
    if (this.chairs.isChair(id)) return false;
    const membership = this.membership(id);
    if (membership?.kind === "removal") return true;
    if (membership && today < membership.until) return false;
    return ![isOnTheDoor, isOnTheLink].every((isOnIt) =>
      this.live(isOnIt).every((order) =>
        order.basis
          ? order.kind !== "closing" || this.clears(id, order, new Set())
          : this.clearsOld(id, isOnIt, Infinity),
      ),
    );
  }

  /** Of a removal and a certificate that have crossed, the removal holds. */
  membership(id: PeerId): Of<"certificate" | "removal"> | undefined {
    const live = this.live(
      (order) => (order.kind === "certificate" || order.kind === "removal") && order.who === id,
    ) as Of<"certificate" | "removal">[];
    return live.find(({ kind }) => kind === "removal") ?? latest(live);
  }

  /** Those on one subject that count, and that none has replaced. Of the old ones that is only the latest. */
  private live(isOnIt: (order: Order) => boolean): Order[] {
    const rivals = this.counting.filter(isOnIt);
    const replacing = new Set(rivals);
    const replaced = new Set<string>();
    let afterOld = 0;
    for (const { basis } of replacing) {
      afterOld = Math.max(afterOld, basis?.afterOld ?? 0);
      for (const name of basis?.replaces ?? []) {
        replaced.add(name);
        const earlier = this.byId.get(name);
        if (earlier && isOnIt(earlier)) replacing.add(earlier);
      }
    }
    const old = latest(rivals.filter(({ basis, stamp }) => !basis && stamp >= afterOld));
    return rivals.filter((order) => (order.basis ? !replaced.has(order.id) : order === old));
  }

  private clears(id: PeerId, closing: Closing, seen: Set<Closing>): boolean {
    if (seen.has(closing) || seen.add(closing).size > MOST_CLOSINGS_SEEN || this.hasTicket(id, closing))
      return true;
    const name = veil(closing.meeting, fingerprintOf(id));
    const own = this.counting.filter((order) => "closing" in order && order.closing === closing.id);
    const pages = own.filter(
      (order): order is Of<"roll"> =>
        order.kind === "roll" && order.author === closing.author && order.first <= name && name <= order.last,
    );
    // One that is no longer live may have lost its roll.
    if (pages.length === 0 && seen.size > 1) return true;
    const rows = [
      ...pages.flatMap((page) => page.rows),
      ...own
        .flatMap((order) => (order.kind === "amendment" ? order.late : []))
        .filter((late) => late.name === name && this.membership(late.by)?.kind !== "removal"),
    ].filter((row) => row.name === name);
    const isIn =
      Math.max(0, ...rows.map((row) => row.stayIn)) > Math.max(0, ...rows.map((row) => row.stayOver));
    if (!isIn || rows.some(({ free }) => free)) return isIn;
    return (
      this.continued(closing).every((each) => !this.counting.includes(each) || this.clears(id, each, seen)) &&
      (!closing.continuesOld ||
        this.clearsOld(id, closing.ticket ? isOnTheLink : isOnTheDoor, closing.basis!.afterOld))
    );
  }

  private continued({ continues }: Closing): Closing[] {
    return continues.map((name) => this.byId.get(name)).filter((order) => order?.kind === "closing");
  }

  private clearsOld(id: PeerId, isOnIt: (order: Order) => boolean, end: number): boolean {
    const member = fingerprintOf(id);
    const pages = this.counting.filter(
      (order) => isOnIt(order) && !order.basis && order.stamp < end,
    ) as OldPage[];
    const page = latest(pages.filter(({ roll }) => pageOf(member, roll.pages) === roll.page));
    if (!page || lists(page.roll, page.meeting, member)) return true;
    return page.kind === "door" ? page.open : this.hasTicket(id, page);
  }

  /** Its own, or that of a live link which is dated no earlier. */
  private hasTicket(id: PeerId, link: Closing | Of<"oldLink">): boolean {
    const shown = this.all.flatMap((order) =>
      order.kind === "ticket" && order.author === id ? [order.ticket] : [],
    );
    const isShown = (order: Order): boolean =>
      "ticket" in order && !!order.ticket && shown.includes(order.ticket);
    const live = this.live(isOnTheLink);
    const clearsIt = (own: Order): boolean => !live.includes(link) || this.dateOf(own) >= this.dateOf(link);
    return !!link.ticket && (isShown(link) || live.some((own) => isShown(own) && clearsIt(own)));
  }

  private dateOf({ id, author, stamp }: Order): number {
    const corrections = this.counting.filter(
      (order): order is Of<"redating"> =>
        order.kind === "redating" && order.order === id && order.author === author,
    );
    return latest(corrections)?.date ?? stamp;
  }
}
