import { recall, remember } from "../memory";
import type { Belongings } from "../remembered";

// Longer than any call, and shorter than the time until the next.
const KEPT_MS = 12 * 3_600_000;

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
