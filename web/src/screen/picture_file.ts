// The files in which a screen's patches travel: WebP, or from a browser that cannot write that, PNG and JPEG.

import { concat, Reader, write } from "../node/bytes";

const START_OF_SCAN = 0xda;
const BASELINE_FRAME = 0xc0;

const textAt = (file: Uint8Array, from: number, to: number) =>
  String.fromCharCode(...file.subarray(from, to));
const viewOf = (file: Uint8Array) => new DataView(file.buffer, file.byteOffset, file.byteLength);

export function typeOf(file: Uint8Array): "image/webp" | "image/png" | "image/jpeg" | undefined {
  if (textAt(file, 0, 4) + textAt(file, 8, 12) === "RIFFWEBP") return "image/webp";
  if (textAt(file, 0, 4) + textAt(file, 12, 16) === "\x89PNGIHDR") return "image/png";
  return textAt(file, 0, 2) === "\xff\xd8" ? "image/jpeg" : undefined;
}

/** The last is the scan, with all that follows it. Throws if there is none. */
function jpegSegments(file: Uint8Array): Uint8Array[] {
  const segments = [];
  let at = 2;
  while (file[at + 1] !== START_OF_SCAN) {
    if (file[at] !== 0xff) throw new Error("this is no JPEG");
    segments.push(file.subarray(at, (at += 2 + viewOf(file).getUint16(at + 2))));
  }
  return [...segments, file.subarray(at)];
}

/** What a baseline picture needs: its tables, its frame and its scan. */
const isNeeded = (segment: Uint8Array) =>
  [0xdb, 0xc4, 0xdd, BASELINE_FRAME, START_OF_SCAN].includes(segment[1]!);

/** What a file says of its size, since a few bytes could ask for a gigabyte. It may throw if it is cut short. */
export function pixelsIn(file: Uint8Array): number {
  const type = typeOf(file);
  if (type === "image/png") return viewOf(file).getUint32(16) * viewOf(file).getUint32(20);
  if (type === "image/jpeg") {
    const segments = jpegSegments(file);
    const frame = segments.every(isNeeded) && segments.find((segment) => segment[1] === BASELINE_FRAME);
    return frame ? viewOf(frame).getUint16(5) * viewOf(frame).getUint16(7) : Infinity;
  }
  const kind = type && textAt(file, 12, 16);
  const sides = new Reader(file.subarray(kind === "VP8L" ? 21 : 26)).u32();
  if (kind === "VP8L") return ((sides & 0x3fff) + 1) * (((sides >> 14) & 0x3fff) + 1);
  return kind === "VP8 " ? (sides & 0x3fff) * ((sides >> 16) & 0x3fff) : Infinity;
}

/** Keeps the picture alone. Browsers add a colour profile of 480 bytes, more than many a block. */
export function withoutProfile(file: Uint8Array): Uint8Array {
  if (typeOf(file) === "image/png") return file;
  if (typeOf(file) === "image/jpeg")
    return concat([file.subarray(0, 2), ...jpegSegments(file).filter(isNeeded)]);
  for (const from = new Reader(file.subarray(12)); !from.empty; ) {
    const [name, length] = [from.bytes(4), from.u32()];
    const body = from.bytes(length + (length % 2));
    if (!/^VP8[ L]$/.test(textAt(name, 0, 4))) continue;
    const head = [file.subarray(0, 4), write.u32(12 + body.length), file.subarray(8, 12)];
    return concat([...head, name, write.u32(length), body]);
  }
  throw new Error("this browser has written no picture");
}
