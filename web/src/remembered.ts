// The shapes of what memory.ts stores. Later pages read them, so they are a format.

import type { Ballot } from "./guest/ballots";
import type { PeerId } from "./node/model";

export type View = "speaker" | "gallery";

/** A chat message that the user has sent, and no node has confirmed. */
export interface Letter {
  id: string;
  text: string;
  /** The room in which it was typed. */
  audience?: number;
  /** A guest's line repeats one that was on its way at a reload. */
  state: "waiting" | "sending" | "repeated" | "failed";
  /** The ids of the user's earlier messages with that text, and how many more were yet to be listed. */
  twins?: { listed: string[]; unlisted: number };
}

/** A short break does not end one. */
export interface Stay {
  from: number;
  /** `LASTS` while it does. */
  until: number;
  isPerson: boolean;
  /** It ended by being taken off the list, and so some time before `until`. */
  givenUp?: boolean;
}

/** What has to outlast a reload. */
export interface SavedCompany {
  hadAnybody: boolean;
  hadPersons: boolean;
  persons: PeerId[];
  stays: [PeerId, Stay][];
}

export interface Goodbye {
  meeting: string;
  stay: number;
  date: number;
  /** Those of the door, under which the guest was in. */
  closings: string[];
  wasStopped: boolean;
}

export interface Belongings {
  /** Those that three members do not yet have, as they were signed, in hex. */
  messages: { stamp: number; signed: string }[];
  ballots: Ballot[];
  /** A chair's, that only a host may have: in hex, each with when it was signed, and the vote that it closes. */
  orders: { entries: string; signedAt: number; closes?: string }[];
  /** The latest lines that were signed under that order, each with the one before it. */
  captions: { order: string; after: [number, number][]; last: number };
}
