import { Reader, toHex } from "../node/bytes";
import { deriveKey, fromBase64, macOf } from "./keys";

const PREFIX = "tidemesh1_";
const [TICKET, NAME, PROOF] = [1, 2, 3];

/** An IP address or a DNS name, and a port. */
export type Address = [host: string, port: number];

export interface Invitation {
  text: string;
  secret: Uint8Array;
  deadlineMs: number;
  doors: Address[];
  ticket: Uint8Array | null;
}

export function readAddress(from: Reader, length = from.u8()): Address {
  const ip = from.bytes(length);
  return [length === 4 ? ip.join(".") : toHex(ip).match(/..../g)!.join(":"), from.u16()];
}

/** Finds one anywhere in the text, which may be a link or a command. Null if it is cut short or mistyped. */
export function parseInvitation(within: string): Invitation | null {
  const text = within.match(/tidemesh1_[\w-]+/)?.[0] ?? "";
  try {
    const bytes = fromBase64(text.slice(PREFIX.length));
    const body = bytes.subarray(0, -4);
    const checksum = macOf(deriveKey(new Uint8Array(32), "invitation"), body).subarray(0, 4);
    if (toHex(checksum) !== toHex(bytes.subarray(-4))) return null;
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
      else invitation.doors.push(tag === NAME ? [from.text(from.u8()), from.u16()] : readAddress(from, tag));
    }
    // A name goes into a session description, where it must not be able to say anything else.
    return invitation.doors.every(([host]) => /^[\w.:-]+$/.test(host)) ? invitation : null;
  } catch {
    return null;
  }
}
