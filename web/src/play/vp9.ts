// VP9's uncompressed header, and its superframes: 6.2 and annex B of its specification.

import { concat, write } from "../node/bytes";

const SYNC_CODE = 0x498342;
const RGB = 7;
const REFERENCES_USED = 3;
// One frame, whose size has four bytes.
const INDEX_MARKER = 0b110_11_000;

/**
 * Without an index a decoder takes whatever follows the first frame for another, and only decoding could find that.
 * With one that names a single frame, it reads no header but the first.
 */
export const asOneFrame = (data: Uint8Array): Uint8Array =>
  concat([data, write.u8(INDEX_MARKER), write.u32(data.length), write.u8(INDEX_MARKER)]);

/** Zero if the frame names no size of its own. Infinite unless it is of profile 0, as every page's is. */
export function vp9Pixels(data: Uint8Array): number {
  let at = 0;
  const bits = (count: number): number => {
    let value = 0;
    for (; count > 0; count--, at++) value = 2 * value + (((data[at >> 3] ?? 0) >> (7 - (at & 7))) & 1);
    return value;
  };
  // A decoder would read on into the index.
  const size = (): number => {
    const pixels = (bits(16) + 1) * (bits(16) + 1);
    return at > 8 * data.length ? Infinity : pixels;
  };
  if (bits(4) !== 0b1000) return Infinity;
  if (bits(1)) return 0; // it shows an earlier picture again
  const [isKey, isShown, isResilient] = [!bits(1), bits(1), bits(1)];
  if (isKey) return bits(24) === SYNC_CODE && bits(4) >> 1 !== RGB ? size() : Infinity;
  const isIntra = !isShown && bits(1);
  if (!isResilient) bits(2);
  if (isIntra && bits(24) !== SYNC_CODE) return Infinity;
  bits(8); // the references that it replaces
  if (isIntra) return size();
  bits(4 * REFERENCES_USED);
  for (let each = 0; each < REFERENCES_USED; each++) if (bits(1)) return 0;
  return size();
}
