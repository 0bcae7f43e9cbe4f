// A shared screen is a grid of blocks, sent as small pictures that each stand alone. docs/api.md has the bytes.

import { concat, Reader, write } from "../node/bytes";
import type { Frame } from "../node/model";
import { pixelsIn } from "./picture_file";

export const SCREEN_FPS = 8;
export const BLOCK_PX = 128;
export const MAX_SIDE_PX = 4096;
const SIGNATURE = new TextEncoder().encode("TMS1");

/** In blocks. */
export interface Area {
  column: number;
  row: number;
  columns: number;
  rows: number;
}

export interface Patch extends Area {
  /** Otherwise it is a draft, to be stretched over its area until the sharp blocks come. */
  sharp: boolean;
  /** See picture_file.ts. */
  file: Uint8Array;
}

export interface Size {
  width: number;
  height: number;
}

export interface ScreenFrame extends Size {
  /** Drawn afresh for each sharing, and for each change of size. */
  share: number;
  /** For each block, how often it has changed. So any one frame tells a viewer all that it has missed. */
  versions: Uint8Array;
  patches: Patch[];
}

export const columnsOf = ({ width }: Size): number => Math.ceil(width / BLOCK_PX);
export const blocksOf = (size: Size): number => columnsOf(size) * Math.ceil(size.height / BLOCK_PX);

/** The smallest area that holds these blocks. */
export function areaOf(size: Size, blocks: number[]): Area {
  const columns = blocks.map((block) => block % columnsOf(size));
  const rows = blocks.map((block) => Math.floor(block / columnsOf(size)));
  const [column, row] = [Math.min(...columns), Math.min(...rows)];
  return { column, row, columns: Math.max(...columns) - column + 1, rows: Math.max(...rows) - row + 1 };
}

export function blocksIn(size: Size, { column, row, columns, rows }: Area): number[] {
  const first = row * columnsOf(size) + column;
  return Array.from(
    { length: columns * rows },
    (_, i) => first + Math.floor(i / columns) * columnsOf(size) + (i % columns),
  );
}

/** Left, top, width and height. Blocks at the edges are cut short. */
export function pixelsOf({ width, height }: Size, area: Area): [number, number, number, number] {
  const [x, y] = [area.column * BLOCK_PX, area.row * BLOCK_PX];
  return [x, y, Math.min(area.columns * BLOCK_PX, width - x), Math.min(area.rows * BLOCK_PX, height - y)];
}

export const isScreen = ({ codec, data }: Pick<Frame, "codec" | "data">): boolean =>
  codec === "opaque" && SIGNATURE.every((byte, i) => data[i] === byte);

/** A screen of one pixel says that its pictures are those of the sharer's video, as a clip's are. */
export const CLIP_MARK: ScreenFrame = {
  share: 0,
  width: 1,
  height: 1,
  versions: new Uint8Array(1),
  patches: [],
};
export const isClipMark = ({ width, height }: Size): boolean => width * height === 1;

export function writeScreenFrame({ share, width, height, versions, patches }: ScreenFrame): Uint8Array {
  const { u8, u16 } = write;
  const each = patches.flatMap(({ sharp, column, row, columns, rows, file }) => [
    ...[sharp, column, row, columns, rows].map(u8),
    u16(file.length),
    file,
  ]);
  return concat([SIGNATURE, u16(share), u16(width), u16(height), versions, ...each]);
}

/** Null if it makes no sense: any member can send anything. */
export function readScreenFrame(data: Uint8Array): ScreenFrame | null {
  try {
    const from = new Reader(data.subarray(SIGNATURE.length));
    const [share, width, height] = [from.u16(), from.u16(), from.u16()];
    if (Math.min(width, height) < 1 || Math.max(width, height) > MAX_SIDE_PX) return null;
    const blocks = blocksOf({ width, height });
    const frame: ScreenFrame = { share, width, height, versions: from.bytes(blocks), patches: [] };
    let covered = 0;
    while (!from.empty) {
      const sharp = from.u8() === 1;
      const area = { column: from.u8(), row: from.u8(), columns: from.u8(), rows: from.u8() };
      const inside =
        area.column + area.columns <= columnsOf(frame) && (area.row + area.rows) * columnsOf(frame) <= blocks;
      covered += area.columns * area.rows;
      if (!inside || area.columns * area.rows === 0 || covered > blocks) return null;
      const file = from.bytes(from.u16());
      if (pixelsIn(file) > area.columns * area.rows * BLOCK_PX ** 2) return null;
      frame.patches.push({ ...area, sharp, file });
    }
    return frame.versions.length === blocks ? frame : null;
  } catch {
    return null; // it was cut short
  }
}
