// A text that only its readers can open, as in src/audience/sealed.h, on the browser's X25519 and AES-GCM.

import { ed25519 } from "@noble/curves/ed25519";
import { concat, fromHex, type Reader, toHex, utf8, write } from "../node/bytes";
import type { PeerId } from "../node/model";
import { type Bytes, deriveKey, type Identity, macOf } from "./keys";

const [HINT_BYTES, SECRET_BYTES, TAG_BYTES] = [2, 16, 16];
const ROW_BYTES = HINT_BYTES + SECRET_BYTES;
// Beside its rows and its text.
const OVERHEAD_BYTES = 32 + 1 + 2 + TAG_BYTES;

export interface Sealed {
  shown: Bytes;
  rows: Uint8Array[];
  cipherText: Bytes;
}

export const writeSealed = ({ shown, rows, cipherText }: Sealed): Bytes =>
  concat([shown, write.varint(rows.length), ...rows, write.varint(cipherText.length), cipherText]);

export function readSealed(from: Reader): Sealed {
  const shown = from.bytes(32) as Bytes;
  const rows: Uint8Array[] = [];
  for (let left = from.varint(); left > 0 && !from.empty; left--) rows.push(from.bytes(ROW_BYTES));
  return { shown, rows, cipherText: from.bytes(from.varint()) as Bytes };
}

/** The X25519 key that corresponds to that id. Empty if it is no key. */
function exchangeKeyOf(id: PeerId): Bytes {
  try {
    return ed25519.utils.toMontgomery(fromHex(id)) as Bytes;
  } catch {
    return new Uint8Array();
  }
}

/** Null if the other key is none, or would make the result guessable. */
async function padOf(own: CryptoKey, other: Bytes, shown: Bytes, reader: PeerId): Promise<Bytes | null> {
  try {
    const theirs = await crypto.subtle.importKey("raw", other, "X25519", false, []);
    const shared = await crypto.subtle.deriveBits({ name: "X25519", public: theirs }, own, 256);
    return macOf(new Uint8Array(shared), concat([shown, fromHex(reader)]));
  } catch {
    return null;
  }
}

const padded = (secret: Uint8Array, pad: Bytes): Uint8Array => secret.map((byte, at) => byte ^ pad[at]!);

async function crypt(
  way: "encrypt" | "decrypt",
  secret: Uint8Array,
  author: PeerId,
  text: Bytes,
): Promise<Bytes> {
  const raw = deriveKey(concat([secret, new Uint8Array(32 - SECRET_BYTES)]), "tidemesh 1 sealed");
  const key = await crypto.subtle.importKey("raw", raw, "AES-GCM", false, [way]);
  const terms = { name: "AES-GCM", iv: new Uint8Array(12), additionalData: fromHex(author) };
  return new Uint8Array(await crypto.subtle[way](terms, key, text));
}

export async function seal(author: PeerId, readers: PeerId[], text: string): Promise<Sealed> {
  const pair = (await crypto.subtle.generateKey("X25519", false, ["deriveBits"])) as CryptoKeyPair;
  const shown = new Uint8Array(await crypto.subtle.exportKey("raw", pair.publicKey));
  const secret = crypto.getRandomValues(new Uint8Array(SECRET_BYTES));
  const rows: Uint8Array[] = [];
  // One at a time, so that speech is played meanwhile.
  for (const reader of readers) {
    const pad = await padOf(pair.privateKey, exchangeKeyOf(reader), shown, reader);
    if (pad) rows.push(concat([fromHex(reader).subarray(0, HINT_BYTES), padded(secret, pad)]));
  }
  return { shown, rows, cipherText: await crypt("encrypt", secret, author, utf8(text)) };
}

/** Null unless that author has sealed it for this reader. */
export async function open(
  { shown, rows, cipherText }: Sealed,
  author: PeerId,
  reader: Identity,
): Promise<string | null> {
  const hinted = rows.filter((row) => reader.id.startsWith(toHex(row.subarray(0, HINT_BYTES))));
  const pad = hinted.length > 0 ? await padOf(await reader.exchangeKey(), shown, shown, reader.id) : null;
  for (const row of pad ? hinted : []) {
    const text = await crypt("decrypt", padded(row.subarray(HINT_BYTES), pad!), author, cipherText).catch(
      () => null,
    );
    if (text) return new TextDecoder().decode(text);
  }
  return null;
}

/** The same text, in as many parts as it takes for each to have at most so many bytes. */
export function split(sealed: Sealed, mostBytes: number): Sealed[] {
  const mostRows = Math.floor(
    (mostBytes - OVERHEAD_BYTES - sealed.cipherText.length + TAG_BYTES) / ROW_BYTES,
  );
  return Array.from({ length: Math.ceil(sealed.rows.length / mostRows) }, (_, part) => ({
    ...sealed,
    rows: sealed.rows.slice(part * mostRows, (part + 1) * mostRows),
  }));
}
