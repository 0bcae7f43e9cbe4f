import { FETCH_AGAIN_MS, scriptAt } from "../scripts";
import type { Layers } from "../capture/layers";
import { readPictures } from "../capture/read_track";
import type { OwnFrame } from "../node/model";
import { SCREEN_FPS } from "./format";
import type { ToWorker } from "./worker";

/** Sends a shared screen in small frames, at the rate that it is given. */
export class ScreenSender {
  failed = false;
  private readonly stopped = new AbortController();
  private worker?: Worker;
  /** Kept until a worker has shown that it runs, since a screen that stands still gives no other. */
  private newest: VideoFrame | null = null;
  private running = false;
  private kbps = 0;

  constructor(
    track: MediaStreamTrack,
    private readonly layers: Layers,
    private readonly send: (frame: OwnFrame) => void,
  ) {
    this.startWorker();
    void readPictures(track, SCREEN_FPS, this.stopped.signal, (lent) => {
      if (!this.running) this.keep(lent.clone());
      this.show(lent);
    });
  }

  /** Zero pauses it. */
  setTarget(kbps: number): void {
    this.tell({ kbps: (this.kbps = kbps) });
  }

  /** A viewer lacks some of the screen. */
  repeat(): void {
    this.tell({ asked: true });
  }

  stop(): void {
    this.stopped.abort();
    this.worker?.terminate();
    this.keep(null);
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
    this.worker.onmessage = ({ data }: MessageEvent<Uint8Array>) => {
      this.running = true;
      this.keep(null);
      if (this.kbps === 0 || this.stopped.signal.aborted) return;
      const info = { codec: "opaque", key: false, layer: 0, refersBack: this.layers.interject() } as const;
      this.send({ track: "video", ...info, capturedAt: performance.now(), data });
    };
    this.setTarget(this.kbps);
    if (this.newest) this.show(this.newest);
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
