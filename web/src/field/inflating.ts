import type { Bytes } from "../guest/keys";

const isMark = (piece: Bytes): boolean => piece.length === 4 && piece.every((byte) => byte === 0xff);

/** Reads the API channel. A bridge sends a mark there, and deflates all that follows it. */
export function inflating(take: (bytes: Uint8Array) => void, fail: () => void): (piece: Bytes) => void {
  let writer: WritableStreamDefaultWriter<BufferSource> | undefined;
  return (piece) => {
    if (writer) return void writer.write(piece).catch(fail);
    if (!isMark(piece)) return take(piece);
    const { readable, writable } = new DecompressionStream("deflate-raw");
    writer = writable.getWriter();
    readable.pipeTo(new WritableStream({ write: take })).catch(fail);
  };
}
