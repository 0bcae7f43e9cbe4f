import type { OwnFrame, Size } from "../node/model";
import type { Layers } from "./layers";
import { PictureEncoder } from "./picture_encoder";
import { SizeChoice } from "./size_choice";
import { FPS, Thinner, THUMBNAIL } from "./video_plan";

/** What a camera is to send. */
export interface VideoTerms {
  /** Zero pauses both sizes. */
  kbps: number;
  /** The most that are wanted in the video. Zero: nobody watches it, and only the thumbnail is sent. */
  pixels: number;
  /** Of the video. The thumbnail keeps its share of the pictures. */
  fps: number;
  /** The largest frame that crosses in time, or zero. */
  frameBytes: number;
  hasThumbnail: boolean;
}

/** Sends pictures in two sizes: their video at the node's target, and their thumbnail at a steady rate. */
export class VideoSender {
  private readonly encoders: Record<Size, PictureEncoder>;
  private readonly thinners = { video: new Thinner(), thumbnail: new Thinner() };
  private readonly size = new SizeChoice();

  constructor(layers: Record<Size, Layers>, send: (frame: OwnFrame) => void) {
    this.encoders = {
      video: new PictureEncoder("video", FPS, layers.video, send, this.size),
      thumbnail: new PictureEncoder("thumbnail", THUMBNAIL.fps, layers.thumbnail, send),
    };
  }

  /** This browser has no encoder that will do. */
  get failed(): boolean {
    return this.encoders.video.failed || this.encoders.thumbnail.failed;
  }

  /** The most pixels that a picture would be sent with, on those terms. */
  pixelsFor({ kbps, pixels }: VideoTerms): number {
    return pixels === 0 ? 0 : this.size.choose(kbps, pixels);
  }

  requestKeyFrame(size: Size): void {
    this.encoders[size].requestKeyFrame();
  }

  stop(): void {
    for (const encoder of Object.values(this.encoders)) encoder.stop();
  }

  /** The picture is only lent. */
  take(picture: VideoFrame, capturedAt: number, terms: VideoTerms): void {
    const { video, thumbnail } = this.encoders;
    this.size.frameBytes = terms.frameBytes;
    video.setTarget(terms.pixels > 0 ? terms.kbps : 0, this.pixelsFor(terms));
    thumbnail.setTarget(terms.kbps > 0 && terms.hasThumbnail ? THUMBNAIL.kbps : 0, THUMBNAIL.pixels);
    [video.fps, thumbnail.fps] = [terms.fps, (THUMBNAIL.fps * terms.fps) / FPS];
    for (const size of ["video", "thumbnail"] as const) {
      const encoder = this.encoders[size];
      if (encoder.fps >= FPS || this.thinners[size].keeps(capturedAt, encoder.fps))
        encoder.take(picture, capturedAt);
    }
  }
}
