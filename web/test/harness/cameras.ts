// Cameras that need no browser, and a judge of what a page makes of them that believes nothing that it says.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { request } from "../../src/node/messages";
import type { Size } from "../../src/node/model";
import { openFeed } from "./feeds";
import type { MemberNode } from "./guests";
import { execute, scratchFolder } from "./nodes";
import type { Owner } from "./patience";

export interface Footage {
  codec: "vp8" | "vp9";
  fps: number;
  kbps: number;
  frames: Buffer[];
}

export interface Reels {
  video: Footage;
  thumbnail?: Footage;
}

interface Sent {
  at: number;
  data: Buffer;
}

/** Two seconds, with one key frame. */
export async function shoot(
  size: string,
  fps: number,
  kbps: number,
  codec: Footage["codec"] = "vp8",
): Promise<Footage> {
  const file = join(scratchFolder(), "footage.ivf");
  const rate = ["-b:v", "-minrate", "-maxrate"].flatMap((flag) => [flag, `${kbps}k`]);
  const encoder = codec === "vp8" ? "libvpx" : "libvpx-vp9 -cpu-used 7";
  const coding = `-t 2 -c:v ${encoder} -deadline realtime -lag-in-frames 0 -g 999 -bufsize ${kbps / 2}k -max-intra-rate 500`;
  await execute("ffmpeg", [
    "-v",
    "error",
    "-f",
    "lavfi",
    "-i",
    `testsrc2=s=${size}:r=${fps}`,
    ...coding.split(" "),
    ...rate,
    file,
  ]);
  const bytes = readFileSync(file);
  const frames = [];
  for (let at = 32; at < bytes.length; at += 12 + bytes.readUInt32LE(at))
    frames.push(bytes.subarray(at + 12, at + 12 + bytes.readUInt32LE(at)));
  return { codec, fps, kbps, frames };
}

/** A frame as a page gave it to a player: which camera and frame it claims to be, a hash, and the time. */
type Sighting = [camera: number, number: number, hash: number, at: number, decoded: boolean];

declare global {
  interface Window {
    sightings: Sighting[];
  }
}

/** Runs in the page, before its own script. */
export function installWitness(): void {
  window.sightings = [];
  const sightingOf = new WeakMap<EncodedVideoChunk, Sighting>();
  const decode = VideoDecoder.prototype.decode;
  VideoDecoder.prototype.decode = function (chunk) {
    sightingOf.get(chunk)![4] = true;
    decode.call(this, chunk);
  };
  window.EncodedVideoChunk = new Proxy(EncodedVideoChunk, {
    construct(Chunk, [init]) {
      const data: Uint8Array = init.data;
      const label = new DataView(data.buffer, data.byteOffset + data.length - 8);
      let hash = 0;
      for (let i = 0; i < data.length; i++) hash = (Math.imul(hash, 31) + data[i]!) | 0;
      const sighting: Sighting = [label.getUint32(0), label.getUint32(4), hash, Date.now(), false];
      const chunk = new Chunk(init);
      window.sightings.push(sighting);
      sightingOf.set(chunk, sighting);
      return chunk;
    },
  });
}

function labelled(frames: Buffer[], camera: number, number: number): Buffer {
  const label = Buffer.alloc(8);
  label.writeInt32BE(camera, 0);
  label.writeUInt32BE(number, 4);
  return Buffer.concat([frames[number % frames.length]!, label]);
}

export class Cameras {
  /** By camera and number. */
  private readonly sent: Sent[][] = [];
  /** The size that a page with small tiles takes. A frame of the other counts as wrong. */
  private readonly judged: Size;

  constructor(private readonly footage: Reels) {
    this.judged = footage.thumbnail ? "thumbnail" : "video";
  }

  /** Each frame of VP8 ends in its camera's number and its own, which a decoder ignores. */
  async add(owner: Owner, node: MemberNode, footage = this.footage): Promise<void> {
    const { video, thumbnail } = footage;
    const publish = await openFeed(owner, node, [
      request.setThumbnail(1.3 * (thumbnail?.kbps ?? 0)),
      request.setCamera({ minKbps: video.kbps, maxKbps: 1.3 * video.kbps }),
    ]);

    for (const [track, { codec, fps, frames }] of Object.entries(footage) as [Size, Footage][]) {
      const sent: Sent[] = [];
      const camera = (track === this.judged ? this.sent.push(sent) : 0) - 1;
      const startedAt = performance.now();
      let timer: NodeJS.Timeout;
      // A timer that only repeats would fall behind on a busy machine.
      const awaitNext = () =>
        (timer = setTimeout(send, startedAt + (1000 * (sent.length + 1)) / fps - performance.now()));
      const send = () => {
        const place = sent.length % frames.length;
        const data = codec === "vp8" ? labelled(frames, camera, sent.length) : frames[place]!;
        const now = performance.now();
        sent.push({ at: Date.now(), data });
        const info = { key: place === 0, layer: 0, codec, refersBack: Number(place > 0) } as const;
        publish({ ...info, track, capturedAt: now, data }, now);
        awaitNext();
      };
      awaitNext();
      owner.after(() => clearTimeout(timer));
    }
  }

  /** The next camera is one that has sent the same video on these dates, from sending_page.ts. */
  addSentElsewhere(dates: number[]): void {
    const camera = this.sent.length;
    this.sent.push(
      dates.map((at, number) => ({ at, data: labelled(this.footage.video.frames, camera, number) })),
    );
  }

  /** How many frames each camera has sent. */
  mark(): number[] {
    return this.sent.map(({ length }) => length);
  }

  /** Promises 1 and 2 over all the sightings, and for each camera the share of its frames between two marks that were played. */
  judge(sightings: Sighting[], deadlineMs: number, from: number[], to: number[]) {
    const verdict = { wrong: 0, misordered: 0, late: 0, delaysMs: [] as number[] };
    const [last, played] = [from.map(() => -1), from.map(() => 0)];
    for (const [camera, number, hash, at, decoded] of sightings) {
      const sent = this.sent[camera]?.[number];
      if (!sent || sent.data.reduce((sum, byte) => (Math.imul(sum, 31) + byte) | 0, 0) !== hash) {
        verdict.wrong++;
        continue;
      }
      verdict.misordered += Number(number <= last[camera]!);
      // A player's last look at the clock comes after the sighting. What it then drops is missed, not late.
      const overdue = at - sent.at > deadlineMs;
      verdict.late += Number(overdue && decoded);
      last[camera] = number;
      if (overdue || number < from[camera]! || number >= to[camera]!) continue;
      played[camera]!++;
      verdict.delaysMs.push(at - sent.at);
    }
    return { ...verdict, shares: played.map((count, camera) => count / (to[camera]! - from[camera]!)) };
  }
}
