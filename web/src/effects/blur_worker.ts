// Blurs all of a camera's picture but the people in it, as blur.js. MediaPipe's selfie model finds them, run by LiteRT
// on the processor, so that it needs no graphics card. An error ends the worker's use: see blur.ts.

import { type CompiledModel, loadAndCompile, loadLiteRt, Tensor } from "litert";
import makeRuntime from "litert-runtime";

export type ToBlur = { wasm: Uint8Array<ArrayBuffer>; model: Uint8Array } | { picture: VideoFrame };
export type FromBlur = "ready" | VideoFrame;

// The model's own.
const [WIDTH, HEIGHT] = [256, 144];
// Finding the people takes most of the time, and they move little in this.
const MASK_LASTS_MS = 60;
// The model's confidence is stretched between these, for an edge that is soft but narrow.
const EDGE = { from: 0.4, to: 0.75 };
// The background is averaged over squares of so many of the model's pixels, which leaves no letter or face to be made out.
const CELL = 8;
const [COLUMNS, ROWS] = [WIDTH / CELL, HEIGHT / CELL];

const penOf = (width: number, height: number) =>
  new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true })!;
const [small, mask] = [penOf(WIDTH, HEIGHT), penOf(WIDTH, HEIGHT)];
const [coarse, soft] = [penOf(COLUMNS, ROWS), penOf(COLUMNS / 2, ROWS / 2)];
const [colours, cover] = [new Float32Array(WIDTH * HEIGHT * 3), new ImageData(WIDTH, HEIGHT)];
let whole = penOf(2, 2);
let maskedAt = -Infinity;
let model: CompiledModel;

const tell = (message: FromBlur, transfer: Transferable[] = []): void => postMessage(message, { transfer });

async function start(wasm: Uint8Array<ArrayBuffer>, file: Uint8Array): Promise<void> {
  const module = await WebAssembly.compile(wasm);
  const instantiateWasm = (imports: WebAssembly.Imports, done: (instance: WebAssembly.Instance) => void) =>
    void WebAssembly.instantiate(module, imports).then(done, reportError);
  const quietly = () => {};
  // LiteRT would fetch its runtime, which is in this bundle already.
  Object.assign(self, {
    importScripts: quietly,
    ModuleFactory: makeRuntime,
    Module: { instantiateWasm, printErr: quietly },
  });
  await loadLiteRt("runtime.js");
  model = await loadAndCompile(file, { accelerator: "wasm" });
  tell("ready");
}

const stretch = (pen: OffscreenCanvasRenderingContext2D, from: CanvasImageSource): void =>
  pen.drawImage(from, 0, 0, pen.canvas.width, pen.canvas.height);

/** A browser that shrinks a picture may only pick some of its pixels. */
function averaged(pixels: Uint8ClampedArray): ImageData {
  const sums = new Uint32Array(COLUMNS * ROWS * 4);
  for (let y = 0, from = 0; y < HEIGHT; y++)
    for (let x = 0; x < WIDTH; x++) {
      const to = 4 * (Math.floor(y / CELL) * COLUMNS + Math.floor(x / CELL));
      for (let channel = 0; channel < 4; channel++) sums[to + channel]! += pixels[from++]!;
    }
  return new ImageData(
    Uint8ClampedArray.from(sums, (sum) => sum / CELL ** 2),
    COLUMNS,
  );
}

/** Leaves in `mask` the blurred background, with holes where people are. */
async function findPeople(): Promise<void> {
  stretch(small, whole.canvas);
  const { data } = small.getImageData(0, 0, WIDTH, HEIGHT);
  for (let from = 0, to = 0; from < data.length; from++) if (from % 4 < 3) colours[to++] = data[from]! / 255;
  const input = new Tensor(colours, [1, HEIGHT, WIDTH, 3]);
  const [output] = await model.run([input]);
  const isPerson = output!.toTypedArray();
  for (let i = 0; i < WIDTH * HEIGHT; i++)
    cover.data[4 * i + 3] = (255 * (EDGE.to - isPerson[i]!)) / (EDGE.to - EDGE.from);
  for (const tensor of [input, output!]) tensor.delete();

  coarse.putImageData(averaged(data), 0, 0);
  // Down and up again, or the squares would show.
  stretch(soft, coarse.canvas);
  stretch(coarse, soft.canvas);
  mask.putImageData(cover, 0, 0);
  mask.globalCompositeOperation = "source-in";
  stretch(mask, coarse.canvas);
}

async function blur(picture: VideoFrame): Promise<void> {
  const { displayWidth: width, displayHeight: height, timestamp } = picture;
  if (whole.canvas.width !== width || whole.canvas.height !== height)
    [whole, maskedAt] = [penOf(width, height), -Infinity];
  stretch(whole, picture);
  picture.close();
  if (performance.now() - maskedAt > MASK_LASTS_MS) {
    maskedAt = performance.now();
    await findPeople();
  }
  stretch(whole, mask.canvas);
  const blurred = new VideoFrame(whole.canvas, { timestamp, alpha: "discard" });
  tell(blurred, [blurred]);
}

onmessage = ({ data }: MessageEvent<ToBlur>) =>
  void ("picture" in data ? blur(data.picture) : start(data.wasm, data.model)).catch(reportError);
