import type { OwnFrame, Size } from "../node/model";
import { VP9 } from "../play/codec_name";
import type { Layers } from "./layers";
import { bytesOf } from "./read_track";
import { Cadence, fit, Overspend } from "./video_plan";

// Viewers ask for key frames. These few more serve a recorder that does not.
const KEY_FRAME_EVERY_MS = 10_000;
const MAX_BACKLOG = 2;
// A picture that has given nothing for this long was dropped, as an encoder may do in real time.
const DROPPED_AFTER_MS = 300;
const MAX_AWAITED = 16;
// An encoder may keep time in ticks of its own.
const ROUNDING_US = 1000;

// Layers describes libvpx. Another encoder may choose other references, so it is given no layers to choose among.
const LAYERED = { hardwareAcceleration: "prefer-software", scalabilityMode: "L1T3" } as const;
const BY_VP8 = [
  { codec: "vp8", ...LAYERED },
  { codec: "vp8", hardwareAcceleration: "no-preference" },
] as const;
// Chromium's VP9 gains up to 1.4 dB at 720 lines, for no more of the processor. Firefox's takes nearly twice
// the processor of its VP8. Thumbnails are decoded forty at a time, and stay VP8. See journal/sharp-speaker.md.
const BY_VP9 = "userAgentData" in navigator ? [{ codec: VP9, ...LAYERED }] : [];
const WAYS = { video: [...BY_VP9, ...BY_VP8], thumbnail: BY_VP8 };

/** A picture that the encoder has, and has given nothing for. */
interface Awaited {
  timestamp: number;
  capturedAt: number;
  givenAt: number;
  keyFrame: boolean;
  pixels: number;
  varies: boolean;
}

/** Is told how the encoder fares with pictures of so many pixels. */
export interface EncoderWatcher {
  /** `taken` is false for one that it had no time for. */
  noteTaken(pixels: number, taken: boolean): void;
  /** If not, the frame is not sent, and the next picture makes a key frame. */
  allowsKeyFrame(pixels: number, bytes: number, varies: boolean): boolean;
  /** Whether pictures are to be encoded at a variable rate. */
  readonly variesRate: boolean;
}

/** Encodes one size of a camera, in three temporal layers. */
export class PictureEncoder {
  private readonly overspend = new Overspend();
  private readonly cadence = new Cadence();
  private encoder: VideoEncoder | null = null;
  private config: VideoEncoderConfig | null = null;
  private awaited: Awaited[] = [];
  private way = 0;
  private targetKbps = 0;
  private pixels = 0;
  private keyFrameDue = 0;
  /** Nothing can be sent before a key frame is. */
  private lacksKeyFrame = true;
  private timestamp = 0;

  constructor(
    private readonly size: Size,
    /** The most pictures that it is given a second. */
    public fps: number,
    private readonly layers: Layers,
    private readonly send: (frame: OwnFrame) => void,
    private readonly watcher?: EncoderWatcher,
  ) {}

  /** This browser has no encoder that will do. */
  get failed(): boolean {
    return this.way >= WAYS[this.size].length;
  }

  /** Zero pauses the encoder. */
  setTarget(kbps: number, pixels: number): void {
    if (this.targetKbps === 0) this.requestKeyFrame();
    this.lacksKeyFrame ||= kbps === 0;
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
    const duration = Math.round(1000 * this.cadence.intervalMs(capturedAt, this.fps));
    if (this.targetKbps === 0 || this.failed || this.overspend.tooMuch(capturedAt)) return;
    const [encoder, now] = [this.encoderFor(picture), performance.now()];
    const pixels = this.config!.width * this.config!.height;
    const varies = this.config!.bitrateMode === "variable";
    const inHand = this.awaited.filter(({ givenAt }) => now - givenAt < DROPPED_AFTER_MS).length;
    const hasTime = inHand <= MAX_BACKLOG && encoder.encodeQueueSize < MAX_BACKLOG;
    this.watcher?.noteTaken(pixels, hasTime);
    if (!hasTime) return;
    const keyFrame = capturedAt >= this.keyFrameDue;
    if (keyFrame) this.keyFrameDue = capturedAt + KEY_FRAME_EVERY_MS;
    // An encoder gives each picture the bytes for the time since the last. So it must not see the time of one that
    // was skipped to save them.
    const timestamp = (this.timestamp += duration);
    const stamped = new VideoFrame(picture, { timestamp, duration });
    this.awaited.push({ timestamp, capturedAt, givenAt: now, keyFrame, pixels, varies });
    if (this.awaited.length > MAX_AWAITED && this.awaited.shift()!.keyFrame) this.requestKeyFrame();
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
    const bitrateMode = this.watcher?.variesRate ? "variable" : "constant";
    if (bitrateMode !== this.config?.bitrateMode) this.stop();
    if (this.encoder?.state !== "configured") {
      this.encoder = new VideoEncoder({
        output: (chunk, metadata) => this.emit(chunk, metadata?.svc?.temporalLayerId ?? 0),
        error: (error) => {
          console.warn(error);
          if (error.name === "NotSupportedError") this.way++;
        },
      });
      [this.config, this.awaited] = [null, []];
    }
    const { width, height } = fit(picture.displayWidth, picture.displayHeight, this.pixels);
    const bitrate = Math.round(this.targetKbps) * 1000;
    const resized = width !== this.config?.width || height !== this.config.height;
    if (resized) this.requestKeyFrame();
    if (resized || bitrate !== this.config?.bitrate || this.fps !== this.config.framerate) {
      const rate = { bitrate, bitrateMode, framerate: this.fps, latencyMode: "realtime" } as const;
      this.config = { width, height, ...rate, ...WAYS[this.size][this.way]! };
      this.encoder.configure(this.config);
    }
    return this.encoder;
  }

  private emit(chunk: EncodedVideoChunk, layer: number): void {
    const done = this.awaited.filter(({ timestamp }) => timestamp <= chunk.timestamp + ROUNDING_US);
    this.awaited = this.awaited.slice(done.length);
    const [picture, key] = [done.at(-1), chunk.type === "key"];
    if (key || !picture)
      this.lacksKeyFrame =
        !picture || this.watcher?.allowsKeyFrame(picture.pixels, chunk.byteLength, picture.varies) === false;
    if (this.targetKbps === 0) return void (this.lacksKeyFrame = true);
    const isOwed = this.lacksKeyFrame || (!key && done.some(({ keyFrame }) => keyFrame));
    if (isOwed && !this.awaited.some(({ keyFrame }) => keyFrame)) this.requestKeyFrame();
    if (this.lacksKeyFrame || !picture) return;
    const { capturedAt } = picture;
    const refersBack = this.layers.refersBack(key, layer);
    this.overspend.spend(chunk.byteLength, this.targetKbps, capturedAt);
    const codec = this.config!.codec === VP9 ? "vp9" : "vp8";
    this.send({ track: this.size, codec, key, layer, refersBack, capturedAt, data: bytesOf(chunk) });
  }
}
