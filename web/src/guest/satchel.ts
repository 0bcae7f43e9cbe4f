import { recall, remember } from "../memory";
import type { Ballot } from "./ballots";

// Longer than any call, and shorter than the time until the next.
const KEPT_MS = 12 * 3_600_000;

export interface Belongings {
  /** Those that three members do not yet have, as they were signed, in hex. */
  messages: { stamp: number; signed: string }[];
  ballots: Ballot[];
  /** A chair's, that only a host may have: in hex, each with when it was signed, and the vote that it closes. */
  orders: { entries: string; signedAt: number; closes?: string }[];
  /** The latest lines that were signed under that order, each with the one before it. */
  captions: { order: string; after: [number, number][]; last: number };
}

/**
 * What a guest has signed, and a host may die with. It is in the browser's store, so that it outlasts a reload and
 * goes with the seat to another tab.
 */
export class Satchel {
  constructor(private readonly meeting: string) {}

  get belongings(): Partial<Belongings> {
    return fresh().find(({ meeting }) => meeting === this.meeting)?.belongings ?? {};
  }

  keep(change: Partial<Belongings>): void {
    const own = { meeting: this.meeting, keptAt: Date.now(), belongings: { ...this.belongings, ...change } };
    remember("guestSatchels", [own, ...fresh().filter(({ meeting }) => meeting !== this.meeting)]);
  }
}

const fresh = (): { meeting: string; keptAt: number; belongings: Partial<Belongings> }[] =>
  (recall("guestSatchels") ?? []).filter(({ keptAt }) => Math.abs(Date.now() - keptAt) < KEPT_MS);
