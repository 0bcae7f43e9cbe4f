import type { PeerId } from "../node/model";
import type { Tally } from "./decoder";

/** Speech that the host says was sent, and that no frame has followed. Its word is not signed, and only warns. */
export class Unheard {
  private readonly spoken = new Map<PeerId, { first: number; end: number }>();

  /** So many frames of this voice are past their time. */
  note(source: PeerId, count: number): void {
    const known = this.spoken.get(source);
    // A count that falls is of another run.
    this.spoken.set(source, { first: known && count >= known.end ? known.first : count, end: count });
  }

  /** It is not sent for now, so what it says meanwhile is not missed. */
  excuse(isExpected: (source: PeerId) => boolean): void {
    for (const source of this.spoken.keys()) if (!isExpected(source)) this.spoken.delete(source);
  }

  overdue(source: PeerId, tally: Pick<Tally, "next"> | undefined): number {
    const { first = 0, end = 0 } = this.spoken.get(source) ?? {};
    return Math.max(0, end - Math.max(first, tally?.next ?? 0));
  }
}
