import type { Vote } from "../node/votes";

// A host lets a batch fill for up to 2 s.
const REPEAT_AFTER_MS = 3000;

export interface Ballot {
  question: string;
  revision: number;
  choice: number;
}

interface Cast extends Ballot {
  sentAt: number;
  settle: (isCounted: boolean) => void;
}

/** A guest's own ballots. A host may die with one, so each goes again to any host that does not show it. */
export class OwnBallots {
  private readonly cast = new Map<string, Cast>();
  private votes: Vote[] = [];

  constructor(
    private readonly send: (ballot: Ballot) => void,
    private readonly store: (ballots: Ballot[]) => void,
  ) {}

  /** Those of an earlier page, or of another tab. */
  restore(ballots: Ballot[]): void {
    for (const ballot of ballots) {
      const own = this.cast.get(ballot.question);
      if (own && own.revision >= ballot.revision) continue;
      own?.settle(false);
      this.cast.set(ballot.question, { ...ballot, sentAt: -Infinity, settle: () => undefined });
    }
  }

  /** True once a host has it on its disk. False if the vote is closed first, or the user chooses again. */
  vote(now: number, question: string, words: string): Promise<boolean> {
    const vote = this.votes.find(({ id }) => id === question);
    if (!vote) return Promise.resolve(false);
    const earlier = this.cast.get(question);
    earlier?.settle(false);
    const revision = Math.max(Date.now(), (earlier?.revision ?? 0) + 1, (vote.own?.revision ?? 0) + 1);
    const ballot = { question, revision, choice: vote.choices.indexOf(words) };
    this.send(ballot);
    return new Promise((settle) => {
      this.cast.set(question, { ...ballot, sentAt: now, settle });
      this.store([...this.cast.values()]);
    });
  }

  follow(votes: Vote[]): void {
    this.votes = votes;
    for (const vote of votes) {
      const { id, own, closed } = vote;
      const cast = this.cast.get(id);
      vote.lacksLatest = !!cast && cast.revision > (own?.revision ?? 0) && cast.choice !== own?.choice;
      if (cast && own && own.revision >= cast.revision) {
        if (own.state !== "saving") cast.settle(own.state === "counted");
      } else if (closed) cast?.settle(false);
    }
  }

  /** Call often while the guest is admitted. */
  repeat(now: number): void {
    for (const { id, own, closed } of this.votes) {
      const cast = this.cast.get(id);
      if (!cast || closed || (own?.revision ?? 0) >= cast.revision || now < cast.sentAt + REPEAT_AFTER_MS)
        continue;
      cast.sentAt = now;
      this.send(cast);
    }
  }
}
