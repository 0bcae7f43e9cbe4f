import type { OwnFrame, Size } from "../node/model";
import type { Layers } from "./layers";
import { PictureEncoder } from "./picture_encoder";
import { readPictures } from "./read_track";
import { FPS, PIXELS, Thinner, THUMBNAIL, wantsReduced } from "./video_plan";

/** Sends a camera in two sizes: its video at the node's target, and its thumbnail at a steady rate. */
export class VideoSender {
  private readonly stopped = new AbortController();
  private readonly encoders: Record<Size, PictureEncoder>;
  private readonly thinners = { video: new Thinner(), thumbnail: new Thinner() };
  private reduced = false;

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

  /** Zero lifts the limit. The thumbnail keeps its share of the pictures. */
  limitFrameRate(perSecond: number): void {
    const share = perSecond > 0 ? Math.min(1, perSecond / FPS) : 1;
    this.encoders.video.fps = FPS * share;
    this.encoders.thumbnail.fps = THUMBNAIL.fps * share;
  }

  requestKeyFrame(size: Size): void {
    this.encoders[size].requestKeyFrame();
  }

  stop(): void {
    this.stopped.abort();
    for (const encoder of Object.values(this.encoders)) encoder.stop();
  }

  private take(picture: VideoFrame, capturedAt: number): void {
    for (const size of ["video", "thumbnail"] as const) {
      const encoder = this.encoders[size];
      if (encoder.fps >= FPS || this.thinners[size].keeps(capturedAt, encoder.fps))
        encoder.take(picture, capturedAt);
    }
  }
}
