import type { OwnFrame, Size } from "../node/model";
import type { Layers } from "./layers";
import { bytesOf } from "./read_track";
import { fit, Overspend } from "./video_plan";

// Viewers ask for key frames. These few more serve a recorder that does not.
const KEY_FRAME_EVERY_MS = 10_000;
const MAX_ENCODE_QUEUE = 2;

/** Encodes one size of a camera as VP8, in three temporal layers. */
export class PictureEncoder {
  private readonly overspend = new Overspend();
  private encoder: VideoEncoder | null = null;
  private config: VideoEncoderConfig | null = null;
  private targetKbps = 0;
  private pixels = 0;
  private keyFrameDue = 0;

  constructor(
    private readonly size: Size,
    /** How many pictures it is given a second, and so how it divides its target. */
    public fps: number,
    private readonly layers: Layers,
    private readonly send: (frame: OwnFrame) => void,
  ) {}

  /** Zero pauses the encoder. */
  setTarget(kbps: number, pixels: number): void {
    if (this.targetKbps === 0) this.requestKeyFrame();
    this.targetKbps = kbps;
    this.pixels = pixels;
  }

  requestKeyFrame(): void {
    this.keyFrameDue = 0;
  }

  stop(): void {
    if (this.encoder?.state === "configured") this.encoder.close();
  }

  take(picture: VideoFrame, capturedAt: number): void {
    if (this.targetKbps === 0 || this.overspend.tooMuch(capturedAt)) return;
    const encoder = this.encoderFor(picture);
    if (encoder.encodeQueueSize >= MAX_ENCODE_QUEUE) return;
    const keyFrame = capturedAt >= this.keyFrameDue;
    if (keyFrame) this.keyFrameDue = capturedAt + KEY_FRAME_EVERY_MS;
    const stamped = new VideoFrame(picture, { timestamp: Math.round(capturedAt * 1000) });
    try {
      encoder.encode(stamped, { keyFrame });
    } catch (error) {
      // It might refuse all that follows too, so the next picture gets a new one.
      console.warn(error);
      this.stop();
    }
    stamped.close();
  }

  private encoderFor(picture: VideoFrame): VideoEncoder {
    if (this.encoder?.state !== "configured") {
      this.encoder = new VideoEncoder({
        output: (chunk, metadata) => this.emit(chunk, metadata?.svc?.temporalLayerId ?? 0),
        error: console.warn,
      });
      this.config = null;
    }
    const { width, height } = fit(picture.displayWidth, picture.displayHeight, this.pixels);
    const bitrate = Math.round(this.targetKbps) * 1000;
    const resized = width !== this.config?.width || height !== this.config.height;
    if (resized) this.requestKeyFrame();
    if (resized || bitrate !== this.config?.bitrate || this.fps !== this.config.framerate) {
      this.config = {
        codec: "vp8",
        width,
        height,
        bitrate,
        bitrateMode: "constant",
        framerate: this.fps,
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
    this.send({ track: this.size, codec: "vp8", key, layer, refersBack, capturedAt, data: bytesOf(chunk) });
  }
}
