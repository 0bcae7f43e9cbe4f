import { concat, Reader, toHex, write } from "../node/bytes";
import { deriveKey, fromBase64, macOf } from "./keys";

const PREFIX = "tidemesh1_";
const [TICKET, NAME, PROOF, WEB_DOOR] = [1, 2, 3, 5];
// src/wire/pasted_invitation.cpp has the reasons for these.
const MOST_LETTERS = 4096;
const MOST_TRIED = 64;
const MOST_ESCAPES = 4;

/** An IP address or a DNS name, and a port. A web door's is marked. */
export type Address = [host: string, port: number, web?: "web"];

export interface Invitation {
  text: string;
  secret: Uint8Array;
  deadlineMs: number;
  doors: Address[];
  /** Members that serve the guests' page and take WebSockets. */
  webDoors?: Address[];
  ticket: Uint8Array | null;
}

export function readAddress(from: Reader, length = from.u8()): Address {
  const ip = from.bytes(length);
  return [length === 4 ? ip.join(".") : toHex(ip).match(/..../g)!.join(":"), from.u16()];
}

/**
 * The invitation in what somebody has pasted: a command, a link or a whole mail, which may be wrapped, quoted or
 * escaped. Null if it is cut short or mistyped, or if there are two different ones.
 * src/wire/pasted_invitation.cpp does the same, and both pass tests/wire/pasted_invitations.json.
 */
export function parseInvitation(within: string): Invitation | null {
  const unescaped = (text: string, escape: RegExp) =>
    text.replace(escape, (_, digits: string) => String.fromCharCode(parseInt(digits, 16)));
  // Proofpoint has an escape of its own.
  let plain = within.includes("tidemesh1-5F") ? unescaped(within, /-([\da-f]{2})/gi) : within;
  for (let i = 0; i < MOST_ESCAPES; i++) plain = unescaped(plain, /%([\da-f]{2})/gi);
  // It can end with any of these pieces, and its checksum shows with which.
  const pieces = plain.match(/[\w-][a-z\d]*/gi) ?? [];
  const letters = pieces.join("");
  let length = 0;
  const ends = pieces.map((piece) => (length += piece.length));
  const starts = [...letters.matchAll(new RegExp(PREFIX, "gi"))].slice(0, MOST_TRIED);
  const [first, ...others] = starts.flatMap(({ index }) => {
    const body = index + PREFIX.length;
    for (const end of ends.filter((at) => at > body && at <= body + MOST_LETTERS)) {
      const found = readInvitation(PREFIX + letters.slice(body, end));
      if (found) return [found];
    }
    return [];
  });
  const keysOf = ({ secret, ticket }: Invitation) => [secret, ticket].join("/");
  return first && others.every((other) => keysOf(other) === keysOf(first)) ? first : null;
}

/** A host goes into a session description, where it must not be able to say anything else. */
export const isAddress = ([host, port]: Address): boolean =>
  /^[\w.:-]+$/.test(host) && Number.isInteger(port);

const checksumOf = (body: Uint8Array): Uint8Array =>
  macOf(deriveKey(new Uint8Array(32), "invitation"), body).subarray(0, 4);

/** The same doors, with another link's key. A node writes that last. */
export function withTicket({ text, ticket: old }: Invitation, ticket: Uint8Array): string {
  const rest = fromBase64(text.slice(PREFIX.length)).subarray(0, -4 - (old ? 1 + old.length : 0));
  const body = concat([rest, write.u8(TICKET), ticket]);
  const letters = btoa(String.fromCharCode(...body, ...checksumOf(body)));
  return PREFIX + letters.replace(/\+/g, "-").replace(/\//g, "_").replace(/=/g, "");
}

function readInvitation(text: string): Invitation | null {
  try {
    const bytes = fromBase64(text.slice(PREFIX.length));
    const body = bytes.subarray(0, -4);
    const from = new Reader(body);
    const invitation: Invitation = {
      text,
      secret: from.bytes(32),
      deadlineMs: from.varint() / 1000,
      doors: [],
      ticket: null,
    };
    while (!from.empty) {
      const tag = from.u8();
      // A guest always allows for all of its own way back, and its host for the rest.
      if (tag === PROOF) continue;
      if (tag === TICKET) invitation.ticket = from.bytes(32);
      else if (tag === WEB_DOOR) (invitation.webDoors ??= []).push([from.text(from.u8()), from.u16(), "web"]);
      else invitation.doors.push(tag === NAME ? [from.text(from.u8()), from.u16()] : readAddress(from, tag));
    }
    if (![...invitation.doors, ...(invitation.webDoors ?? [])].every(isAddress)) return null;
    // Last, as it takes the longest.
    return toHex(checksumOf(body)) === toHex(bytes.subarray(-4)) ? invitation : null;
  } catch {
    return null;
  }
}
