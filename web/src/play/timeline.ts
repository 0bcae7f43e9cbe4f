import { Lateness } from "./lateness";

// The picture keeps the speech's delay through pauses this long, or it would stutter at every sentence.
const SPEECH_LEADS_FOR_MS = 8000;

/**
 * When one source's picture and speech are played: both at their capture time plus one delay, which is what
 * keeps them in sync. The delay is the least that the slower track has needed of late. Speech cannot be
 * stretched unnoticed, so while there is speech it sets the delay and the picture follows.
 */
export class Timeline {
  /** As speech/timeline.ts last placed it. */
  speech = { delay: 0, end: -Infinity };
  private readonly pictures = new Lateness(0.95);

  /** `earliest` is the soonest that it can be seen. */
  notePicture(capturedAt: number, earliest: number): void {
    this.pictures.note(earliest - capturedAt, earliest);
  }

  neededByPictures(now: number): number {
    return this.pictures.covering(now);
  }

  pictureDelay(now: number): number {
    return this.speechDelay(now) ?? this.neededByPictures(now);
  }

  /** From their microphone to this loudspeaker; null if they have not spoken of late. */
  speechDelay(now: number): number | null {
    return now < this.speech.end + SPEECH_LEADS_FOR_MS ? this.speech.delay : null;
  }
}
