import { areaOf, blocksOf, type Patch, pixelsOf, type Size, writeScreenFrame } from "./format";
import { Schedule } from "./schedule";
import { encodeDraft, encodeSharp, penFor } from "./pictures";

/** Turns the pictures of a screen of one size into frames. Call it one step at a time. */
export class ScreenEncoder {
  readonly schedule: Schedule;
  private readonly share = Math.floor(Math.random() * 2 ** 16);
  private readonly pen: OffscreenCanvasRenderingContext2D;
  private pixels: Uint32Array;
  /** Each block's sharp picture, kept for its repeats. */
  private readonly sharp = new Map<number, Uint8Array>();

  constructor(readonly size: Size) {
    this.schedule = new Schedule(blocksOf(size), performance.now());
    this.pen = penFor(size.width, size.height);
    this.pen.imageSmoothingQuality = "medium";
    this.pixels = new Uint32Array(size.width * size.height);
  }

  /** Finds which blocks have changed. */
  look(picture: VideoFrame): void {
    const { width, height } = this.size;
    this.pen.drawImage(picture, 0, 0, width, height);
    const before = this.pixels;
    this.pixels = new Uint32Array(this.pen.getImageData(0, 0, width, height).data.buffer);
    for (let block = 0; block < blocksOf(this.size); block++) {
      if (!this.differs(block, before)) continue;
      this.schedule.change(block, performance.now());
      this.sharp.delete(block);
    }
  }

  /** The next frame, of about `bytes`. */
  async next(bytes: number): Promise<Uint8Array | null> {
    const { schedule, size, share } = this;
    const patches: Patch[] = [];
    if (schedule.wantsDraft) {
      const area = areaOf(size, schedule.changed);
      patches.push({
        ...area,
        sharp: false,
        file: await encodeDraft(this.pen.canvas, pixelsOf(size, area), bytes),
      });
      for (const block of schedule.changed) schedule.sent(block, false, performance.now());
    } else {
      const queue = schedule.queue(performance.now());
      for (const { block } of queue.filter((each) => each.idle === queue[0]!.idle)) {
        const file = await this.sharpPicture(block);
        if ((bytes -= file.length) < 0 && patches.length > 0) break;
        patches.push({ ...areaOf(size, [block]), sharp: true, file });
        schedule.sent(block, true, performance.now());
      }
    }
    if (patches.length === 0) return null;
    return writeScreenFrame({ ...size, share, versions: schedule.versions, patches });
  }

  private async sharpPicture(block: number): Promise<Uint8Array> {
    const place = pixelsOf(this.size, areaOf(this.size, [block]));
    if (!this.sharp.has(block)) this.sharp.set(block, await encodeSharp(this.pen.getImageData(...place)));
    return this.sharp.get(block)!;
  }

  private differs(block: number, before: Uint32Array): boolean {
    const [x, y, width, height] = pixelsOf(this.size, areaOf(this.size, [block]));
    const pixels = this.pixels;
    for (let row = y; row < y + height; row++) {
      const start = row * this.size.width + x;
      for (let i = start; i < start + width; i++) if (pixels[i] !== before[i]) return true;
    }
    return false;
  }
}
