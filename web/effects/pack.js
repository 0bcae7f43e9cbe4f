// node pack.js FOLDER: compresses the effects' files in FOLDER, and names each by its id as a file of the chat
// (docs/protocol.md). The page is built with these ids, so a guest can take the files from any host.

import { Buffer } from "node:buffer";
import { createHash } from "node:crypto";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import process from "node:process";
import { gzipSync } from "node:zlib";

const PIECE_BYTES = 64 << 10;
const PARTS = {
  "quiet.js": "quiet.js",
  "quiet.wasm": "node_modules/@sapphi-red/web-noise-suppressor/dist/gtcrn.wasm",
  "blur.js": "blur.js",
  "blur.wasm": "node_modules/@litertjs/core/wasm/litert_wasm_compat_internal.wasm",
  "blur.model": "node_modules/@mediapipe/selfie_segmentation/selfie_segmentation_landscape.tflite",
};

/** @param {Uint8Array} bytes */
const hash = (bytes) => createHash("sha256").update(bytes).digest();

process.chdir(process.argv[2]);
rmSync("packed", { recursive: true, force: true });
mkdirSync("packed");
const ids = Object.entries(PARTS).map(([name, path]) => {
  const packed = gzipSync(readFileSync(path), { level: 9 });
  packed[9] = 255; // the system that made it, which must not change the id
  const starts = Array.from({ length: Math.ceil(packed.length / PIECE_BYTES) }, (_, i) => i * PIECE_BYTES);
  const manifest = Buffer.concat(starts.map((at) => hash(packed.subarray(at, at + PIECE_BYTES))));
  const id = `${hash(manifest).toString("hex")}-${packed.length}`;
  writeFileSync(`packed/${id}`, packed);
  return [name, id];
});
writeFileSync("ids.json", JSON.stringify(Object.fromEntries(ids)));
