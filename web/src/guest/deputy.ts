// The orders of a guest who chairs. Its host drafts each, and this page checks and signs it.

import { recall, remember } from "../memory";
import { concat, fromHex, toHex, utf8, write } from "../node/bytes";
import type { Action } from "../node/model";
import type { Vote } from "../node/votes";
import type { Belongings } from "../remembered";
import { type Label } from "../words";
import { Refusal, Silence } from "./chair_channel";
import { type AtTheDoor, reviewDrafts, TooLong } from "./drafts";
import { type Invitation, withTicket } from "./invitation";
import { type Bytes, deriveKey, Identity } from "./keys";
import type { Line } from "./line";
import { ask } from "./messages";
import type { Satchel } from "./satchel";

const TICKETS_KEPT = 32;
// As in src/guest/messages.h.
const MOST_BYTES_SHOWN = 32 << 10;
// Time enough to find another host. Much later, an order would take everybody by surprise.
const SHOWN_FOR_MS = 15 * 60_000;
const UNSIGNED = new Uint8Array(64);

const REASONS = {
  silence: "the computer that brings you the meeting did not answer; look whether it was done, and try again",
  otherOrder: "the computer that brings you the meeting drew up another order than yours, so none was given",
  tooLong:
    "the computer that brings you the meeting drew up an admission for over a year, so none was given; look at your computer’s date",
} satisfies Record<string, Label>;

/** In words for the user. */
export const reasonOf = (failure: unknown): string =>
  failure instanceof Refusal
    ? failure.message
    : failure instanceof Silence
      ? REASONS.silence
      : failure instanceof TooLong
        ? REASONS.tooLong
        : REASONS.otherOrder;

/** In hex, and as many together as a host takes. */
function bundled(entries: Bytes[]): string[] {
  const bundles: string[] = [];
  for (const entry of entries.map(toHex)) {
    const fits = (bundles.at(-1)?.length ?? Infinity) + entry.length <= 2 * MOST_BYTES_SHOWN;
    bundles.push(fits ? bundles.pop()! + entry : entry);
  }
  return bundles;
}

const isRecent = ({ signedAt }: { signedAt: number }): boolean => Date.now() - signedAt < SHOWN_FOR_MS;

function show(line: Line, orders: Belongings["orders"]): void {
  for (const { entries } of orders) line.send(ask.ownOrders(fromHex(entries)));
}

export class Deputy {
  private queue: Promise<unknown> = Promise.resolve();
  /** Those that the present host has yet to be shown. */
  private closes: Belongings["orders"] = [];

  constructor(
    private readonly identity: Identity,
    private readonly invitation: Invitation,
    /** All that answer. */
    private readonly lines: () => Line[],
    private readonly satchel: Satchel,
  ) {}

  /** It is over once three more members hold the order, or all within reach. Gives the ticket of a new link. */
  async order(host: Line, action: Action, door: AtTheDoor): Promise<string> {
    // An order names those that it replaces, so it is drafted only once the last is signed.
    const signed = this.queue.then(() => this.sign(host, action, door));
    this.queue = signed.catch(reasonOf);
    const { held, ticket, entries } = await signed;
    try {
      const hasFewCopies = (await held).length > 0;
      if (!hasFewCopies) this.forget(entries);
    } catch (failure) {
      if (failure instanceof Refusal && !failure.message.includes("in force at your host"))
        this.forget(entries);
      // A host that is removed cannot answer.
      const isOfHost = action.do === "remove" && action.who === host.key && failure instanceof Silence;
      if (!isOfHost) throw failure;
    }
    return ticket;
  }

  /** To each new host. Otherwise an order that the last one died with would seem not given, and come back with it. */
  showUnconfirmed(host: Line): void {
    this.closes = this.unconfirmed.filter(({ closes }) => closes);
    this.showAllButCloses(host);
  }

  /** A close waits until the host lists its vote as open. Otherwise it would overturn one that was given since. */
  followVotes(host: Line, votes: Vote[]): void {
    const due = this.closes.filter(({ closes }) => votes.some(({ id, closed }) => id === closes && !closed));
    this.closes = this.closes.filter((each) => !due.includes(each));
    show(host, due.filter(isRecent));
  }

  /** The invitation that carries the key with that public half, if this page came by it or has made it. */
  async linkWith(ticket: string | undefined): Promise<string | null> {
    const { invitation } = this;
    if (!ticket) return invitation.text;
    for (const seed of [invitation.ticket, ...(recall("guestTickets") ?? []).map(fromHex)])
      if (seed && (await Identity.of(seed)).id === ticket) return withTicket(invitation, seed);
    return null;
  }

  private get unconfirmed(): Belongings["orders"] {
    return (this.satchel.belongings.orders ?? []).filter(isRecent);
  }

  private showAllButCloses(line: Line): void {
    const orders = this.unconfirmed.filter(({ closes }) => !closes);
    show(line, orders);
  }

  private forget(entries: string[]): void {
    this.satchel.keep({ orders: this.unconfirmed.filter((each) => !entries.includes(each.entries)) });
  }

  private async sign(
    host: Line,
    action: Action,
    door: AtTheDoor,
  ): Promise<{ held: Promise<Bytes[]>; ticket: string; entries: string[] }> {
    const seed = crypto.getRandomValues(new Uint8Array(32));
    const ticket = (await Identity.of(seed)).id;
    const drafts = await host.chair.ask("draft", [write.id(ticket), utf8(JSON.stringify(action))]);
    const wanted = reviewDrafts(drafts, { action, chair: this.identity.id, ticket, door });
    const key = deriveKey(this.invitation.secret, "tidemesh 1 entry");
    const signatures = await Promise.all(
      drafts.map(async (draft, place) => (wanted[place] ? this.identity.sign(key, draft) : UNSIGNED)),
    );
    if (action.do === "new_link")
      remember("guestTickets", [toHex(seed), ...(recall("guestTickets") ?? [])].slice(0, TICKETS_KEPT));
    const entries = bundled(
      drafts.flatMap((draft, place) => (wanted[place] ? [concat([draft, signatures[place]!])] : [])),
    );
    const closes = action.do === "close_vote" ? action.question : undefined;
    const given = entries.map((each) => ({ entries: each, signedAt: Date.now(), closes }));
    this.satchel.keep({ orders: [...this.unconfirmed, ...given] });
    const held = host.chair.ask("signatures", signatures);
    // The host may be the one who is removed, or a friend of theirs.
    for (const line of action.do === "remove" ? this.lines() : [])
      if (line !== host) this.showAllButCloses(line);
    return { held, ticket, entries };
  }
}
