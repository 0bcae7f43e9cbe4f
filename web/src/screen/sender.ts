import { scriptAt } from "../scripts";
import type { Layers } from "../capture/layers";
import { readPictures } from "../capture/read_track";
import type { OwnFrame } from "../node/model";
import { SCREEN_FPS } from "./format";
import type { ToWorker } from "./worker";

/** Sends a shared screen in small frames, at the rate that it is given. */
export class ScreenSender {
  failed = false;
  private readonly stopped = new AbortController();
  private readonly worker = new Worker(scriptAt("screen.js"), { type: "module" });
  private kbps = 0;

  constructor(track: MediaStreamTrack, layers: Layers, send: (frame: OwnFrame) => void) {
    this.worker.onerror = () => (this.failed = true);
    this.worker.onmessage = ({ data }: MessageEvent<Uint8Array>) => {
      if (this.kbps === 0 || this.stopped.signal.aborted) return;
      const info = { codec: "opaque", key: false, layer: 0, refersBack: layers.interject() } as const;
      send({ track: "video", ...info, capturedAt: performance.now(), data });
    };
    void readPictures(track, SCREEN_FPS, this.stopped.signal, (lent) => {
      const picture = lent.clone();
      this.tell({ picture }, [picture]);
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
    this.worker.terminate();
  }

  private tell(message: ToWorker, transfer: Transferable[] = []): void {
    this.worker.postMessage(message, transfer);
  }
}
