import type { OwnFrame, Size } from "../node/model";
import type { Layers } from "./layers";
import { readPictures } from "./read_track";
import { CAPTURE, FPS, PIXELS } from "./video_plan";
import { VideoSender, type VideoTerms } from "./video_sender";

// A real camera stands still for a moment when its size is changed, so it keeps the larger one between turns.
const STAYS_SHARP_MS = 120_000;

/** Reads a camera in the size that is needed, and sends it. */
export class CameraSender {
  readonly video: VideoSender;
  private readonly stopped = new AbortController();
  private sharpUntil = -Infinity;
  private isSharp = false;

  constructor(
    private readonly track: MediaStreamTrack,
    layers: Record<Size, Layers>,
    send: (frame: OwnFrame) => void,
    terms: () => VideoTerms,
    lend: (picture: VideoFrame) => void,
  ) {
    this.video = new VideoSender(layers, send);
    void readPictures(track, FPS, this.stopped.signal, (picture, at) => {
      const now = terms();
      this.resize(now, at);
      lend(picture);
      this.video.take(picture, at, now);
    });
  }

  stop(): void {
    this.stopped.abort();
    this.video.stop();
  }

  private resize(terms: VideoTerms, now: number): void {
    if (this.video.pixelsFor(terms) > PIXELS.full) this.sharpUntil = now + STAYS_SHARP_MS;
    if (this.isSharp === now < this.sharpUntil) return;
    this.isSharp = !this.isSharp;
    // A camera that cannot do it goes on as it was.
    this.track.applyConstraints(CAPTURE[this.isSharp ? "sharp" : "usual"]).catch(console.warn);
  }
}
