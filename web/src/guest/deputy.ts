// The orders of a guest who chairs. Its host drafts each, and this page checks and signs it.

import { recall, remember } from "../memory";
import { concat, fromHex, toHex, utf8, write } from "../node/bytes";
import type { Action } from "../node/model";
import { type Label } from "../words";
import { Refusal, Silence } from "./chair_channel";
import { type AtTheDoor, reviewDrafts } from "./drafts";
import { type Invitation, withTicket } from "./invitation";
import { type Bytes, deriveKey, Identity } from "./keys";
import type { Line } from "./line";
import { ask } from "./messages";

const TICKETS_KEPT = 32;
const UNSIGNED = new Uint8Array(64);

const REASONS = {
  silence: "the computer that brings you the meeting did not answer; look whether it was done, and try again",
  otherOrder: "the computer that brings you the meeting drew up another order than yours, so none was given",
} satisfies Record<string, Label>;

/** In words for the user. */
export const reasonOf = (failure: unknown): string =>
  failure instanceof Refusal
    ? failure.message
    : failure instanceof Silence
      ? REASONS.silence
      : REASONS.otherOrder;

export class Deputy {
  private queue: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly identity: Identity,
    private readonly invitation: Invitation,
    /** All that answer. */
    private readonly lines: () => Line[],
  ) {}

  /** It is over once a member other than the host holds the order. Gives the ticket of a new link. */
  async order(host: Line, action: Action, door: AtTheDoor): Promise<string> {
    // An order names those that it replaces, so it is drafted only once the last is signed.
    const signed = this.queue.then(() => this.sign(host, action, door));
    this.queue = signed.catch(reasonOf);
    const { held, ticket } = await signed;
    await held;
    return ticket;
  }

  /** The invitation that carries the key with that public half, if this page came by it or has made it. */
  async linkWith(ticket: string | undefined): Promise<string | null> {
    const { invitation } = this;
    if (!ticket) return invitation.text;
    for (const seed of [invitation.ticket, ...(recall("guestTickets") ?? []).map(fromHex)])
      if (seed && (await Identity.of(seed)).id === ticket) return withTicket(invitation, seed);
    return null;
  }

  private async sign(
    host: Line,
    action: Action,
    door: AtTheDoor,
  ): Promise<{ held: Promise<Bytes[]>; ticket: string }> {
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
    const held = host.chair.ask("signatures", signatures);
    // The host may be the one who is removed, or a friend of theirs.
    for (const line of action.do === "remove" ? this.lines() : [])
      if (line !== host) line.send(ask.ownOrders(concat([...drafts, ...signatures])));
    return { held, ticket };
  }
}
