// Whether the orders that a host has drafted are those that this page's user asked for. The kinds and their
// fields are in "The meeting's log" in docs/protocol.md.

import { MOST_ROOMS } from "../audience/model";
import { Reader, toHex } from "../node/bytes";
import type { Action, MeetingState, PeerId } from "../node/model";
import { readBasis } from "./entries";

const BASIS_FOLLOWS = 254;
const [TITLE, CERTIFICATE, REMOVAL, DOOR, MUTE, LOWER_HAND] = [2, 3, 4, 5, 7, 8];
const [SPOTLIGHT, CAMERA, PLACES, CLOSING, ROLL] = [9, 10, 11, 26, 27];
const [QUESTION, VOTE_CLOSED] = [34, 35];
const [CAPTIONER, ROOMS, ASSIGNMENTS, INTERPRETER, DEADLINE] = [60, 70, 71, 72, 78];
const DOORS = ["open", "waiting_room", "locked"];
const CAMERA_PLACES = ["line", "presenter", "barred"];
const EVERYBODY = "0".repeat(64);
// An admission lasts 30 days. Like a node, the page allows for its own clock being up to a year slow.
const LONGEST_ADMISSION_MS = (30 + 366) * 24 * 3600_000;

export class TooLong extends Error {}

/** Those who wait, as the page showed them. Of a crowd it lists only some, and counts the rest. */
export type AtTheDoor = Pick<MeetingState, "waiting" | "counts">;

export interface Wish {
  action: Action;
  chair: PeerId;
  /** The public half of the key that a new link would carry. */
  ticket: PeerId;
  door: AtTheDoor;
}

/** Says which of them to sign. Throws if one is not what was asked for. */
export function reviewDrafts(drafts: Uint8Array[], wish: Wish): boolean[] {
  const { waiting, counts } = wish.door;
  let unlisted = (counts?.waiting ?? 0) - waiting.length;
  return drafts.map((draft, place) => {
    const from = new Reader(draft);
    const [author] = [from.id(), from.varint()];
    if (author !== wish.chair || from.u8() !== BASIS_FOLLOWS)
      throw new Error("that is no order of this chair's");
    readBasis(from);
    const kind = from.u8();
    const { action } = wish;
    // More may have come to the door since its user looked.
    if (action.do === "admit" && !("who" in action) && kind === CERTIFICATE) {
      const { who, given } = readCertificate(from);
      if (!waiting.some(({ id }) => id === who)) return unlisted-- > 0;
      return waiting.some(
        ({ id, name, doubt }) => id === who && name === given && ("all" in action || !!doubt),
      );
    }
    if (place === 0 ? leads(kind, from, wish) : follows(kind, from, action)) return true;
    throw new Error("that is another order");
  });
}

function readCertificate(from: Reader): { who: PeerId; given: string } {
  const [who, given, until] = [from.id(), from.text(from.varint()), from.varint()];
  if (!(until <= Date.now() + LONGEST_ADMISSION_MS)) throw new TooLong("that admission is too long");
  return { who, given };
}

function leads(kind: number, from: Reader, { action, ticket }: Wish): boolean {
  const isAbout = (wanted: number): boolean =>
    kind === wanted && from.id() === (("who" in action && action.who) || EVERYBODY);
  const says = (text: string): boolean => from.text(from.varint()) === text;
  const isFramed = (wanted: number): boolean => {
    const [section] = [from.u8(), from.varint(), from.varint()]; // and its slot and length
    return kind === wanted && section === 0;
  };
  const closes = (door: string, key: PeerId): boolean =>
    isFramed(CLOSING) && DOORS[from.u8()] === door && from.id() === key;
  switch (action.do) {
    case "title":
      return kind === TITLE && says(action.text);
    case "mute":
    case "unmute":
      return isAbout(MUTE) && from.u8() === Number(action.do === "mute");
    case "lower_hand":
      return isAbout(LOWER_HAND);
    case "spotlight":
      return isAbout(SPOTLIGHT);
    case "captioner": {
      const [, , , who] = [from.u8(), from.varint(), from.varint(), from.id()];
      return kind === CAPTIONER && who === (action.who ?? EVERYBODY);
    }
    case "open_rooms":
    case "recall": {
      if (!isFramed(ROOMS)) return false;
      const count = from.varint();
      if (action.do === "recall") return count === 0;
      for (let left = Math.min(count, MOST_ROOMS); left > 0; left--) from.bytes(from.varint());
      return count > 0 && count === (action.count ?? count) && from.u8() === Number(action.by === "choice");
    }
    case "assign": {
      if (!isFramed(ASSIGNMENTS)) return false;
      const [, , rows] = [from.bytes(8), from.varint(), from.varint()];
      return rows === 1 && action.who.startsWith(toHex(from.bytes(8))) && from.u8() === action.room;
    }
    case "interpreter":
      // The host spells a language as another interpreter's order does.
      return isFramed(INTERPRETER) && from.id() === action.who && from.varint() > 0 === !!action.language;
    case "camera":
      return isAbout(CAMERA) && CAMERA_PLACES[from.u8()] === action.place;
    case "deadline":
      return isFramed(DEADLINE) && from.varint() === action.ms;
    case "places":
      return kind === PLACES && from.varint() === action.count;
    case "admit": {
      if (kind !== CERTIFICATE || !("who" in action)) return false;
      const { who, given } = readCertificate(from);
      return who === action.who && (!("name" in action && action.name) || given === action.name);
    }
    case "remove":
      return isAbout(REMOVAL);
    case "door":
      return action.door === "open" ? kind === DOOR && from.u8() === 0 : closes(action.door, EVERYBODY);
    case "new_link":
      return closes("waiting_room", ticket);
    case "ask":
      return (
        isFramed(QUESTION) &&
        says(action.text) &&
        from.varint() === action.choices.length &&
        action.choices.every(says)
      );
    case "close_vote":
      return isFramed(VOTE_CLOSED) && toHex(from.bytes(8).slice().reverse()) === action.question;
    default:
      return false;
  }
}

function follows(kind: number, from: Reader, action: Action): boolean {
  if (action.do === "new_link" || (action.do === "door" && action.door !== "open")) return kind === ROLL;
  if (action.do === "open_rooms") return kind === ASSIGNMENTS && ["evenly", "region"].includes(action.by);
  // One for each who is muted by name.
  const [, on] = [from.id(), from.u8()];
  return action.do === "unmute" && "all" in action && kind === MUTE && on === 0;
}
