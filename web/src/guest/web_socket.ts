// The data channels to a web door, for a network that lets out nothing but TLS: see "Web doors" in
// docs/protocol.md.

import { concat, Reader, toHex, write } from "../node/bytes";
import type { Access, Carrier, Channel } from "./association";
import type { Attempt } from "./dialling";
import type { Address } from "./invitation";
import { type Bytes, deriveKey, macOf } from "./keys";

// The rest waits where it can still be dropped for lateness.
const MOST_BUFFERED_BYTES = 16_000;
const FLUSH_MS = 20;
// For a message that is to be sent only once.
const ONCE_MS = 1000;

export class WebSocketCarrier implements Carrier {
  fingerprint: Uint8Array = new Uint8Array();
  closed = false;

  private readonly name: string;
  private readonly socket: WebSocket;
  private readonly handle: number;
  private readonly timer: number;
  private readonly channels = new Map<number, Channel & { readyState: string; take(bytes: Bytes): void }>();

  constructor(
    private readonly access: Access,
    [host, port]: Address,
    private readonly attempt: Attempt,
  ) {
    this.name = `${host}:${port}`;
    this.socket = new WebSocket(`wss://${this.name}/socket`);
    this.socket.binaryType = "arraybuffer";
    this.socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>): void => this.receive(new Uint8Array(data));
    this.socket.onclose = (): void => this.close();
    this.handle = access.roaming.calls.create_channels(Math.random() * 2 ** 31);
    this.timer = window.setInterval(() => this.flush(), FLUSH_MS);
  }

  open(options: RTCDataChannelInit, take: (bytes: Bytes) => void): Channel {
    const { id = 0, maxPacketLifeTime = options.maxRetransmits === 0 ? ONCE_MS : Infinity } = options;
    const send = (message: Bytes): void => {
      this.access.roaming.give(message).send_message(this.handle, id, performance.now() + maxPacketLifeTime);
      queueMicrotask(() => this.flush());
    };
    const channel = { readyState: "connecting", bufferedAmount: 0, onopen: null, send, take };
    this.channels.set(id, channel);
    return channel;
  }

  restart(): void {
    // TCP cannot move, so a line that has fallen silent is dialled anew.
  }

  close(): void {
    if (this.closed) return;
    this.closed = true;
    for (const channel of this.channels.values()) channel.readyState = "closed";
    clearInterval(this.timer);
    this.socket.close();
    this.access.roaming.calls.destroy_channels(this.handle);
  }

  private receive(message: Bytes): void {
    if (this.closed) return;
    if (this.attempt.reached) this.takePackets(message);
    else this.showInvitation(message.subarray(2, 34));
    this.flush();
  }

  /** As src/https/opening.cpp does for a node. */
  private showInvitation(serversNonce: Bytes): void {
    const nonce = crypto.getRandomValues(new Uint8Array(32));
    this.fingerprint = deriveKey(serversNonce, `${this.name} ${toHex(nonce)}`);
    const key = deriveKey(this.access.invitation.secret, "tidemesh 1 web door");
    const opening = concat([nonce, macOf(key, this.fingerprint)]);
    this.socket.send(concat([write.u32(opening.length).subarray(0, 2), opening]));
    this.attempt.reached = true;
  }

  private takePackets(packets: Bytes): void {
    const { roaming } = this.access;
    const isOpen = roaming.give(packets).take_packets(this.handle, performance.now());
    const messages = new Reader(roaming.take());
    const opened = [...this.channels.values()].filter((each) => isOpen && each.readyState === "connecting");
    for (const channel of opened) channel.readyState = "open";
    for (const channel of opened) channel.onopen?.(new Event("open"));
    while (!messages.empty && !this.closed) {
      const [id, bytes] = [messages.u16(), messages.bytes(messages.u32()).slice()];
      this.channels.get(id)?.take(bytes);
    }
  }

  private flush(): void {
    if (this.closed || !this.attempt.reached || this.socket.bufferedAmount >= MOST_BUFFERED_BYTES) return;
    const { roaming } = this.access;
    roaming.calls.give_packets(this.handle, performance.now(), MOST_BUFFERED_BYTES);
    const packets = roaming.take();
    if (packets.length > 0) this.socket.send(packets);
  }
}
