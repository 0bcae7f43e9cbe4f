import type { FromBlur, ToBlur } from "./blur_worker";
import type { Parts } from "./parts";

// Starting includes compiling 9 MB of WebAssembly.
const HUNG_AFTER_MS = { starting: 60_000, picture: 10_000 };

export interface BlurProgram {
  script: () => string;
  wasm: Uint8Array<ArrayBuffer>;
  model: Uint8Array;
}

export const fetchBlur = async (parts: Parts): Promise<BlurProgram> => ({
  script: await parts.script("blur.js"),
  model: await parts.bytes("blur.model"),
  wasm: await parts.bytes("blur.wasm"),
});

/** Blurs the background of one camera. No picture passes unblurred: one that it has no time for is left out. */
export class Blur {
  /** What it gives, for the user's own eyes. */
  readonly preview: MediaStreamTrack;
  private readonly pen = document.createElement("canvas").getContext("2d", { alpha: false })!;
  private readonly worker: Worker;
  /** Null while the worker is free. */
  private busy: { until: number; give?: (lent: VideoFrame) => void } | null;

  constructor(
    { script, wasm, model }: BlurProgram,
    private readonly fail: (error: unknown) => void,
  ) {
    this.preview = this.pen.canvas.captureStream().getTracks()[0]!;
    this.worker = new Worker(script());
    this.worker.onerror = (event) => (event.preventDefault(), fail(event));
    this.worker.onmessage = ({ data }: MessageEvent<FromBlur>) => this.finish(data);
    this.worker.postMessage({ wasm, model } satisfies ToBlur);
    this.busy = { until: performance.now() + HUNG_AFTER_MS.starting };
  }

  /** Both pictures are only lent. */
  take(lent: VideoFrame, give: (lent: VideoFrame) => void): void {
    if (this.busy && performance.now() > this.busy.until) return this.fail(new Error("the blur has hung"));
    if (this.busy) return;
    const picture = lent.clone();
    this.worker.postMessage({ picture } satisfies ToBlur, [picture]);
    this.busy = { until: performance.now() + HUNG_AFTER_MS.picture, give };
  }

  stop(): void {
    this.worker.terminate();
    this.worker.onmessage = this.worker.onerror = null;
    this.preview.stop();
  }

  private finish(answer: FromBlur): void {
    const give = this.busy?.give;
    this.busy = null;
    if (answer === "ready") return;
    try {
      const { canvas } = this.pen;
      if (canvas.width !== answer.displayWidth) canvas.width = answer.displayWidth;
      if (canvas.height !== answer.displayHeight) canvas.height = answer.displayHeight;
      this.pen.drawImage(answer, 0, 0);
      give?.(answer);
    } finally {
      answer.close();
    }
  }
}
