// Votes as the local API gives them: see docs/votes.md.

export const MAX_QUESTION_BYTES = 300;

export interface Vote {
  id: string;
  question: string;
  choices: string[];
  /** When, in milliseconds since 1970. */
  asked: number;
  closed?: number;
  counts: number[];
  /** Voters whom a removal leaves out. */
  struck?: number;
  /** Voters whose ballots were cast in time, and had yet to reach the chair at the close. */
  sinceClose?: number;
  /** A guest's page has a later choice of its user's than `own`. */
  lacksLatest?: boolean;
  /** Voters whose last choice came too late. */
  late?: number;
  outOfReach?: { nodes: number; names: string[] };
  /** The counts of other closes. */
  disputed?: number[][];
  void?: boolean;
  unchecked?: boolean;
  own?: {
    choice: number;
    revision: number;
    state: "saving" | "counted" | "late" | "removed";
    final?: boolean;
    lateChoice?: number;
    /** At other members, if those are fewer than three. */
    copies?: number;
  };
}

export type VoteAction =
  | { do: "ask"; text: string; choices: string[] }
  | { do: "close_vote"; question: string; now?: true }
  | { do: "vote"; question: string; choice: string };
