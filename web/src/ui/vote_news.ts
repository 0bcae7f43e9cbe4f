import type { Vote } from "../node/votes";
import { isolated } from "../text";
import { t } from "../words";

const RESULT_OFFERED_MS = 20_000;

/** What somebody should hear of the votes while their panel is closed. */
export class VoteNews {
  private readonly lastOpenAt = new Map<string, number>();

  /** Each is a sentence, and the label of the button that opens the panel. */
  of(now: number, votes: Vote[]): [string, string][] {
    return votes.flatMap(({ id, closed, own, ...vote }): [string, string][] => {
      const question = isolated(vote.question);
      if (!closed) this.lastOpenAt.set(id, now);
      if (!closed) return own ? [] : [[t("A chair asks: {question}", { question }), t("Vote")]];
      const isFresh = now - (this.lastOpenAt.get(id) ?? -Infinity) < RESULT_OFFERED_MS;
      return isFresh ? [[t("The vote is closed: {question}", { question }), t("See the result")]] : [];
    });
  }
}
