// Voices that can be told apart, and an ear that tells them apart in what a page sends to its loudspeaker.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { request } from "../../src/node/messages";
import { openFeed } from "../../test/harness/feeds";
import type { MemberNode } from "../../test/harness/guests";
import { execute, scratchFolder } from "../../test/harness/nodes";
import type { Owner } from "../../test/harness/patience";

/** The four who talk by turns, and then the one in the field. At 8 kbit/s Opus keeps only a voice's pitch steady. */
export const PITCHES = [300, 450, 600, 750, 200];
export const [TURN_MS, BLOCK_MS] = [3000, 20];
const SPEAKERS = ["slt", "rms", "awb", "kal16", "slt"];
const AMPLITUDE = 0.25;
const PACKET_BYTES = 80;

/** When a block of sound was played, and which of the voices it held at half their loudness or more. */
export type Block = [at: number, voices: boolean[]];

declare global {
  interface Window {
    blocks: Block[];
  }
}

/** A note over noise, without which an encoder would need less than it does for speech. */
async function record(voice: number, name: string, coding: string): Promise<string> {
  const file = join(scratchFolder(), name);
  const note = `aevalsrc='${AMPLITUDE}*sin(2*PI*${PITCHES[voice]}*t)+0.06*(random(0)-0.5)':s=48000`;
  const words = "The north road is open as far as the ford and six trucks with water left this morning";
  const sound = process.env.SPEECH ? `flite=text='${words}':voice=${SPEAKERS[voice]},aresample=48000` : note;
  await execute("ffmpeg", [
    "-v",
    "error",
    "-f",
    "lavfi",
    "-i",
    sound,
    "-t",
    String(TURN_MS / 1000),
    ...coding.split(" "),
    file,
  ]);
  return file;
}

export const microphoneFlag = async (): Promise<string> =>
  `--use-file-for-fake-audio-capture=${await record(4, "voice.wav", "-c:a pcm_s16le")}`;

/** Runs in the page. The browser would remove a steady note as noise. */
export function keepNotes(): void {
  if (!isSecureContext) return;
  const get = navigator.mediaDevices.getUserMedia.bind(navigator.mediaDevices);
  const audio = { noiseSuppression: false, echoCancellation: false, autoGainControl: false };
  navigator.mediaDevices.getUserMedia = (asked): Promise<MediaStream> =>
    get(asked?.audio ? { audio } : asked);
}

/** Runs in the page. Firefox cannot take its microphone from a file, so the same voice is made here. */
export function humInstead(hertz: number): void {
  navigator.mediaDevices.getUserMedia = async (): Promise<MediaStream> => {
    const context = new AudioContext({ sampleRate: 48_000 });
    const buffer = new AudioBuffer({ length: 3 * 48_000, sampleRate: 48_000 });
    const sample = (_: number, i: number): number =>
      0.25 * Math.sin((2 * Math.PI * hertz * i) / 48_000) + 0.06 * (Math.random() - 0.5);
    buffer.copyToChannel(new Float32Array(buffer.length).map(sample), 0);
    const voice = new AudioBufferSourceNode(context, { buffer, loop: true });
    const outlet = new MediaStreamAudioDestinationNode(context);
    voice.connect(outlet);
    voice.start();
    return outlet.stream;
  };
}

/** They follow each other without a pause. Returns when the first began. */
export async function talkByTurns(owner: Owner, nodes: MemberNode[]): Promise<number> {
  const talkers = await Promise.all(
    nodes.map(async (node, voice) => ({
      packets: readFileSync(
        await record(voice, "voice.raw", "-c:a libopus -b:a 32k -vbr off -map 0 -f data"),
      ),
      publish: await openFeed(owner, node, [request.setMicrophone(true)]),
    })),
  );
  const [began, perTurn] = [performance.now(), TURN_MS / BLOCK_MS];
  const info = { track: "speech", codec: "opus", key: true, layer: 0, refersBack: 0 } as const;
  let sent = 0;
  const timer = setInterval(() => {
    for (const now = performance.now(); began + (sent + 1) * BLOCK_MS <= now; sent++) {
      const { packets, publish } = talkers[Math.floor(sent / perTurn) % talkers.length]!;
      const data = packets.subarray((sent % perTurn) * PACKET_BYTES).subarray(0, PACKET_BYTES);
      publish({ ...info, capturedAt: began + sent * BLOCK_MS, data }, now);
    }
  }, 4);
  owner.after(() => clearInterval(timer));
  return Date.now();
}

/** From now on the page keeps its `blocks`. */
export function listenTo(page: Page): Promise<void> {
  const worklet = `registerProcessor("ear", class extends AudioWorkletProcessor {
    samples = [];
    process([[input = new Float32Array(128)]]) {
      if (this.samples.push(...input) < ${48 * BLOCK_MS}) return true;
      const block = this.samples.splice(0, ${48 * BLOCK_MS});
      const part = (hertz, wave) => block.reduce((sum, x, i) => sum + x * wave(2 * Math.PI * hertz * i / sampleRate), 0);
      const amplitude = (hertz) => 2 * Math.hypot(part(hertz, Math.sin), part(hertz, Math.cos)) / block.length;
      this.port.postMessage([Date.now(), [${PITCHES.join()}].map((hertz) => amplitude(hertz) > ${AMPLITUDE / 2})]);
      return true;
    }
  })`;
  return page.evaluate((worklet) => {
    window.blocks = [];
    let tapped: AnalyserNode | undefined;
    const tap = async (output: AnalyserNode): Promise<void> => {
      await output.context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(worklet)}`);
      const ear = new AudioWorkletNode(output.context, "ear", { numberOfOutputs: 0 });
      ear.port.onmessage = ({ data }: MessageEvent<Block>): number => window.blocks.push(data);
      output.connect(ear);
    };
    // A page opens its output anew if the buffer runs dry.
    setInterval(() => window.ear !== tapped && void tap((tapped = window.ear!)), 100);
  }, worklet);
}
