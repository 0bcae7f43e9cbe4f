// A few hundred bytes can tell a decoder to set gigabytes aside, so a frame's claims are read before it sees them.

import type { Frame } from "../node/model";
import { vp9Pixels } from "./vp9";

// As in the recorder: a little over 4K.
const MAX_PIXELS = 4096 * 2304;
// Only so many cameras at once may be larger than this.
const USUAL_PIXELS = 1920 * 1088;
const MOST_LARGE = 3;
// Each decoder has memory for ten usual pictures, and beyond that all share a stock.
const OWN_BYTES = 32 << 20;
const STOCK_BYTES = 512 << 20;
// Beside those that it refers to: the one that it is making, and those that are in use.
const SPARE_PICTURES = 4;
const [VP8_REFERENCES, VP9_REFERENCES] = [3, 8];
const [H264_SPS, H264_SUBSET_SPS] = [7, 15];
const PLAIN_PROFILES = [66, 77, 88];
const HIGH_PROFILES = [44, 100, 110, 122, 244];

/** What a frame asks of its decoder: the size of one picture, and the memory for all that it keeps. */
interface Claim {
  pixels: number;
  bytes: number;
}

const UNSOUND: Claim = { pixels: Infinity, bytes: Infinity };

function claimFor(pixels: number, references: number, bytesPerPixel = 1.5): Claim {
  return { pixels, bytes: pixels * bytesPerPixel * (references + SPARE_PICTURES) };
}

/** The most that the frame names, or zero. Any frame may name a size, whatever it is marked as. */
function claimOf({ codec, data }: Pick<Frame, "codec" | "data">): Claim {
  if (codec === "vp8") return claimFor(vp8Pixels(data), VP8_REFERENCES);
  if (codec === "vp9") return claimFor(vp9Pixels(data), VP9_REFERENCES);
  let most = claimFor(0, 0);
  for (const unit of codec === "h264" ? h264Units(data) : []) {
    const type = unit[0]! & 0x1f;
    if (type === H264_SUBSET_SPS) return UNSOUND;
    if (type !== H264_SPS) continue;
    const { pixels, bytes } = h264Claim(unit);
    most = { pixels: Math.max(most.pixels, pixels), bytes: Math.max(most.bytes, bytes) };
  }
  return most;
}

export const pixelsNamedBy = (frame: Pick<Frame, "codec" | "data">): number => claimOf(frame).pixels;

/** Keeps the page's decoders within its memory. One member can make up many cameras. */
export class PictureRoom {
  private readonly large = new Set<object>();
  /** A share never shrinks, since a decoder keeps its buffers and its old parameter sets. */
  private readonly fromStock = new Map<object, number>();

  /** Whether that decoder may be given the frame. */
  admits(decoder: object, frame: Pick<Frame, "codec" | "data">): boolean {
    const { pixels, bytes } = claimOf(frame);
    const isLarge = pixels > USUAL_PIXELS;
    if (pixels > MAX_PIXELS) return false;
    if (isLarge && !this.large.has(decoder) && this.large.size >= MOST_LARGE) return false;
    if (!this.draw(decoder, bytes - OWN_BYTES)) return false;
    if (isLarge) this.large.add(decoder);
    return true;
  }

  release(decoder: object): void {
    this.large.delete(decoder);
    this.fromStock.delete(decoder);
  }

  private draw(decoder: object, share: number): boolean {
    const more = share - (this.fromStock.get(decoder) ?? 0);
    if (more <= 0) return true;
    if ([...this.fromStock.values()].reduce((sum, each) => sum + each, more) > STOCK_BYTES) return false;
    this.fromStock.set(decoder, share);
    return true;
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

/** From a sequence parameter set: H.264, 7.3.2.1.1. */
function h264Claim(unit: Uint8Array): Claim {
  const from = new Bits(unit);
  const profile = from.bits(8);
  from.bits(16); // constraints and level, which no decoder holds a stream to
  from.number(31); // its id
  const isHigh = HIGH_PROFILES.includes(profile);
  if (!isHigh && !PLAIN_PROFILES.includes(profile)) return UNSOUND;
  const bytesPerPixel = isHigh ? readHighProfile(from) : undefined;
  from.number(12); // the bits of a frame's number
  skipPictureOrder(from);
  const references = from.number(16);
  from.bits(1); // whether numbers may have gaps
  const [columns, rows] = [from.number() + 1, from.number() + 1];
  const fields = from.bits(1) ? 1 : 2;
  return from.sound ? claimFor(columns * rows * fields * 16 ** 2, references, bytesPerPixel) : UNSOUND;
}

/** Returns the bytes of a pixel. */
function readHighProfile(from: Bits): number {
  const colour = from.number(3);
  const fullColour = colour === 3;
  if (fullColour) from.bits(1);
  const isDeep = from.number(6) + from.number(6) > 0; // the bits beyond eight, of luma and chroma
  from.bits(1);
  const lists = from.bits(1) ? (fullColour ? 12 : 8) : 0;
  for (let list = 0; list < lists; list++) {
    let left = from.bits(1) ? (list < 6 ? 16 : 64) : 0;
    for (let scale = 8; left > 0 && scale !== 0; left--) scale = (scale + from.signed(256)) & 0xff;
  }
  return Math.max(colour, 1.5) * (isDeep ? 2 : 1);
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
