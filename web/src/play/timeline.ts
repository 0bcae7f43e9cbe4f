import { Lateness } from "./lateness";

// Packets that follow each other are joined without a seam while their capture times agree this well.
const SAME_BREATH_MS = 60;
// A change of delay in mid-speech is a click, so small errors wait for a pause.
const GROW_BEYOND_MS = 25;
const SHRINK_BEYOND_MS = 60;
// A packet that comes too late for its place buys this much more, so that one seam serves for the next few.
const HEADROOM_MS = 10;
// The picture keeps the speech's delay through pauses this long, or it would stutter at every sentence.
const SPEECH_LEADS_FOR_MS = 8000;

export interface Packet {
  number: number;
  capturedAt: number;
  durationMs: number;
}

/**
 * When one source's picture and speech are played: both at their capture time plus one delay, which is what
 * keeps them in sync. The delay is the least that the slower track has needed of late. Speech cannot be
 * stretched unnoticed, so while there is speech it sets the delay and the picture follows.
 */
export class Timeline {
  private readonly pictures = new Lateness(0.95);
  private readonly packets = new Lateness(0.99);
  private speech = { number: NaN, delay: 0, end: -Infinity };

  /** `earliest` is the soonest that it can be seen. */
  notePicture(capturedAt: number, earliest: number): void {
    this.pictures.note(earliest - capturedAt, earliest);
  }

  pictureDelay(now: number): number {
    return now < this.speech.end + SPEECH_LEADS_FOR_MS ? this.speech.delay : this.pictures.covering(now);
  }

  /** When the packet is to be heard, no sooner than `earliest`; null if it is left out to catch up. */
  placeSpeech({ number, capturedAt, durationMs }: Packet, earliest: number, now: number): number | null {
    this.packets.note(earliest - capturedAt, now);
    const needed = Math.max(this.packets.covering(now), this.pictures.covering(now));
    const last = this.speech;
    const seamless =
      number === last.number + 1 && Math.abs(capturedAt + last.delay - last.end) < SAME_BREATH_MS;

    let start = seamless ? last.end : capturedAt + needed;
    if (start < capturedAt + needed - GROW_BEYOND_MS) start = capturedAt + needed;
    if (start < earliest) start = earliest + HEADROOM_MS;
    start = Math.max(start, last.end);
    if (start === last.end && start > capturedAt + needed + SHRINK_BEYOND_MS) {
      this.speech = { ...last, number };
      return null;
    }
    this.speech = { number, delay: start - capturedAt, end: start + durationMs };
    return start;
  }
}
