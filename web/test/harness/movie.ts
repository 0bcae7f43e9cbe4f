// What an ordinary player, here ffmpeg, finds in a recording.

import { execFile } from "node:child_process";
import type { Person } from "./browser";

const SAMPLE_RATE = 8000;

/** As much as could be decoded: the file may still be growing. */
function decode(file: string, how: string): Promise<Buffer> {
  const flags = ["-v", "quiet", "-threads", "1", "-i", file, ...how.split(" "), "-"];
  return new Promise((done) =>
    execFile("ffmpeg", flags, { encoding: "buffer", maxBuffer: 1e9 }, (_, out) => done(out)),
  );
}

async function soundOf(file: string): Promise<Float32Array> {
  return new Float32Array(Uint8Array.from(await decode(file, `-vn -ar ${SAMPLE_RATE} -f f32le`)).buffer);
}

/** In seconds. */
export const lengthOf = async (file: string): Promise<number> => (await soundOf(file)).length / SAMPLE_RATE;

/** Whether that person's note is in a twentieth of a second anywhere. */
export async function heardIn(file: string, { hertz }: Person): Promise<boolean> {
  const [sound, count] = [await soundOf(file), SAMPLE_RATE / 20];
  for (let start = 0; start + count <= sound.length; start += count) {
    const along = (wave: typeof Math.sin) =>
      sound
        .subarray(start, start + count)
        .reduce((sum, x, i) => sum + x * wave((2 * Math.PI * hertz * i) / SAMPLE_RATE), 0);
    if ((2 * Math.hypot(along(Math.sin), along(Math.cos))) / count > 0.03) return true;
  }
  return false;
}

/** Whether that person's wall ever reaches from one side of the picture to the other. */
export async function wallIn(file: string, { rgb }: Person): Promise<boolean> {
  const pixels = await decode(file, "-an -vf crop=iw:ih/8:0:ih/8,scale=2:1,format=rgb24 -f rawvideo");
  for (let at = 0; at + 6 <= pixels.length; at += 6)
    if (pixels.subarray(at, at + 6).every((value, i) => Math.abs(value - rgb[i % 3]!) < 25)) return true;
  return false;
}

/** Whether that person's wall is ever in some part of the picture, as in a tile. */
export async function wallAnywhereIn(file: string, { rgb }: Person): Promise<boolean> {
  const pixels = await decode(file, "-an -vf fps=2,scale=32:18,format=rgb24 -f rawvideo");
  for (let at = 0; at + 3 <= pixels.length; at += 3)
    if (rgb.every((value, i) => Math.abs(value - pixels[at + i]!) < 25)) return true;
  return false;
}
