import type { Codec, Frame } from "../node/model";
import { Backlog } from "./backlog";
import { BEAT_MS } from "./beat";
import { codecName } from "./codec_name";
import { type Manner, PictureQueue } from "./picture_queue";
import { PictureRoom, pixelsNamedBy } from "./picture_size";
import { References } from "./references";
import type { Timeline } from "./timeline";
import { asOneFrame } from "./vp9";

// A computer that falls behind leaves out the upper layers, which is exact. Only then does it break the chain.
const MAX_BACKLOG = { upper: 4, base: 12 };
const TOP_LAYER = 2;
// Hardware has few decoders to give, and a grid needs forty. They are kept for pictures larger than this.
const SOFTWARE_PIXELS = 640 * 480;
// A decoder that has given nothing for this long has hung, as hardware does when it has no picture left to lend.
const HUNG_AFTER_MS = 2000;
const ASK_AGAIN_MS = 500;
const STALLED_AFTER_MS = 3000;

const pictureRoom = new PictureRoom();

export type PictureState = "waiting" | "live" | "held" | "stalled" | "unplayable";

/**
 * Decodes one source's camera, in whichever size last gave a key frame, and gives out each picture when its
 * timeline says. It never guesses one.
 */
export class VideoPlayer {
  private readonly references = new References();
  private readonly pictures: PictureQueue;
  private decoder: VideoDecoder | null = null;
  private backlog = new Backlog();
  private config: { codec: string; hardwareAcceleration: HardwareAcceleration } | null = null;
  /** The decoder's, whichever a later frame says that it has. */
  private codec: Codec = "opaque";
  /** The ways of decoding a codec that have been refused, or have let it down. */
  private readonly failed = new Set<string>();
  private unplayable = false;
  private lastDecodedAt: number | null = null;
  private admitted = { at: -Infinity, capturedAt: -Infinity };
  private lastAskedAt = -Infinity;

  constructor(
    timeline: Timeline,
    private readonly manner: Manner,
    show: (picture: VideoFrame) => void,
    private readonly askForKeyFrame: () => void,
  ) {
    this.pictures = new PictureQueue(timeline, manner, show);
  }

  state(now: number): PictureState {
    if (this.unplayable) return "unplayable";
    if (this.lastDecodedAt === null) return "waiting";
    if (this.references.broken) return "held";
    return now - this.lastDecodedAt > STALLED_AFTER_MS ? "stalled" : "live";
  }

  /** Returns false if this computer was too slow for the frame. */
  take(frame: Frame): boolean {
    if (frame.key) this.prepareDecoder(frame);
    else if (this.isOtherSize(frame) || this.isSpared(frame)) return true;
    const { codec } = this;
    if (this.config && !pictureRoom.admits(this, { codec, data: frame.data })) this.refuse();
    if (this.unplayable) return true;
    const type = frame.key ? "key" : "delta";
    const data = codec === "vp9" ? asOneFrame(frame.data) : frame.data;
    const chunk = new EncodedVideoChunk({ type, timestamp: frame.capturedAt * 1000, data });
    if (this.backlog.heldMs(MAX_BACKLOG.base, performance.now()) > HUNG_AFTER_MS) this.fail();
    const behind = Math.max(this.backlog.size, this.decoder?.decodeQueueSize ?? 0);
    const now = performance.now();
    if (behind >= MAX_BACKLOG[frame.layer > 0 ? "upper" : "base"] || now > frame.playBy) return false;

    if (this.decoder && this.references.admit(frame)) {
      this.admitted = { at: now, capturedAt: frame.capturedAt };
      this.pictures.small = frame.track === "thumbnail";
      this.decode(this.decoder, chunk, now);
    } else if (this.references.broken && now - this.lastAskedAt > ASK_AGAIN_MS) {
      this.lastAskedAt = now;
      this.askForKeyFrame();
    }
    return true;
  }

  close(): void {
    this.closeDecoder();
    this.pictures.close();
  }

  /** While a tile changes size both come, and the old one is shown for as long as it moves. */
  private isOtherSize({ stream }: Frame): boolean {
    const { references, admitted } = this;
    return (
      stream !== references.stream && !references.broken && performance.now() - admitted.at < ASK_AGAIN_MS
    );
  }

  /** Nothing refers to it, and it would fall between two beats. */
  private isSpared({ layer, capturedAt }: Frame): boolean {
    return (
      !this.manner.smooth &&
      layer === TOP_LAYER &&
      capturedAt - this.admitted.capturedAt < 0.75 * BEAT_MS.slow
    );
  }

  private decode(decoder: VideoDecoder, chunk: EncodedVideoChunk, now: number): void {
    this.backlog.put(chunk.timestamp, now);
    try {
      decoder.decode(chunk);
    } catch {
      this.closeDecoder(); // it is marked as a key frame, and is none
    }
  }

  /** All these codecs decode to the same pixels everywhere, so the choice of a decoder is only one of cost. */
  private prepareDecoder(key: Frame): void {
    const codec = codecName(key);
    const ways: HardwareAcceleration[] = ["prefer-software", "no-preference"];
    if (pixelsNamedBy(key) > SOFTWARE_PIXELS) ways.reverse();
    const hardwareAcceleration = ways.find((way) => !this.failed.has(`${codec} ${way}`));
    if (codec === null || !hardwareAcceleration) return this.refuse();
    if (codec === this.config?.codec && hardwareAcceleration === this.config.hardwareAcceleration) return;
    this.closeDecoder();
    this.unplayable = false;
    this.codec = key.codec;
    this.config = { codec, hardwareAcceleration };
    this.decoder = new VideoDecoder({
      output: (picture) => this.keep(picture),
      error: (error) => this.fail(error),
    });
    this.decoder.configure({ ...this.config, optimizeForLatency: true });
  }

  private keep(picture: VideoFrame): void {
    this.lastDecodedAt = performance.now();
    this.backlog.got(picture.timestamp);
    this.pictures.add(picture, this.lastDecodedAt);
  }

  /** Nothing can be shown until another key frame. */
  private refuse(): void {
    this.closeDecoder();
    this.unplayable = true;
  }

  /** A bad frame fails in any decoder, so software is always given another chance unless it lacks the codec. */
  private fail(error?: DOMException): void {
    const { codec, hardwareAcceleration } = this.config!;
    const hasStandIn =
      hardwareAcceleration === "no-preference" && !this.failed.has(`${codec} prefer-software`);
    if (hasStandIn || error?.name === "NotSupportedError")
      this.failed.add(`${codec} ${hardwareAcceleration}`);
    this.closeDecoder();
  }

  private closeDecoder(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
    this.decoder = this.config = null;
    this.backlog = new Backlog();
    pictureRoom.release(this);
    this.references.reset();
  }
}
