import { FETCH_AGAIN_MS, scriptAt } from "../scripts";
import type { Layers } from "../capture/layers";
import { mixDown, readPictures, readSound } from "../capture/read_track";
import { FPS } from "../capture/video_plan";
import { VideoSender, type VideoTerms } from "../capture/video_sender";
import { levelOf } from "../capture/voice_gate";
import type { OwnFrame, Size } from "../node/model";
import { Signal } from "../signal";
import { ClipSense } from "./clip_sense";
import { CLIP_MARK, SCREEN_FPS, writeScreenFrame } from "./format";
import type { FromWorker, ToWorker } from "./worker";

const MARK_EVERY_MS = 400;
const AUDIBLE_DB = -55;

/** Sends a shared screen at the rate that it is given: a document in small frames of blocks, and a clip as video. */
export class ScreenSender {
  failed = false;
  readonly sense = new ClipSense();
  /** It has begun or ceased to send a clip. */
  readonly turned = new Signal();
  private clip: VideoSender | null = null;
  private clipShownAt = -Infinity;
  private markedAt = -Infinity;
  private reading = new AbortController();
  /** Of a clip, for when it has stopped and gives no other. */
  private lastOfClip: VideoFrame | null = null;
  private readonly stopped = new AbortController();
  private worker?: Worker;
  /** Kept until a worker has shown that it runs, since a screen that stands still gives no other. */
  private newest: VideoFrame | null = null;
  private running = false;
  private kbps = 0;

  constructor(
    private readonly track: MediaStreamTrack,
    sound: MediaStreamTrack | null,
    private readonly layers: Record<Size, Layers>,
    private readonly send: (frame: OwnFrame) => void,
    private readonly terms: () => VideoTerms,
  ) {
    this.startWorker();
    this.read(SCREEN_FPS);
    const { signal } = this.stopped;
    if (sound)
      void readSound(sound, signal, (lent) => {
        if (levelOf(mixDown(lent)) > AUDIBLE_DB) this.sense.sound.note(performance.now());
        this.review();
      });
    const timer = setInterval(() => this.review(), MARK_EVERY_MS / 2);
    signal.addEventListener("abort", () => clearInterval(timer));
  }

  /** Its pictures take the place of the camera's. */
  get isClip(): boolean {
    return this.clip !== null;
  }

  /** Zero pauses it. */
  setTarget(kbps: number): void {
    this.kbps = kbps;
    this.tell({ kbps: this.clip ? 0 : kbps });
  }

  /** A viewer lacks some of the screen. */
  repeat(): void {
    this.tell({ asked: true });
    this.clip?.requestKeyFrame("video");
  }

  stop(): void {
    for (const each of [this.stopped, this.reading]) each.abort();
    this.worker?.terminate();
    this.clip?.stop();
    this.lastOfClip?.close();
    this.keep(null);
  }

  private read(fps: number): void {
    this.reading.abort();
    this.reading = new AbortController();
    void readPictures(this.track, fps, this.reading.signal, (lent, at) => {
      this.review();
      if (this.clip) return this.showClip(this.clip, lent, at);
      if (!this.running) this.keep(lent.clone());
      this.show(lent);
    });
  }

  /** Sound and pictures call it too, since a hidden page's timers are slow. */
  private review(): void {
    const now = performance.now();
    if (this.stopped.signal.aborted) return;
    if (this.sense.isClip(now) !== this.isClip) this.turn();
    if (!this.clip || now - this.markedAt < MARK_EVERY_MS) return;
    this.markedAt = now;
    this.sendBlocks(writeScreenFrame(CLIP_MARK));
    // A clip that stands still gives no pictures, and a latecomer needs one.
    if (this.lastOfClip && now - this.clipShownAt > MARK_EVERY_MS)
      this.showClip(this.clip, this.lastOfClip, now);
  }

  private turn(): void {
    this.clip?.stop();
    this.clip = this.clip ? null : new VideoSender(this.layers, this.send);
    this.markedAt = -Infinity;
    this.tell({ afresh: true });
    if (this.lastOfClip) this.show(this.lastOfClip);
    this.lastOfClip?.close();
    this.lastOfClip = null;
    const fps = this.clip ? FPS : SCREEN_FPS;
    this.track.applyConstraints({ frameRate: { max: fps } }).catch(console.warn);
    this.read(fps);
    this.turned.raise();
  }

  private showClip(clip: VideoSender, lent: VideoFrame, capturedAt: number): void {
    const kept = lent.clone();
    clip.take(lent, capturedAt, this.terms());
    this.lastOfClip?.close();
    [this.lastOfClip, this.clipShownAt] = [kept, performance.now()];
  }

  private startWorker(): void {
    if (this.stopped.signal.aborted) return;
    const tryAgain = () => {
      this.worker?.terminate();
      setTimeout(() => this.startWorker(), FETCH_AGAIN_MS);
    };
    try {
      this.worker = new Worker(scriptAt("screen.js"), { type: "module" });
    } catch {
      return tryAgain();
    }
    this.worker.onerror = (event) => {
      // Any other event says that the script could not be fetched.
      if (event instanceof ErrorEvent) return void (this.failed = true);
      tryAgain();
    };
    this.worker.onmessage = ({ data }: MessageEvent<FromWorker>) => {
      if (data === "moving") return this.sense.motion.note(performance.now());
      this.running = true;
      this.keep(null);
      if (!this.clip) this.sendBlocks(data);
    };
    this.setTarget(this.kbps);
    if (this.newest) this.show(this.newest);
  }

  private sendBlocks(data: Uint8Array): void {
    if (this.kbps === 0 || this.stopped.signal.aborted) return;
    const info = {
      codec: "opaque",
      key: false,
      layer: 0,
      refersBack: this.layers.video.interject(),
    } as const;
    this.send({ track: "video", ...info, capturedAt: performance.now(), data });
  }

  private keep(picture: VideoFrame | null): void {
    this.newest?.close();
    this.newest = picture;
  }

  private show(lent: VideoFrame): void {
    if (!this.worker) return;
    const picture = lent.clone();
    this.tell({ picture }, [picture]);
  }

  private tell(message: ToWorker, transfer: Transferable[] = []): void {
    this.worker?.postMessage(message, transfer);
  }
}
