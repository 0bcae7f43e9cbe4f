import type { Blur } from "../effects/blur";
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
  private isSharp: boolean;

  constructor(
    private readonly track: MediaStreamTrack,
    layers: Record<Size, Layers>,
    send: (frame: OwnFrame) => void,
    terms: () => VideoTerms,
    lend: (picture: VideoFrame) => void,
    readonly blur: Blur | null,
  ) {
    this.video = new VideoSender(layers, send);
    this.isSharp = track.getConstraints().height === CAPTURE.sharp.height;
    const pass = (picture: VideoFrame, at: number) => {
      const now = terms();
      this.resize(now, at);
      lend(picture);
      this.video.take(picture, at, now);
    };
    void readPictures(track, FPS, this.stopped.signal, (picture, at) =>
      blur ? blur.take(picture, (blurred) => pass(blurred, at)) : pass(picture, at),
    );
  }

  stop(): void {
    this.stopped.abort();
    this.video.stop();
    this.blur?.stop();
  }

  private resize(terms: VideoTerms, now: number): void {
    if (this.video.pixelsFor(terms) > PIXELS.full) this.sharpUntil = now + STAYS_SHARP_MS;
    if (this.isSharp === now < this.sharpUntil) return;
    this.isSharp = !this.isSharp;
    // A camera that cannot do it goes on as it was.
    this.track.applyConstraints(CAPTURE[this.isSharp ? "sharp" : "usual"]).catch(console.warn);
  }
}
