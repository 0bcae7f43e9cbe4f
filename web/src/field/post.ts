// What goes up a field line beside speech and pings. src/field/post.h reads it.

import type { Carrier, Channel } from "../guest/association";
import type { Bytes } from "../guest/keys";
import { concat, write } from "../node/bytes";
import type { Pace } from "./pace";
import { POST_CHANNEL } from "./terms";

const PIECE_BYTES = 220;
const FILE_CHANNEL = 4;

/** Opens channels as a carrier does. Once it is on, their messages go as one stream, as the pace allows. */
export class Post {
  isOn = false;
  private readonly channel: Channel;
  private readonly waiting: { id: number; message: Bytes }[] = [];
  private begun: Uint8Array = new Uint8Array();
  /** Beyond so many of those bytes there is only a file. */
  private urgentBytes = 0;

  constructor(
    private readonly carrier: Carrier,
    private readonly pace: Pace,
  ) {
    this.channel = carrier.open({ id: POST_CHANNEL }, () => undefined);
  }

  get isEmpty(): boolean {
    return this.begun.length + this.waiting.length === 0;
  }

  /** Nothing waits but a file. */
  get hasToldAll(): boolean {
    return this.urgentBytes <= 0 && this.waiting.every(({ id }) => id === FILE_CHANNEL);
  }

  open(options: RTCDataChannelInit, take: (bytes: Bytes) => void): Channel {
    const channel = this.carrier.open(options, take);
    const sendAtOnce = channel.send.bind(channel);
    channel.send = (message): void => {
      if (!this.isOn) return sendAtOnce(message);
      this.waiting.push({ id: options.id!, message });
      // Those that are made together share a packet.
      queueMicrotask(() => this.tick());
    };
    return channel;
  }

  tick(): void {
    if (!this.isEmpty && this.pace.hasRoom(performance.now())) this.sendPiece();
  }

  /** For a page that is leaving. */
  flush(): void {
    while (!this.isEmpty) this.sendPiece();
    this.isOn = false;
  }

  private sendPiece(): void {
    while (this.begun.length < PIECE_BYTES && this.waiting.length > 0) {
      const first = this.waiting.findIndex(({ id }) => id !== FILE_CHANNEL);
      const { id, message } = this.waiting.splice(Math.max(first, 0), 1)[0]!;
      this.begun = concat([this.begun, write.u8(id), write.u32(message.length), message]);
      if (id !== FILE_CHANNEL) this.urgentBytes = this.begun.length;
    }
    const piece = this.begun.slice(0, PIECE_BYTES);
    this.begun = this.begun.subarray(PIECE_BYTES);
    this.urgentBytes -= piece.length;
    this.pace.notePosted(performance.now(), piece.length);
    if (this.channel.readyState === "open") this.channel.send(piece);
  }
}
