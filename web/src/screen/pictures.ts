// Small pictures, through the browser's own encoders.

import { withoutProfile } from "./picture_file";

const LOSSLESS = 1;
const PHOTO_QUALITY = 0.7;
const DRAFT_QUALITY = 0.3;
// A colour that fills this much of a block is a ground or an ink, and is kept exactly.
const COMMON_SHARE = 0.03;
// Where one colour fills this much, the block is text or a drawing.
const GROUND_SHARE = 0.3;
// The soft edges of letters need only eight shades.
const SHADE_STEP = 32;

export const penFor = (width: number, height: number): OffscreenCanvasRenderingContext2D =>
  new OffscreenCanvas(width, height).getContext("2d", { alpha: false, willReadFrequently: true })!;

// Safari cannot write WebP, and gives a PNG for it. That serves for text, and a JPEG for the rest.
let lossyType = "image/webp";

async function encode(pen: OffscreenCanvasRenderingContext2D, quality: number): Promise<Uint8Array> {
  const type = quality === LOSSLESS ? "image/webp" : lossyType;
  let blob = await pen.canvas.convertToBlob({ type, quality });
  if (blob.type !== type && quality !== LOSSLESS)
    blob = await pen.canvas.convertToBlob({ type: (lossyType = "image/jpeg"), quality });
  return withoutProfile(new Uint8Array(await blob.arrayBuffer()));
}

/** Rounds the rare colours of a block of text to a few. Returns false, and changes nothing, for a photograph. */
export function simplify({ data }: Pick<ImageData, "data">): boolean {
  const pixels = new Uint32Array(data.buffer);
  const counts = new Map<number, number>();
  for (const pixel of pixels) counts.set(pixel, (counts.get(pixel) ?? 0) + 1);
  const [ground, most] = [...counts].reduce((a, b) => (b[1] > a[1] ? b : a));
  if (most < GROUND_SHARE * pixels.length) return false;
  const channels = new Uint8Array(Uint32Array.of(ground).buffer).subarray(0, 3);
  pixels.forEach((pixel, i) => {
    if (counts.get(pixel)! >= COMMON_SHARE * pixels.length) return;
    channels.forEach(
      (base, c) => (data[4 * i + c] = base + SHADE_STEP * Math.round((data[4 * i + c]! - base) / SHADE_STEP)),
    );
  });
  return true;
}

/** Text is smaller, and sharper, without loss. Anything else is smaller with it. */
export async function encodeSharp(block: ImageData): Promise<Uint8Array> {
  const pen = penFor(block.width, block.height);
  pen.putImageData(block, 0, 0);
  const lossy = await encode(pen, PHOTO_QUALITY);
  if (!simplify(block)) return lossy;
  pen.putImageData(block, 0, 0);
  const lossless = await encode(pen, LOSSLESS);
  return lossless.length < 1.5 * lossy.length ? lossless : lossy;
}

/** A part of a picture, made as small as it must be to fit in `bytes`. */
export async function encodeDraft(
  picture: OffscreenCanvas,
  [x, y, width, height]: [number, number, number, number],
  bytes: number,
): Promise<Uint8Array> {
  // A slide takes about a third of a bit a pixel.
  for (let scale = Math.min(1, Math.sqrt((24 * bytes) / (width * height))); ; ) {
    const pen = penFor(Math.ceil(width * scale), Math.ceil(height * scale));
    pen.imageSmoothingQuality = "medium";
    pen.drawImage(picture, x, y, width, height, 0, 0, pen.canvas.width, pen.canvas.height);
    const draft = await encode(pen, DRAFT_QUALITY);
    if (draft.length <= bytes) return draft;
    scale *= 0.9 * Math.sqrt(bytes / draft.length);
  }
}
