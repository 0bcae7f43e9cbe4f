import { THUMBNAIL } from "../capture/video_plan";
import type { Frame } from "../node/model";
import { codecName } from "./codec_name";
import { PictureRoom } from "./picture_size";
import { References } from "./references";
import type { Timeline } from "./timeline";

// A computer that falls behind leaves out the upper layers, which is exact. Only then does it break the chain.
const MAX_DECODE_QUEUE = { upper: 4, base: 12 };
const MAX_WAITING = 30;
// From here to the glass. With 25, bench/delay.ts found the sound 15 ms ahead on average.
const DISPLAY_MS = 38;
// Thumbnails all change on one beat, so that the browser draws the grid 15 times a second, and not at every refresh.
const BEAT_MS = 1000 / THUMBNAIL.fps;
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
  private decoder: VideoDecoder | null = null;
  private codec: string | null = null;
  private unplayable = false;
  private waiting: VideoFrame[] = [];
  private timer = 0;
  private small = false;
  private lastDecodedAt: number | null = null;
  private admittedAt = -Infinity;
  private lastAskedAt = -Infinity;

  constructor(
    private readonly timeline: Timeline,
    private readonly show: (picture: VideoFrame) => void,
    private readonly askForKeyFrame: () => void,
  ) {}

  state(now: number): PictureState {
    if (this.unplayable) return "unplayable";
    if (this.lastDecodedAt === null) return "waiting";
    if (this.references.broken) return "held";
    return now - this.lastDecodedAt > STALLED_AFTER_MS ? "stalled" : "live";
  }

  /** Returns false if this computer was too slow for the frame. */
  take(frame: Frame): boolean {
    if (frame.key) this.prepareDecoder(codecName(frame));
    else if (this.isOtherSize(frame)) return true;
    // By the decoder's codec, whichever the frame says that it has.
    if (
      this.codec &&
      !pictureRoom.admits(this, { codec: this.codec === "vp8" ? "vp8" : "h264", data: frame.data })
    )
      this.prepareDecoder(null);
    if (this.unplayable) return true;
    const type = frame.key ? "key" : "delta";
    const chunk = new EncodedVideoChunk({ type, timestamp: frame.capturedAt * 1000, data: frame.data });
    const room = MAX_DECODE_QUEUE[frame.layer > 0 ? "upper" : "base"] - (this.decoder?.decodeQueueSize ?? 0);
    const now = performance.now();
    if (room <= 0 || now > frame.playBy) return false;

    if (this.references.admit(frame)) {
      this.admittedAt = now;
      this.small = frame.track === "thumbnail";
      this.decode(chunk);
    } else if (this.references.broken && now - this.lastAskedAt > ASK_AGAIN_MS) {
      this.lastAskedAt = now;
      this.askForKeyFrame();
    }
    return true;
  }

  close(): void {
    this.closeDecoder();
    clearTimeout(this.timer);
    for (const picture of this.waiting.splice(0)) picture.close();
  }

  /** While a tile changes size both come, and the old one is shown for as long as it moves. */
  private isOtherSize({ stream }: Frame): boolean {
    const { references, admittedAt } = this;
    return (
      stream !== references.stream && !references.broken && performance.now() - admittedAt < ASK_AGAIN_MS
    );
  }

  private decode(chunk: EncodedVideoChunk): void {
    try {
      this.decoder?.decode(chunk);
    } catch (error) {
      this.fail(error as DOMException); // it is marked as a key frame, and is none
    }
  }

  /** Null: nothing can be shown until another key frame. */
  private prepareDecoder(codec: string | null): void {
    if (codec === null) this.unplayable = true;
    if (codec === this.codec) return;
    this.closeDecoder();
    this.codec = codec;
    if (codec === null) return;
    this.unplayable = false;
    this.decoder = new VideoDecoder({
      output: (picture) => this.keep(picture),
      error: (error) => this.fail(error),
    });
    // Hardware has few decoders to give, and a grid needs forty.
    this.decoder.configure({ codec, optimizeForLatency: true, hardwareAcceleration: "prefer-software" });
  }

  private keep(picture: VideoFrame): void {
    this.lastDecodedAt = performance.now();
    this.timeline.notePicture(picture.timestamp / 1000, this.lastDecodedAt + DISPLAY_MS);
    if (this.waiting.push(picture) > MAX_WAITING) this.waiting.shift()?.close();
    if (!this.onBeat(this.lastDecodedAt)) this.showWhatIsDue();
    else if (this.waiting.length === 1) this.awaitBeat(this.lastDecodedAt);
  }

  /** Lips cannot wait for the beat. */
  private onBeat(now: number): boolean {
    return this.small && this.timeline.speechDelay(now) === null;
  }

  private awaitBeat(after: number): void {
    clearTimeout(this.timer);
    const beat = Math.ceil(after / BEAT_MS) * BEAT_MS;
    this.timer = window.setTimeout(() => this.showOnBeat(beat), beat - performance.now());
  }

  /** One picture a beat evens out their arrivals by itself. More than one in hand would only be delay. */
  private showOnBeat(beat: number): void {
    while (this.waiting.length > 2) this.waiting.shift()!.close();
    this.show(this.waiting.shift()!);
    if (this.waiting[0]) this.awaitBeat(Math.max(beat + 1, performance.now()));
  }

  private showWhatIsDue(): void {
    clearTimeout(this.timer);
    const now = performance.now();
    const waitFor = ({ timestamp }: VideoFrame) =>
      timestamp / 1000 + this.timeline.pictureDelay(now) - DISPLAY_MS - now;
    while (this.waiting[1] && waitFor(this.waiting[1]) < 1) this.waiting.shift()?.close();
    if (this.waiting[0] && waitFor(this.waiting[0]) < 1) this.show(this.waiting.shift()!);
    if (this.waiting[0]) this.timer = window.setTimeout(() => this.showWhatIsDue(), waitFor(this.waiting[0]));
  }

  private fail(error: DOMException): void {
    this.closeDecoder();
    this.unplayable = error.name === "NotSupportedError";
    if (!this.unplayable) this.codec = null;
  }

  private closeDecoder(): void {
    if (this.decoder?.state === "configured") this.decoder.close();
    this.decoder = null;
    pictureRoom.release(this);
    this.references.reset();
  }
}
