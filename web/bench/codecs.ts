// What Chromium's encoders make of a clip of 1280x720 at 30 frames a second: web/run bench/codecs.ts CLIP CASE...
// A case is CODEC:LINES:KBPS:LAYERS:MODE, such as vp8:720:400:L1T3:constant. Each is scored against the whole clip's
// luma, by ffmpeg's PSNR.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { launch } from "../test/harness/browser";
import { execute, scratchFolder } from "../test/harness/nodes";
import { browserSeconds } from "./processor";
import { owning, report, sum } from "./script";

const [CLIP, ...CASES] = process.argv.slice(2) as [string, ...string[]];
const [FRAMES, FPS] = [330, 30];
const CODECS: Record<string, [name: string, fourCc: string]> = {
  vp8: ["vp8", "VP80"],
  vp9: ["vp09.00.31.08", "VP90"],
  av1: ["av01.0.05M.08", "AV01"],
  h264: ["avc1.42e01f", "H264"],
};

/** Runs in the page. Gives each frame's place in the clip, and its bytes. */
async function encode(config: VideoEncoderConfig): Promise<[number, number[]][]> {
  const { width, height, framerate } = config;
  const clip: Uint8Array[] = Reflect.get(window, "clip");
  const chunks: EncodedVideoChunk[] = [];
  const encoder = new VideoEncoder({ output: (chunk) => chunks.push(chunk), error: reportError });
  encoder.configure(config);
  for (const [place, pixels] of clip.entries()) {
    const timestamp = Math.round((place * 1e6) / framerate!);
    const picture = new VideoFrame(pixels, {
      format: "I420",
      codedWidth: width,
      codedHeight: height,
      timestamp,
    });
    encoder.encode(picture, { keyFrame: place % 300 === 0 });
    picture.close();
    while (encoder.encodeQueueSize > 1) await new Promise((go) => (encoder.ondequeue = go));
  }
  await encoder.flush();
  encoder.close();
  return chunks.map((chunk) => {
    const bytes = new Uint8Array(chunk.byteLength);
    chunk.copyTo(bytes);
    return [Math.round((chunk.timestamp * framerate!) / 1e6), [...bytes]];
  });
}

function ivf(fourCc: string, frames: [number, number[]][]): Buffer {
  const head = Buffer.alloc(32);
  head.write(`DKIF\0\0 \0${fourCc}`);
  head.writeUInt32LE(FPS, 16);
  head.writeUInt32LE(1, 20);
  const parts = frames.flatMap(([place, bytes]) => [
    Buffer.from(Uint32Array.of(bytes.length, place, 0).buffer),
    Buffer.from(bytes),
  ]);
  return Buffer.concat([head, ...parts]);
}

await owning(async (owner) => {
  const [page, folder] = [await (await launch(owner)).newPage(), scratchFolder()];
  const ffmpeg = (words: string) => execute("ffmpeg", ["-y", ...words.split(" ")], { cwd: folder });
  await page.route("**/*", (route) => route.fulfill({ body: "" }));
  await page.goto("http://localhost/");
  await page.setContent("<input type=file>");
  await ffmpeg(`-i ${CLIP} -frames:v ${FRAMES} whole.y4m`);
  for (const label of CASES) {
    const [codec, lines, kbps, scalabilityMode, bitrateMode] = label.split(":") as [string, ...string[]];
    const [width, height] = [(Number(lines) * 16) / 9, Number(lines)];
    await ffmpeg(`-i whole.y4m -vf scale=${width}:${height}:flags=area -f rawvideo ${lines}.yuv`);
    await page.setInputFiles("input", join(folder, `${lines}.yuv`));
    await page.evaluate(async (count) => {
      const all = new Uint8Array(await document.querySelector("input")!.files![0]!.arrayBuffer());
      const size = all.length / count;
      Reflect.set(
        window,
        "clip",
        Array.from({ length: count }, (_, i) => all.subarray(i * size, (i + 1) * size)),
      );
    }, FRAMES);
    const before = browserSeconds().all;
    const frames = await page.evaluate(encode, {
      codec: CODECS[codec]![0],
      width,
      height,
      bitrate: 1000 * Number(kbps),
      bitrateMode: bitrateMode as VideoEncoderBitrateMode,
      framerate: FPS,
      latencyMode: "realtime",
      scalabilityMode,
      hardwareAcceleration: "prefer-software",
      avc: { format: "annexb" },
    } as const);
    const cores = ((browserSeconds().all - before) * FPS) / FRAMES;
    writeFileSync(join(folder, "made.ivf"), ivf(CODECS[codec]![1], frames));
    await ffmpeg(`-i made.ivf -vf fps=${FPS},scale=1280:720:flags=bilinear -pix_fmt yuv420p made.y4m`);
    const { stderr } = await ffmpeg("-i made.y4m -i whole.y4m -lavfi psnr -f null -");
    const sizes = frames.map(([, bytes]) => bytes.length);
    report(label, {
      psnr_db: Number(stderr.match(/PSNR y:([\d.]+)/)![1]),
      kbps: (sum(sizes) * FPS) / FRAMES / 125,
      frames: frames.length,
      first_bytes: sizes[0]!,
      largest_bytes: Math.max(...sizes),
      cores,
    });
  }
});
