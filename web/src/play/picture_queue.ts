import { BEAT_MS, onNextBeat } from "./beat";
import type { Timeline } from "./timeline";

const MAX_WAITING = 30;
// From here to the glass. With 25, bench/delay.ts found the sound 15 ms ahead on average.
const DISPLAY_MS = 38;

/** How the page plays its pictures. */
export interface Manner {
  /** So many move that drawing each at its own moment would cost more than exact lips are worth. */
  crowded: boolean;
  /** Otherwise none is played faster than a thumbnail. */
  smooth: boolean;
}

/** Holds one camera's decoded pictures, and gives out each when its timeline says, or on the nearest beat. */
export class PictureQueue {
  /** They are of the camera's thumbnail. */
  small = false;
  private readonly waiting: VideoFrame[] = [];
  private timer = 0;

  constructor(
    private readonly timeline: Timeline,
    private readonly manner: Manner,
    private readonly show: (picture: VideoFrame) => void,
  ) {}

  /** Takes the picture over. */
  add(picture: VideoFrame, now: number): void {
    this.timeline.notePicture(picture.timestamp / 1000, now + DISPLAY_MS);
    if (this.waiting.push(picture) > MAX_WAITING) this.waiting.shift()!.close();
    this.proceed();
  }

  close(): void {
    clearTimeout(this.timer);
    for (const picture of this.waiting.splice(0)) picture.close();
  }

  /** Zero if each picture is shown at its own moment. */
  private beatMs(now: number): number {
    const { crowded, smooth } = this.manner;
    if (!smooth || (this.small && (crowded || this.isSilent(now)))) return BEAT_MS.slow;
    return crowded ? BEAT_MS.quick : 0;
  }

  private isSilent(now: number): boolean {
    return this.timeline.speechDelay(now) === null;
  }

  private dueAt(place: number, now: number): number {
    const picture = this.waiting[place];
    return picture ? picture.timestamp / 1000 + this.timeline.pictureDelay(now) - DISPLAY_MS : Infinity;
  }

  private readonly proceed = (): void => {
    clearTimeout(this.timer);
    const now = performance.now();
    const beatMs = this.beatMs(now);
    if (beatMs === 0) this.showFirst(now + 1, now + 1, now);
    if (this.waiting.length === 0) return;
    if (beatMs > 0) onNextBeat(beatMs, this.onBeat);
    else this.timer = window.setTimeout(this.proceed, this.dueAt(0, now) - now);
  };

  private readonly onBeat = (beatAt: number): void => {
    const now = performance.now();
    const beatMs = this.beatMs(now);
    if (this.small && this.isSilent(now)) {
      // One picture a beat evens out their arrivals by itself. More than one in hand would only be delay.
      while (this.waiting.length > 2) this.waiting.shift()!.close();
      if (this.waiting[0]) this.show(this.waiting.shift()!);
    } else {
      // With one bound for both, pictures that fall due near it would be held and skipped by turns.
      this.showFirst(beatAt + beatMs / 2, beatAt + beatMs / 4, now);
    }
    this.proceed();
  };

  /** Shows the first picture if it is due by `dueBy`, but skips any whose successor is due by `overtakenBy`. */
  private showFirst(dueBy: number, overtakenBy: number, now: number): void {
    while (this.dueAt(1, now) < overtakenBy) this.waiting.shift()!.close();
    if (this.dueAt(0, now) < dueBy) this.show(this.waiting.shift()!);
  }
}
