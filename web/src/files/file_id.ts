// How a file is named by what it holds: see "Files" in docs/protocol.md.

import { concat, toHex } from "../node/bytes";

export const MAX_FILE_BYTES = 25 << 20;
export const MAX_FILE_NAME_BYTES = 255;
const PIECE_BYTES = 64 << 10;

export const sizeOf = (id: string): number => Number(id.split("-")[1]);

export async function idOf(bytes: Uint8Array<ArrayBuffer>): Promise<string> {
  const hash = async (part: Uint8Array<ArrayBuffer>): Promise<Uint8Array> =>
    new Uint8Array(await crypto.subtle.digest("SHA-256", part));
  const manifest = [];
  for (let at = 0; at < bytes.length; at += PIECE_BYTES)
    manifest.push(await hash(bytes.subarray(at, at + PIECE_BYTES)));
  return `${toHex(await hash(concat(manifest)))}-${bytes.length}`;
}
