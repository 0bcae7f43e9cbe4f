// A few hundred bytes can tell a decoder to set gigabytes aside, so a frame's claims are read before it sees them.

import type { Frame } from "../node/model";

// As in the recorder: a little over 4K.
const MAX_PIXELS = 4096 * 2304;
// Only so many cameras at once may be larger than this.
const USUAL_PIXELS = 1920 * 1088;
const MOST_LARGE = 3;
const [H264_SPS, H264_SUBSET_SPS] = [7, 15];
const PLAIN_PROFILES = [66, 77, 88];
const HIGH_PROFILES = [44, 100, 110, 122, 244];

/** The largest size that the frame names, or zero. Any frame may name one, whatever it is marked as. */
function pixelsOf({ codec, data }: Pick<Frame, "codec" | "data">): number {
  if (codec === "vp8") return vp8Pixels(data);
  let most = 0;
  for (const unit of codec === "h264" ? h264Units(data) : []) {
    const type = unit[0]! & 0x1f;
    if (type === H264_SUBSET_SPS) return Infinity;
    if (type === H264_SPS) most = Math.max(most, h264Pixels(unit));
  }
  return most;
}

/** Keeps the page's decoders within its memory. One member can make up many cameras. */
export class PictureRoom {
  private readonly large = new Set<object>();

  /** Whether that decoder may be given the frame. */
  admits(decoder: object, frame: Pick<Frame, "codec" | "data">): boolean {
    const pixels = pixelsOf(frame);
    if (pixels <= USUAL_PIXELS) return true;
    if (pixels > MAX_PIXELS) return false;
    if (this.large.size < MOST_LARGE) this.large.add(decoder);
    return this.large.has(decoder);
  }

  release(decoder: object): void {
    this.large.delete(decoder);
  }
}

function vp8Pixels(data: Uint8Array): number {
  const side = (at: number) => ((data[at] ?? 0) | ((data[at + 1] ?? 0) << 8)) & 0x3fff;
  return data[0]! & 1 ? 0 : side(6) * side(8);
}

/** Each from its header to the end of the frame. */
export function* h264Units(data: Uint8Array): Generator<Uint8Array> {
  for (let at = data.indexOf(1, 2); at >= 0; at = data.indexOf(1, at + 1))
    if (data[at - 1] === 0 && data[at - 2] === 0) yield data.subarray(at + 1);
}

/** Whatever two decoders could read in two ways is unsound. From then on it gives zeros. */
class Bits {
  sound = true;
  private at = 8;

  constructor(private readonly unit: Uint8Array) {}

  bits(count: number): number {
    let value = 0;
    for (; count > 0; count--, this.at++) {
      const { unit } = this;
      const i = this.at >> 3;
      // No encoder needs an escape this early, and ffmpeg tries a unit both with its escapes and without.
      if (i >= unit.length || (unit[i]! <= 3 && unit[i - 1] === 0 && unit[i - 2] === 0)) this.sound = false;
      value = 2 * value + (this.sound ? (unit[i]! >> (7 - (this.at & 7))) & 1 : 0);
    }
    return value;
  }

  /** An Exp-Golomb code. */
  number(most = 0xfffe): number {
    let zeros = 0;
    while (zeros < 16 && this.bits(1) === 0) zeros++;
    const value = 2 ** zeros - 1 + this.bits(zeros);
    if (value > most) this.sound = false;
    return this.sound ? value : 0;
  }

  signed(most?: number): number {
    const code = this.number(most);
    return code & 1 ? (code + 1) / 2 : -code / 2;
  }
}

/** From a sequence parameter set: H.264, 7.3.2.1.1. Infinite if it is unsound. */
function h264Pixels(unit: Uint8Array): number {
  const from = new Bits(unit);
  const profile = from.bits(8);
  from.bits(16); // constraints and level, which no decoder holds a stream to
  from.number(31); // its id
  if (HIGH_PROFILES.includes(profile)) skipHighProfile(from);
  else if (!PLAIN_PROFILES.includes(profile)) return Infinity;
  from.number(12); // the bits of a frame's number
  skipPictureOrder(from);
  from.number(16); // reference frames
  from.bits(1); // whether numbers may have gaps
  const [columns, rows] = [from.number() + 1, from.number() + 1];
  const fields = from.bits(1) ? 1 : 2;
  return from.sound ? columns * rows * fields * 16 ** 2 : Infinity;
}

function skipHighProfile(from: Bits): void {
  const fullColour = from.number(3) === 3;
  if (fullColour) from.bits(1);
  from.number(6); // the depths of luma and chroma
  from.number(6);
  from.bits(1);
  const lists = from.bits(1) ? (fullColour ? 12 : 8) : 0;
  for (let list = 0; list < lists; list++) {
    let left = from.bits(1) ? (list < 6 ? 16 : 64) : 0;
    for (let scale = 8; left > 0 && scale !== 0; left--) scale = (scale + from.signed(256)) & 0xff;
  }
}

function skipPictureOrder(from: Bits): void {
  const kind = from.number(2);
  if (kind === 0) from.number(12);
  if (kind !== 1) return;
  from.bits(1);
  from.signed();
  from.signed();
  for (let left = from.number(255); left > 0; left--) from.signed();
}
