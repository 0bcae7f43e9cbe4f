// Noise suppression by GTCRN, a small network that takes out clatter as well as a steady hum.

import type { Parts } from "./parts";

const PROCESSOR = "@sapphi-red/web-noise-suppressor/gtcrn";

export interface QuietProgram {
  script: () => string;
  wasm: Uint8Array<ArrayBuffer>;
}

export async function fetchQuiet(parts: Parts): Promise<QuietProgram> {
  const [script, wasm] = [await parts.script("quiet.js"), await parts.bytes("quiet.wasm")];
  // On the audio thread a failure to compile would be told to nobody, and leave only silence.
  await WebAssembly.compile(wasm);
  return { script, wasm };
}

/** A node that passes a voice and little else, 32 ms later. */
export async function makeQuieter(
  context: AudioContext,
  { script, wasm }: QuietProgram,
): Promise<AudioWorkletNode> {
  await context.audioWorklet.addModule(script());
  const mono = { channelCount: 1, channelCountMode: "explicit" } as const;
  return new AudioWorkletNode(context, PROCESSOR, {
    ...mono,
    processorOptions: { maxChannels: 1, wasmBinary: wasm.buffer },
  });
}
