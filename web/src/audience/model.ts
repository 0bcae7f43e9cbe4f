// Working groups, interpreters and private words, as the local API has them: see docs/rooms.md.

type PeerId = string;

export const MAIN_ROOM = 0;
export const MOST_ROOMS = 50;
/** Where a chair stands who speaks to every room. */
export const ALL_ROOMS = 255;
// As in src/meeting/audience_kinds.h.
export const MAX_ROOM_MESSAGE_BYTES = 600;
export const MAX_WORD_BYTES = 500;
export const MAX_LANGUAGE_BYTES = 40;

export const isGroup = (room: number): boolean => room >= 1 && room <= MOST_ROOMS;
/** The room in which somebody with that audience listens and writes. */
export const companyOf = (audience: number): number => (isGroup(audience % 256) ? audience : MAIN_ROOM);

export interface OpenRooms {
  id: string;
  /** By their numbers, so the main room is the first. */
  list: { name: string; heads: number }[];
  free: boolean;
  own: number;
  assigned: number;
  assignment: number;
  /** In the user's working group. */
  people: { id: PeerId; name: string }[];
}

/** The part of the meeting's state that is there only while not everybody hears everybody. */
export interface Audiences {
  audience?: number;
  rooms?: OpenRooms;
  interpreters?: { id: PeerId; language: string }[];
  language?: string;
}

export type Division = "evenly" | "region" | "hand" | "choice";

export type RoomOrder =
  | { do: "open_rooms"; by: Division; count?: number }
  | { do: "assign"; who: PeerId; room: number }
  | { do: "recall" }
  | { do: "interpreter"; who: PeerId; language?: string };

export type Choice = { do: "room"; room: number } | { do: "listen"; language?: string };
export type Whisper = { do: "whisper"; text: string } & ({ who: PeerId } | { chairs: true });

export interface PrivateWord {
  id: string;
  from: PeerId;
  name: string;
  /** Only of the user's own. */
  to: PeerId[];
  toChairs: boolean;
  time: number;
  text: string;
  state: "received" | "sending" | "delivered" | "not_delivered";
  receivedBy: PeerId[];
}

/** What a guest is told in place of that: a signed word or receipt in hex, and its author's name. */
export interface PassingWord {
  name: string;
  entry: string;
}
