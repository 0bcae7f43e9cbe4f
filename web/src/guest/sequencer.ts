import type { Frame } from "../node/model";

// A timer may be this late, and a frame that is held must still be in time after it.
const SLACK_MS = 12;

/** Puts one stream's frames in order. It holds a frame only while an earlier one could still be played. */
export class Sequencer {
  played = 0;
  missed = 0;
  private next: number | null = null;
  private held: { frame: Frame; until: number }[] = [];

  constructor(private readonly play: (frame: Frame) => void) {}

  /** When release() is next due. */
  get wake(): number {
    return Math.min(...this.held.map(({ until }) => until));
  }

  /** Frames may come in any order, late, or twice. `sincePrevious` tells when the one before falls due. */
  offer(frame: Frame, sincePrevious: number, now: number): void {
    this.next ??= frame.number;
    if (frame.number < this.next || this.held.some((each) => each.frame.number === frame.number)) return;
    this.held.push({ frame, until: frame.playBy - Math.max(sincePrevious, SLACK_MS) });
    this.held.sort((a, b) => a.frame.number - b.frame.number);
    this.release(now);
  }

  release(now: number): void {
    while (this.held[0] && (this.held[0].frame.number === this.next || this.wake <= now)) {
      const { frame } = this.held.shift()!;
      const inTime = now <= frame.playBy;
      this.missed += frame.number - this.next! + Number(!inTime);
      this.played += Number(inTime);
      this.next = frame.number + 1;
      if (inTime) this.play(frame);
    }
  }

  /** The stream was not sent for a while, so what it skips next was not missed. */
  resumeAt(number: number): void {
    if (this.held.length === 0 && this.next !== null) this.next = Math.max(this.next, number);
  }
}
