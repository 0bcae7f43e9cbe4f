// The sizes that frames claim, read from what real encoders write.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { PictureRoom } from "../src/play/picture_size";
import { execute, scratchFolder } from "./harness/nodes";

const [LARGEST, TOO_LARGE] = ["4096x2304", "4112x2304"];

async function encode(size: string, coding: string): Promise<Buffer> {
  const file = join(scratchFolder(), "picture");
  await execute("ffmpeg", [
    ...`-v error -f lavfi -i color=gray:s=${size} -frames:v 1 ${coding}`.split(" "),
    file,
  ]);
  return readFileSync(file);
}

const h264 = (size: string, flags = "") => encode(size, `-c:v libx264 -preset ultrafast ${flags}-f h264`);
const isBearable = (frame: { codec: "vp8" | "vp9" | "h264"; data: Uint8Array }) =>
  new PictureRoom().admits({}, frame);
const bears = (data: Uint8Array) => isBearable({ codec: "h264", data });

test("VP8 is held to the recorder's limit", async () => {
  for (const size of [LARGEST, TOO_LARGE]) {
    const data = (await encode(size, "-c:v libvpx -deadline realtime -f ivf")).subarray(44);
    assert.equal(isBearable({ codec: "vp8", data }), size === LARGEST);
  }
});

test("so is VP9, whose later frames may name sizes too", async () => {
  for (const size of [LARGEST, TOO_LARGE]) {
    const data = (
      await encode(size, "-c:v libvpx-vp9 -pix_fmt yuv420p -deadline realtime -cpu-used 8 -f ivf")
    ).subarray(44);
    assert.equal(isBearable({ codec: "vp9", data }), size === LARGEST);
  }
  const bearsBits = (bits: string) => {
    const data = Uint8Array.from(bits.replaceAll(" ", "").padEnd(128, "0").match(/.{8}/g)!, (each) =>
      parseInt(each, 2),
    );
    return isBearable({ codec: "vp9", data });
  };
  const [sync, references] = [(0x498342).toString(2).padStart(24, "0"), "0".repeat(8 + 12)];
  for (const side of [640, 5000]) {
    const size = (side - 1).toString(2).padStart(16, "0").repeat(2);
    assert.equal(bearsBits(`1000 0110 00 ${references} 000 ${size}`), side === 640, "a predicted frame");
    assert.equal(bearsBits(`1000 0101 1 ${sync} 00000000 ${size}`), side === 640, "a hidden intra frame");
    assert.ok(bearsBits(`1000 0111 ${references} 01 ${size}`), "one that takes a reference's size");
  }
  assert.ok(!bearsBits("1001 0110"), "another profile");
});

test("so is H.264, in every profile", async () => {
  for (const flags of ["", "-bf 2 ", "-x264-params cqm=jvt ", "-pix_fmt yuv444p ", "-flags +ildct "])
    for (const size of [LARGEST, TOO_LARGE])
      assert.equal(bears(await h264(size, flags)), size === LARGEST, `${size} ${flags}`);
});

test("a large size cannot hide behind a small one, or in a parameter set that cannot be read", async () => {
  const [small, large] = [await h264("64x64"), await h264(TOO_LARGE)];
  assert.ok(bears(small));
  assert.ok(!bears(Buffer.concat([small, large])));
  assert.ok(!bears(small.subarray(0, 9)));
  assert.ok(!bears(Buffer.concat([small.subarray(0, 6), Buffer.of(0, 0, 3), small.subarray(8)])));
});

test("only a few cameras at once may be larger than 1080 lines, and any number may be that", async () => {
  const room = new PictureRoom();
  const decoders = Array.from({ length: 40 }, () => ({}));
  const admitted = (data: Uint8Array) =>
    decoders.filter((each) => room.admits(each, { codec: "h264", data }));
  const [usual, large] = [await h264("1920x1080"), await h264(LARGEST)];
  assert.equal(admitted(large).length, 3);
  assert.equal(admitted(large).length, 3);
  assert.equal(admitted(usual).length, 40);
  room.release(decoders[0]!);
  assert.ok(room.admits(decoders[39]!, { codec: "h264", data: large }));
});

test("the pictures that H.264 keeps to refer to count as well, and so does their depth", async () => {
  const count = (data: Uint8Array) => {
    const room = new PictureRoom();
    const decoders = Array.from({ length: 40 }, () => ({}));
    const admitted = decoders.filter((each) => room.admits(each, { codec: "h264", data }));
    room.release(decoders[0]!);
    assert.equal(room.admits({}, { codec: "h264", data }), admitted.length > 0);
    return admitted.length;
  };
  assert.equal(count(await h264("1920x1080", "-refs 4 ")), 40);
  assert.equal(count(await h264("1280x720", "-refs 16 ")), 40);
  assert.equal(count(await h264("1920x1080", "-refs 16 ")), 18);
  assert.equal(count(await h264(LARGEST, "-refs 16 ")), 2);
  assert.equal(count(await h264(LARGEST, "-refs 16 -pix_fmt yuv444p10le ")), 0);
});
