import type { OwnFrame, Size } from "../node/model";
import type { Layers } from "./layers";
import { PictureEncoder } from "./picture_encoder";
import { readPictures } from "./read_track";
import { FPS, PIXELS, THUMBNAIL, wantsReduced } from "./video_plan";

// Pictures come unevenly, so one that is a little early for the thumbnail is taken all the same.
const THUMBNAIL_GAP_MS = 0.8 * (1000 / THUMBNAIL.fps);

/** Sends a camera in two sizes: its video at the node's target, and its thumbnail at a steady rate. */
export class VideoSender {
  private readonly stopped = new AbortController();
  private readonly encoders: Record<Size, PictureEncoder>;
  private reduced = false;
  private thumbnailAt = -Infinity;

  constructor(track: MediaStreamTrack, layers: Record<Size, Layers>, send: (frame: OwnFrame) => void) {
    this.encoders = {
      video: new PictureEncoder("video", FPS, layers.video, send),
      thumbnail: new PictureEncoder("thumbnail", THUMBNAIL.fps, layers.thumbnail, send),
    };
    void readPictures(track, FPS, this.stopped.signal, (picture, at) => this.take(picture, at));
  }

  /** Zero pauses both encoders. */
  setTarget(kbps: number): void {
    if (kbps > 0) this.reduced = wantsReduced(this.reduced, kbps);
    this.encoders.video.setTarget(kbps, PIXELS[this.reduced ? "reduced" : "full"]);
    this.encoders.thumbnail.setTarget(kbps > 0 ? THUMBNAIL.kbps : 0, THUMBNAIL.pixels);
  }

  requestKeyFrame(size: Size): void {
    this.encoders[size].requestKeyFrame();
  }

  stop(): void {
    this.stopped.abort();
    for (const encoder of Object.values(this.encoders)) encoder.stop();
  }

  private take(picture: VideoFrame, capturedAt: number): void {
    this.encoders.video.take(picture, capturedAt);
    if (capturedAt - this.thumbnailAt < THUMBNAIL_GAP_MS) return;
    this.thumbnailAt = capturedAt;
    this.encoders.thumbnail.take(picture, capturedAt);
  }
}
