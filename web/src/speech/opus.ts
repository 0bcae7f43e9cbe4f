import type { Frame } from "../node/model";

const SHORTEST_OPUS_MS = 2.5;
const SLACK_MS = SHORTEST_OPUS_MS / 2;

/** How long a packet lasts, by its first two bytes: RFC 6716, 3.1 and 3.2. Zero if it holds no sound. */
export function opusMs([contents, count = 0]: Uint8Array): number {
  if (contents === undefined) return 0;
  const mode = contents >> 3;
  const frameMs =
    mode < 12 ? [10, 20, 40, 60][mode % 4]! : mode < 16 ? 10 << mode % 2 : SHORTEST_OPUS_MS * (1 << mode % 4);
  return frameMs * [1, 2, 2, count & 0x3f][contents & 3]!;
}

/**
 * The packets that a decoder has yet to give the sound of. It closes up the gaps in their timestamps, and may give a
 * packet in several parts, several packets as one, or the first cut short.
 */
export class Decoding<Packet extends Pick<Frame, "capturedAt" | "data"> = Frame> {
  private readonly packets: Packet[] = [];
  /** Of the first. */
  private givenMs = 0;

  get size(): number {
    return this.packets.length;
  }

  put(packet: Packet): void {
    this.packets.push(packet);
  }

  /** The packet in which an output of that length begins, with the capture time of that place. */
  take(lengthMs: number): Packet | undefined {
    const { packets } = this;
    const isCutShort = this.givenMs > 0 && this.givenMs + lengthMs > opusMs(packets[0]!.data) + SLACK_MS;
    if (isCutShort) {
      packets.shift();
      this.givenMs = 0;
    }
    const part = packets[0] && { ...packets[0], capturedAt: packets[0].capturedAt + this.givenMs };
    for (this.givenMs += lengthMs; packets[0] && this.givenMs > opusMs(packets[0].data) - SLACK_MS; )
      this.givenMs -= opusMs(packets.shift()!.data);
    if (packets.length === 0 || this.givenMs < SLACK_MS) this.givenMs = 0;
    return part;
  }
}
