// Encodes a shared screen and paces its frames, as screen.js. A worker leaves the page's thread to the speech,
// and its timers keep time while the tab is hidden, as a sharer's mostly is.

import { fit } from "../capture/video_plan";
import { ScreenEncoder } from "./encoder";
import { blocksOf, MAX_SIDE_PX, SCREEN_FPS } from "./format";

export type ToWorker = { picture: VideoFrame } | { kbps: number } | { asked: true } | { afresh: true };

export type FromWorker = Uint8Array | "moving";

const tell = (message: FromWorker): void => postMessage(message);

// A pointer or a clock changes fewer of the blocks.
const MOVING_SHARE = 0.08;
const MAX_PIXELS = 1920 * 1200;
// A frame holds this much of the rate, so that any line which carries the rate carries each frame in time.
const FRAME_MS = 50;
const MIN_FRAME_BYTES = 1500;
// Repeats that nobody has asked for take this share of the rate.
const IDLE_SHARE = 0.25;

let newest: VideoFrame | null = null;
let encoder: ScreenEncoder | null = null;
let kbps = 0;
// What movement has taken, and is now owed to the blocks that stand still. So each gets half of the rate.
let owedBytes = 0;

onmessage = ({ data }: MessageEvent<ToWorker>) => {
  if ("kbps" in data) kbps = data.kbps;
  if ("asked" in data) encoder?.schedule.askForAll();
  if ("afresh" in data) [encoder, owedBytes] = [null, 0];
  if ("picture" in data) {
    newest?.close();
    newest = data.picture;
  }
};

function look(picture: VideoFrame): void {
  const { displayWidth: width, displayHeight: height } = picture;
  const pixels = Math.min(MAX_PIXELS, width * height * (MAX_SIDE_PX / Math.max(width, height)) ** 2);
  const size = pixels < width * height ? fit(width, height, pixels) : { width, height };
  if (encoder?.size.width !== size.width || encoder.size.height !== size.height)
    encoder = new ScreenEncoder(size);
  encoder.look(picture);
  if (encoder.schedule.changed.length > MOVING_SHARE * blocksOf(size)) tell("moving");
  picture.close();
}

async function run(): Promise<void> {
  let [lookAt, idleAt] = [0, 0];
  for (let at = 0; ; await new Promise((resume) => setTimeout(resume, at - performance.now()))) {
    const now = performance.now();
    at = now + FRAME_MS;
    if (kbps === 0) continue;
    if (newest && now >= lookAt && owedBytes <= 0 && !encoder?.schedule.changed.length) {
      look(newest);
      [newest, lookAt] = [null, now + 1000 / SCREEN_FPS];
    }
    if (!encoder) continue;
    const moving = encoder.schedule.changed.length > 0;
    const idle = encoder.schedule.queue(now)[0]?.idle ?? true;
    if (idle) owedBytes = 0;
    if (idle && now < idleAt) continue;
    const rate = kbps;
    const frame = await encoder.next(Math.max(MIN_FRAME_BYTES, (rate * FRAME_MS) / 8));
    if (!frame) continue;
    tell(frame);
    const takesMs = (8 * frame.length) / rate;
    at = now + takesMs;
    if (idle) idleAt = now + takesMs / IDLE_SHARE;
    else if (encoder) owedBytes = Math.max(0, owedBytes + (moving ? frame.length : -frame.length));
  }
}

run().catch(reportError);
