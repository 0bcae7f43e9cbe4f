import type { PeerId } from "../node/model";
import type { Stay } from "../remembered";
import { LONGEST_BREAK_MS } from "../sitting";

// A node gives up those beyond a cut one by one, and a sender last: see src/mesh/vigil.cpp.
const ONE_LOSS_MS = 90_000;
// And the first of them this long after the cut began, at the latest.
const GIVEN_UP_AFTER_MS = 25_000;
// JSON has no infinity.
const LASTS = Number.MAX_SAFE_INTEGER;

/**
 * Tells when the user has been on the smaller side of a long cut. While the others are away, that looks just
 * like their having left, and they hear nothing. So it is judged when the first of them is back.
 */
export class Absences {
  constructor(readonly latest = new Map<PeerId, Stay>()) {}

  /** Whether such a cut has just ended. All the sets hold the user too. */
  follow(now: number, listed: Set<PeerId>, reached: Set<PeerId>, persons: Set<PeerId>): boolean {
    for (const [id, stay] of this.latest) {
      if (!reached.has(id) && stay.until === LASTS) [stay.until, stay.givenUp] = [now, !listed.has(id)];
    }
    const isLongOver = ({ until, givenUp }: Stay) =>
      now - until + (givenUp ? GIVEN_UP_AFTER_MS : 0) > LONGEST_BREAK_MS;
    const back = [...reached].flatMap((id) => this.latest.get(id) ?? []).filter(isLongOver);
    const hasHealed = back.some(({ until }) => this.lostHalfAt(until));
    for (const id of reached) {
      const stay = this.latest.get(id);
      const from = stay && !isLongOver(stay) ? stay.from : now;
      this.latest.set(id, { from, until: LASTS, isPerson: persons.has(id) });
    }
    return hasHealed;
  }

  keepFollowing(only: (id: PeerId) => boolean): void {
    for (const [id, { until }] of this.latest) if (until === LASTS && !only(id)) this.latest.delete(id);
  }

  forget(): void {
    for (const [id, { until }] of this.latest) if (until < LASTS) this.latest.delete(id);
  }

  /** Of all, or of the people: many nodes that only relay may be on this side. */
  private lostHalfAt(time: number): boolean {
    const all = [...this.latest.values()].filter(
      ({ from, until }) => from <= time && until >= time - ONE_LOSS_MS,
    );
    return [all, all.filter(({ isPerson }) => isPerson)].some(
      (some) => 2 * some.filter(({ until }) => until <= time + ONE_LOSS_MS).length >= some.length,
    );
  }
}
