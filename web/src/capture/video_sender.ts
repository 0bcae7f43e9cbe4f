import type { OwnFrame } from "../node/model";
import { Layers } from "./layers";
import { bytesOf, readTrack } from "./read_track";
import { fit, Overspend, type VideoPlan, wantsReduced } from "./video_plan";

// Viewers ask for key frames. These few more serve a recorder that does not.
const KEY_FRAME_EVERY_MS = 10_000;
const MAX_ENCODE_QUEUE = 2;
// A screen that does not change yields no pictures, but new viewers still need one.
const REPEAT_AFTER_MS = 400;

/** Encodes a camera or a screen as VP8 in three temporal layers, at the node's target. */
export class VideoSender {
  private readonly stopped = new AbortController();
  private readonly layers = new Layers();
  private readonly overspend = new Overspend();
  private encoder: VideoEncoder | null = null;
  private config: VideoEncoderConfig | null = null;
  private targetKbps = 0;
  private reduced = false;
  private keyFrameDue = 0;
  private newest: VideoFrame | null = null;
  private repeatTimer = 0;

  constructor(
    track: MediaStreamTrack,
    private readonly plan: VideoPlan,
    private readonly send: (frame: OwnFrame) => void,
  ) {
    void readTrack<VideoFrame>(track, this.stopped.signal, (picture, at) => this.take(picture, at));
  }

  /** Zero pauses the encoder. */
  setTarget(kbps: number): void {
    if (this.targetKbps === 0) this.requestKeyFrame();
    this.targetKbps = kbps;
    if (kbps > 0) this.reduced = wantsReduced(this.reduced, kbps);
  }

  requestKeyFrame(): void {
    this.keyFrameDue = 0;
  }

  stop(): void {
    this.stopped.abort();
    clearTimeout(this.repeatTimer);
    this.newest?.close();
    if (this.encoder?.state === "configured") this.encoder.close();
  }

  private take(picture: VideoFrame, capturedAt: number): void {
    const stamped = new VideoFrame(picture, { timestamp: Math.round(capturedAt * 1000) });
    this.newest?.close();
    this.newest = stamped;
    clearTimeout(this.repeatTimer);
    this.repeatTimer = window.setTimeout(() => this.take(stamped, performance.now()), REPEAT_AFTER_MS);

    if (this.targetKbps === 0 || this.overspend.tooMuch(capturedAt)) return;
    const encoder = this.encoderFor(stamped);
    if (encoder.encodeQueueSize >= MAX_ENCODE_QUEUE) return;
    const keyFrame = capturedAt >= this.keyFrameDue;
    if (keyFrame) this.keyFrameDue = capturedAt + KEY_FRAME_EVERY_MS;
    encoder.encode(stamped, { keyFrame });
  }

  private encoderFor(picture: VideoFrame): VideoEncoder {
    if (this.encoder?.state !== "configured") {
      this.encoder = new VideoEncoder({
        output: (chunk, metadata) => this.emit(chunk, metadata?.svc?.temporalLayerId ?? 0),
        error: console.warn,
      });
      this.config = null;
    }
    const pixels = this.plan.pixels[this.reduced ? "reduced" : "full"];
    const { width, height } = fit(picture.displayWidth, picture.displayHeight, pixels);
    const bitrate = Math.round(this.targetKbps) * 1000;
    const resized = width !== this.config?.width || height !== this.config.height;
    if (resized) this.requestKeyFrame();
    if (resized || bitrate !== this.config?.bitrate) {
      this.config = {
        codec: "vp8",
        width,
        height,
        bitrate,
        bitrateMode: "constant",
        framerate: this.plan.fps,
        latencyMode: "realtime",
        scalabilityMode: "L1T3",
        // Layers describes libvpx. A hardware encoder may choose other references.
        hardwareAcceleration: "prefer-software",
      };
      this.encoder.configure(this.config);
    }
    return this.encoder;
  }

  private emit(chunk: EncodedVideoChunk, layer: number): void {
    if (this.targetKbps === 0) return;
    const key = chunk.type === "key";
    const capturedAt = chunk.timestamp / 1000;
    const refersBack = this.layers.refersBack(key, layer);
    this.overspend.spend(chunk.byteLength, this.targetKbps, capturedAt);
    this.send({ track: "video", codec: "vp8", key, layer, refersBack, capturedAt, data: bytesOf(chunk) });
  }
}
