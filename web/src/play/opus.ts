export const SHORTEST_OPUS_MS = 2.5;

/** How long a packet lasts, by its first two bytes: RFC 6716, 3.1 and 3.2. Zero if it holds no sound. */
export function opusMs([contents, count = 0]: Uint8Array): number {
  if (contents === undefined) return 0;
  const mode = contents >> 3;
  const frameMs =
    mode < 12 ? [10, 20, 40, 60][mode % 4]! : mode < 16 ? 10 << mode % 2 : SHORTEST_OPUS_MS * (1 << mode % 4);
  return frameMs * [1, 2, 2, count & 0x3f][contents & 3]!;
}
