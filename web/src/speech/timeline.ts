import { Lateness } from "../play/lateness";

// Packets that follow each other are joined without a seam while their capture times agree this well.
const SAME_BREATH_MS = 60;
// More delay in mid-speech is a gap, so a small want of it waits for a pause.
const GROW_BEYOND_MS = 25;
// Too much delay is worked off by leaving out a period of the voice, of 10 ms at most, this often.
const SHORTEN_BEYOND_MS = 10;
const SHORTEN_EVERY_MS = 100;
// So much would take seconds to work off, and whole packets are left out.
const SKIP_BEYOND_MS = 150;
// A packet that comes too late for its place buys this much more, so that one seam serves for the next few.
const HEADROOM_MS = 10;
// Where packets keep coming late, as on a busy computer, each one after the first buys this much for a while.
const MARGIN = { eachMs: 15, mostMs: 75, fadesMs: 8000 };
// On a computer too slow for its video, a conversation matters more than the lips.
const WAIT_FOR_PICTURE_MS = 100;

export interface Packet {
  number: number;
  capturedAt: number;
  durationMs: number;
}

/** When one source's speech is heard. play/timeline.ts says how its picture follows. */
export class SpeechTimeline {
  /** The delay that the same source's pictures have needed of late. */
  neededByPictures = 0;
  /** The last packet. */
  speech = { number: NaN, delay: 0, end: -Infinity };
  private readonly packets = new Lateness(0.99);
  private shortenedAt = -Infinity;
  /** Each late packet puts it off by the time in which one fades. */
  private troubledUntil = -Infinity;

  constructor(private readonly leastDelayMs = -Infinity) {}

  /** Whether to shorten the next packet. A yes is taken to be acted on. */
  wantsShorter(now: number): boolean {
    const surplus = now < this.speech.end ? this.speech.delay - this.needed(now) : 0;
    if (surplus < SHORTEN_BEYOND_MS || now - this.shortenedAt < SHORTEN_EVERY_MS) return false;
    this.shortenedAt = now;
    return true;
  }

  /** The loudspeaker has lost this much time, so all that it holds is heard that much later. */
  slip(ms: number): void {
    this.speech = { ...this.speech, delay: this.speech.delay + ms, end: this.speech.end + ms };
  }

  /** When the packet is to be heard, no sooner than `earliest`; null if it is left out to catch up. */
  placeSpeech({ number, capturedAt, durationMs }: Packet, earliest: number, now: number): number | null {
    this.packets.note(earliest - capturedAt, now);
    const needed = this.needed(now);
    const last = this.speech;
    const unbroken = Math.abs(capturedAt + last.delay - last.end) < SAME_BREATH_MS;
    const seamless = unbroken && (number === last.number + 1 || number === last.number);

    let start = seamless ? last.end : capturedAt + needed;
    // Late pictures are no reason for a gap in a word.
    if (start < capturedAt + this.neededBySpeech(now) - GROW_BEYOND_MS) start = capturedAt + needed;
    if (start < earliest) start = earliest + HEADROOM_MS + this.marginMs(now) / 2;
    if (seamless && start > last.end) this.noteGap(now);
    start = Math.max(start, last.end);
    if (start === last.end && start > capturedAt + needed + SKIP_BEYOND_MS) {
      this.speech = { ...last, number };
      return null;
    }
    this.speech = { number, delay: start - capturedAt, end: start + durationMs };
    return start;
  }

  private noteGap(now: number): void {
    const longestMs = MARGIN.fadesMs * (1 + MARGIN.mostMs / MARGIN.eachMs);
    this.troubledUntil = Math.min(Math.max(this.troubledUntil, now) + MARGIN.fadesMs, now + longestMs);
  }

  private marginMs(now: number): number {
    return MARGIN.eachMs * Math.max(0, (this.troubledUntil - now) / MARGIN.fadesMs - 1);
  }

  private neededBySpeech(now: number): number {
    return Math.max(this.packets.covering(now), this.leastDelayMs);
  }

  private needed(now: number): number {
    const own = this.neededBySpeech(now) + this.marginMs(now);
    return Math.max(own, Math.min(this.neededByPictures, own + WAIT_FOR_PICTURE_MS));
  }
}
