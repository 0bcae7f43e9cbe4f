import { STALLED } from "../field/terms";
import type { Frame } from "../node/model";
import { areaOf, blocksOf, isClipMark, pixelsOf, readScreenFrame, type ScreenFrame } from "./format";
import { Holdings } from "./holdings";
import { typeOf } from "./picture_file";

const MAX_DECODING = 16;
const ASK_AGAIN_MS = 1000;
const STALLED_AFTER_MS = 3000;
// Versions are counted in one byte. This is well short of the time in which one could come round.
const FORGET_AFTER_MS = 15_000;
const BLANK = "#212d38";

export type ScreenState = "waiting" | "partial" | "blurred" | "sharp" | "stalled";

/** Paints one member's shared screen. A block whose change was missed is blanked, never left to mislead. */
export class ScreenPlayer {
  /** Tells what is painted from any other sharing. */
  sharing = "";
  /** Its pictures come as video, and none is painted here. */
  isClip = false;
  private readonly canvas = document.createElement("canvas");
  private readonly pen = this.canvas.getContext("2d", { alpha: false })!;
  private readonly reduced = document.createElement("canvas");
  private reducedIsStale = true;
  private holdings: Holdings | null = null;
  private painting = Promise.resolve();
  private decoding = 0;
  private paintedAt = -Infinity;
  private askedAt = -Infinity;
  /** It comes from a bridge, which sends each part once, slowly and surely. */
  private isStill = false;
  private isStalledAtBridge = false;

  constructor(
    private readonly askForAll: () => void,
    private readonly hearsBridge: () => boolean,
  ) {}

  state(now: number): ScreenState {
    if (!this.holdings) return "waiting";
    if (this.isStill && (this.isStalledAtBridge || !this.hearsBridge())) return "stalled";
    if (!this.isStill && now - this.paintedAt > STALLED_AFTER_MS) return "stalled";
    return this.holdings.missing > 0 ? "partial" : this.holdings.sharp ? "sharp" : "blurred";
  }

  /**
   * What to show in a box of so many device pixels, the last on top. A browser that shrinks a canvas to under
   * half skips pixels, and turns an 8 into a 3; so for a small box it is first halved with care.
   */
  layersFor(width: number, height: number): HTMLCanvasElement[] {
    const { canvas, reduced } = this;
    const scale = Math.min(width / canvas.width, height / canvas.height);
    const divisor = scale > 0 ? 2 ** Math.floor(Math.log2(1 / scale)) : 1;
    if (divisor <= 1) return [canvas];
    const size = { width: Math.ceil(canvas.width / divisor), height: Math.ceil(canvas.height / divisor) };
    if (this.reducedIsStale || reduced.width !== size.width) {
      const pen = Object.assign(reduced, size).getContext("2d", { alpha: false })!;
      pen.imageSmoothingQuality = "high";
      pen.drawImage(canvas, 0, 0, size.width, size.height);
      this.reducedIsStale = false;
    }
    return [canvas, reduced];
  }

  /** Returns false if this computer was too slow for the frame. */
  take({ data, playBy }: Frame): boolean {
    if (this.decoding >= MAX_DECODING || performance.now() > playBy) return false;
    this.isStill = false;
    this.enqueue(data);
    return true;
  }

  loseBridge(): void {
    this.isStalledAtBridge = true;
  }

  takeStill(data: Uint8Array): void {
    this.isStill = true;
    if (data.length === 1) this.isStalledAtBridge = data[0] === STALLED;
    else this.enqueue(data);
  }

  private enqueue(data: Uint8Array): void {
    const frame = readScreenFrame(data);
    if (!frame) return;
    this.decoding++;
    const pictures = Promise.all(frame.patches.map(({ file }) => decode(file)));
    this.painting = this.painting.then(async () => {
      this.paint(frame, await pictures);
      this.decoding--;
    });
  }

  private paint(frame: ScreenFrame, pictures: (ImageBitmap | null)[]): void {
    const now = performance.now();
    this.isClip = isClipMark(frame) && !this.isStill;
    const sharing = [frame.share, frame.width, frame.height].join();
    const isOld = !this.isStill && now - this.paintedAt > FORGET_AFTER_MS;
    if (!this.holdings || sharing !== this.sharing || isOld) {
      this.holdings = new Holdings(blocksOf(frame));
      Object.assign(this.canvas, { width: frame.width, height: frame.height });
      this.reducedIsStale = true;
      this.pen.fillStyle = BLANK;
      this.pen.fillRect(0, 0, frame.width, frame.height);
    }
    [this.sharing, this.paintedAt] = [sharing, now];
    const { pen, holdings } = this;
    const outline = (blocks: number[]) => {
      this.reducedIsStale = true;
      const path = new Path2D();
      for (const block of blocks) path.rect(...pixelsOf(frame, areaOf(frame, [block])));
      return path;
    };
    frame.patches.forEach((patch, i) => {
      const picture = pictures[i];
      const blocks = picture ? holdings.take(frame, patch) : [];
      if (picture && blocks.length > 0) {
        pen.save();
        pen.clip(outline(blocks));
        pen.drawImage(picture, ...pixelsOf(frame, patch));
        pen.restore();
      }
      picture?.close();
    });
    for (const block of holdings.dropStale(frame)) pen.fill(outline([block]));
    if (this.isStill || this.isClip || holdings.missing === 0 || now - this.askedAt < ASK_AGAIN_MS) return;
    this.askedAt = now;
    this.askForAll();
  }
}

const decode = (file: Uint8Array): Promise<ImageBitmap | null> =>
  createImageBitmap(new Blob([file.slice()], { type: typeOf(file) })).catch(() => null);
