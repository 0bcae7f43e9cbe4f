/** Of a packet's first byte: how many frames it holds (RFC 6716, 3.1). */
const [CODE, ONE_FRAME, TWO_FRAMES] = [3, 0, 2];
const MOST_IN_ONE_BYTE = 251;

export interface Packet {
  data: Uint8Array;
  capturedAt: number;
}

/** Makes one packet of Opus out of each two, since Firefox makes none that is longer than 60 ms. */
export class LongPackets {
  private first: Packet | null = null;

  /** Two that are not of one kind cannot be joined, and the first goes alone. */
  add(second: Packet): Packet | null {
    const { first } = this;
    this.first = second;
    if (!first) return null;
    const [kind = 0, length] = [first.data[0], first.data.length - 1];
    if (kind !== second.data[0] || (kind & CODE) !== ONE_FRAME || length > MOST_IN_ONE_BYTE) return first;
    this.first = null;
    const frames = [...first.data.subarray(1), ...second.data.subarray(1)];
    return { data: Uint8Array.of(kind | TWO_FRAMES, length, ...frames), capturedAt: first.capturedAt };
  }
}
