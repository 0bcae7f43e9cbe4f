import type { EncoderWatcher } from "./picture_encoder";
import { PIXELS } from "./video_plan";

/** Largest first. A change of size costs a key frame, so the targets for the way up and for the way down lie well apart. */
const SIZES = [
  { pixels: PIXELS.sharp, upKbps: 360, downKbps: 280 },
  { pixels: PIXELS.full, upKbps: 240, downKbps: 160 },
  { pixels: PIXELS.reduced, upKbps: 0, downKbps: 0 },
];
// A size that has proved too much is tried again after this long.
const BARRED_MS = 60_000;
// An encoder that has no time for more than this share of the sharp pictures is too slow for them.
const MOST_SKIPPED = 0.2;
const JUDGED_PICTURES = 60;

/** Chooses the size of a camera's video: the largest that is wanted, and that the target, the line and the encoder bear. */
export class SizeChoice implements EncoderWatcher {
  /** The largest frame that crosses in time. Zero if the node has not said. */
  frameBytes = 0;
  private chosen = PIXELS.full;
  private barred = { abovePixels: Infinity, until: -Infinity };
  /** Of the last key frame at a variable rate that was too large. */
  private refusedBytes = 0;
  private pictures = { given: 0, skipped: 0 };

  constructor(private readonly now = () => performance.now()) {}

  /** That gains 0.9 dB at 720 lines, and makes key frames nearly twice as large. So it is the first thing to go. */
  get variesRate(): boolean {
    return this.chosen > PIXELS.full && this.fits(this.refusedBytes);
  }

  choose(targetKbps: number, wantedPixels: number): number {
    const most = Math.min(wantedPixels, this.now() < this.barred.until ? this.barred.abovePixels : Infinity);
    const isBorne = ({ pixels, upKbps, downKbps }: (typeof SIZES)[number]) =>
      pixels <= most && targetKbps >= (pixels > this.chosen ? upKbps : downKbps);
    if (targetKbps > 0) this.chosen = (SIZES.find(isBorne) ?? SIZES.at(-1)!).pixels;
    return this.chosen;
  }

  noteTaken(pixels: number, taken: boolean): void {
    if (pixels <= PIXELS.full) return;
    const { pictures } = this;
    pictures.skipped += Number(!taken);
    if (++pictures.given < JUDGED_PICTURES) return;
    if (pictures.skipped > MOST_SKIPPED * pictures.given) this.barFrom(pixels);
    this.pictures = { given: 0, skipped: 0 };
  }

  /** One of the smallest size is sent however large it is, since it may still get through. */
  allowsKeyFrame(pixels: number, bytes: number, varies = false): boolean {
    if (this.fits(bytes)) return true;
    if (varies) this.refusedBytes = bytes;
    return !varies && !this.barFrom(pixels);
  }

  private fits(bytes: number): boolean {
    return this.frameBytes === 0 || bytes <= this.frameBytes;
  }

  /** Says whether there is a smaller size. Even sides can make a picture a little larger than its size. */
  private barFrom(pixels: number): boolean {
    const smaller = SIZES.find((size) => size.pixels < 0.95 * pixels);
    if (smaller) this.barred = { abovePixels: smaller.pixels, until: this.now() + BARRED_MS };
    return smaller !== undefined;
  }
}
