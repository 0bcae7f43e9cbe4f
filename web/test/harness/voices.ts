// A microphone that needs no browser, and an ear that says how much of its note was played.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { request } from "../../src/node/messages";
import { openFeed } from "./feeds";
import type { MemberNode } from "./guests";
import { execute, scratchFolder } from "./nodes";
import type { Owner } from "./patience";

const PACKET_MS = 20;
const PACKET_BYTES = 80;

declare global {
  interface Window {
    /** Milliseconds of the loudspeaker's time in which the note was at its full strength. */
    noteHeardMs: number;
  }
}

/** One second of a steady note at 0.3 of full scale, as Opus packets that can be looped. */
export async function recordNote(hertz: number): Promise<Buffer[]> {
  const file = join(scratchFolder(), "note.opus");
  const coding = `-t 3 -c:a libopus -b:a ${(8 * PACKET_BYTES) / PACKET_MS}k -vbr off -map 0 -f data`;
  const note = `aevalsrc=0.3*sin(2*PI*${hertz}*t):s=48000`;
  await execute("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", note, ...coding.split(" "), file]);
  const [bytes, count] = [readFileSync(file), 1000 / PACKET_MS];
  return Array.from({ length: count }, (_, i) =>
    bytes.subarray((count + i) * PACKET_BYTES).subarray(0, PACKET_BYTES),
  );
}

/** An open microphone at that node, which sends the note while `talks` is true. */
export async function addVoice(
  owner: Owner,
  node: Pick<MemberNode, "socket">,
  note: Buffer[],
): Promise<{ talks: boolean }> {
  const publish = await openFeed(owner, node, [request.setMicrophone(true)]);
  const voice = { talks: false };
  const info = { track: "speech", codec: "opus", key: true, layer: 0, refersBack: 0 } as const;
  let next = Math.ceil(performance.now() / PACKET_MS);
  const timer = setInterval(() => {
    for (const now = performance.now(); next * PACKET_MS <= now; next++)
      if (voice.talks)
        publish({ ...info, capturedAt: (next - 1) * PACKET_MS, data: note[next % note.length]! }, now);
  }, 4);
  owner.after(() => clearInterval(timer));
  return voice;
}

/**
 * Runs in the page, before its own script and after `installEar`. It follows the page to any new context. The
 * mixer fades a note that it makes up, so all but the first 6 ms of a gap count as lost.
 */
export function installNoteMeter(): void {
  const meter = `registerProcessor("meter", class extends AudioWorkletProcessor {
    whole = 0;
    blocks = 0;
    process([[samples = []]]) {
      if (samples.some((sample) => Math.abs(sample) > 0.27)) this.whole += samples.length;
      if (++this.blocks % 32 === 0) this.port.postMessage((1000 * this.whole) / sampleRate), (this.whole = 0);
      return true;
    }
  })`;
  let metered: AnalyserNode | undefined;
  window.noteHeardMs = 0;
  setInterval(async () => {
    if (window.ear === metered) return;
    const ear = (metered = window.ear!);
    try {
      await ear.context.audioWorklet.addModule(`data:text/javascript,${encodeURIComponent(meter)}`);
    } catch {
      // A member's page forbids it, and in Firefox no driver can lift that. Silence would be a false reading.
      if (ear === window.ear) window.noteHeardMs = NaN;
      return;
    }
    const node = new AudioWorkletNode(ear.context, "meter", { numberOfOutputs: 0 });
    node.port.onmessage = ({ data }) => (window.noteHeardMs += data);
    ear.connect(node);
  }, 100);
}
