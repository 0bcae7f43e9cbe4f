import type { Bytes } from "./keys";

/** Text, which no node or page sends, counts as an empty message. */
export function readChannel(channel: RTCDataChannel, take: (bytes: Bytes) => void): void {
  channel.binaryType = "arraybuffer";
  channel.onmessage = ({ data }: MessageEvent<ArrayBuffer | string>): void =>
    take(new Uint8Array(typeof data === "string" ? new ArrayBuffer(0) : data));
}
