import type { Belongings } from "../remembered";

// A guest has no disk, so its page looks after its chat messages until the meeting has them safe.

/** A host takes a burst of 40 entries of all kinds, and then four a second. New messages need some. */
const REPEATED_AT_ONCE = 20;
// Among fewer than three members none is ever safe.
const MOST_STORED = 64;

interface Message {
  /** Hands it to the present host, which answers each with a receipt, in order. */
  send(): void;
  /** Until a host has answered for it. */
  answer?: (taken: boolean) => void;
  /** A host was lost before it answered for it. */
  mayBeTaken?: boolean;
  /** If it is to outlast this page. */
  signed?: string;
}

/** The messages that three members do not yet have on their disks. Each is repeated at every new host. */
export class Unsent {
  private readonly byStamp = new Map<number, Message>();
  private awaitingReceipts: number[] = [];
  private toRepeat: number[] = [];

  constructor(private readonly store?: (messages: Belongings["messages"]) => void) {}

  /** That message is to outlast this page. */
  keep(stamp: number, signed: string): void {
    const message = this.byStamp.get(stamp);
    if (!message) return;
    message.signed = signed;
    this.save();
  }

  /** One that an earlier page kept. It goes to the next host. */
  restore(stamp: number, signed: string, send: () => void): void {
    if (!this.byStamp.has(stamp)) this.byStamp.set(stamp, { send, signed, mayBeTaken: true });
  }

  /** Says whether a host has taken it, however many moves that takes. */
  say(stamp: number, send: () => void): Promise<boolean> {
    return new Promise((answer) => {
      this.byStamp.set(stamp, { send, answer });
      this.send(stamp);
    });
  }

  /** Returns whether the user should hear of that refusal. That of a repeat is only tried again. */
  takeReceipt(refusal: string): boolean {
    const stamp = this.awaitingReceipts.shift();
    const message = stamp === undefined ? undefined : this.byStamp.get(stamp);
    if (stamp === undefined || !message) return false;
    // If the user were told that it had failed, they would send it again, and it might appear twice.
    const answer = refusal && message.mayBeTaken ? undefined : message.answer;
    if (answer) delete message.answer;
    answer?.(!refusal);
    if (!refusal) return false;
    if (answer) this.forget(stamp);
    else if (!this.toRepeat.includes(stamp)) this.toRepeat.push(stamp);
    return answer !== undefined;
  }

  /** That message is safe. */
  forget(stamp: number): void {
    this.byStamp.get(stamp)?.answer?.(true);
    if (this.byStamp.delete(stamp)) this.save();
  }

  loseHost(): void {
    for (const [stamp, message] of this.byStamp) message.mayBeTaken ||= this.awaitingReceipts.includes(stamp);
    this.awaitingReceipts = [];
    this.toRepeat = [];
  }

  /** At a new host. The newest go first, as they are the likeliest to be nowhere else. */
  repeatAll(): void {
    this.toRepeat = [...this.byStamp.keys()]
      .filter((stamp) => !this.awaitingReceipts.includes(stamp))
      .reverse();
    for (let left = REPEATED_AT_ONCE; left > 0; left--) this.repeatNext();
  }

  /** Call about twice a second while there is a host. */
  repeatNext(): void {
    this.toRepeat = this.toRepeat.filter((stamp) => this.byStamp.has(stamp));
    const stamp = this.awaitingReceipts.length < REPEATED_AT_ONCE ? this.toRepeat.shift() : undefined;
    if (stamp !== undefined) this.send(stamp);
  }

  /** Another tab has taken over, with all that was kept. */
  giveUp(): void {
    for (const { answer } of this.byStamp.values()) answer?.(false);
    this.byStamp.clear();
  }

  private save(): void {
    const kept = [...this.byStamp].flatMap(([stamp, { signed }]) => (signed ? [{ stamp, signed }] : []));
    this.store?.(kept.slice(-MOST_STORED));
  }

  private send(stamp: number): void {
    this.awaitingReceipts.push(stamp);
    this.byStamp.get(stamp)!.send();
  }
}
