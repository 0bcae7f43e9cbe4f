// One WebRTC connection to a node, made with no signalling: see "Guests" in docs/protocol.md.

import type { Deadline } from "../far/deadline";
import { toHex } from "../node/bytes";
import { needsOwnName } from "./certificate";
import type { Attempt } from "./dialling";
import type { Address, Invitation } from "./invitation";
import { type Bytes, deriveKey } from "./keys";
import type { Door } from "./messages";
import type { Roaming } from "./roaming";
import { answerTo, fingerprintIn, UDP_PRIORITY } from "./sdp";

// What would wait behind this much is late anyway.
const MAX_UNSENT_BYTES = 100_000;
// Twice what sets off a full collection. It is never touched, so it takes no memory.
const GARBAGE_BYTES = 2 ** 27;
// ICE's usual one.
const TCP_PRIORITY = 1015021823;

/** What it takes to reach any node of one meeting. */
export interface Access {
  invitation: Invitation;
  fingerprints: Uint8Array[];
  roaming: Roaming;
  deadline: Deadline;
}

/** As much of a data channel as a line needs. */
export interface Channel {
  readonly readyState: string;
  readonly bufferedAmount: number;
  onopen: ((event: Event) => unknown) | null;
  send(message: Bytes): void;
}

/** What carries a line's channels: WebRTC, or else a WebSocket. */
export interface Carrier {
  /** Names the connection to the node. */
  readonly fingerprint: Uint8Array;
  readonly closed: boolean;
  open(options: RTCDataChannelInit, take: (bytes: Bytes) => void): Channel;
  openForWorker?(options: RTCDataChannelInit): RTCDataChannel;
  restart(door: Door): void;
  close(): void;
}

/** Its messages are sent again for one deadline at most. */
export function timelyChannel({ deadline }: Access): RTCDataChannelInit {
  return { id: 1, ordered: false, maxPacketLifeTime: Math.ceil(deadline.ms) };
}

export function sendTimely(channel: Channel, message: Bytes): void {
  if (channel.readyState === "open" && channel.bufferedAmount < MAX_UNSENT_BYTES) channel.send(message);
}

export class Association implements Carrier {
  /** Of this page's own certificate. */
  fingerprint: Uint8Array = new Uint8Array();
  closed = false;

  private readonly peer = new RTCPeerConnection();
  /** It names the connection from any address, and a node behind a NAT to those who pass checks on. */
  private readonly ufrag: string;
  private negotiating: Promise<void>;

  constructor(
    private readonly access: Access,
    { run = 0, via = [] }: Door,
    private readonly attempt: Attempt,
  ) {
    const target = via.length > 0 ? run.toString(16).padStart(8, "0") : "";
    const name = toHex(crypto.getRandomValues(new Uint8Array(8)));
    const wishes = (attempt.nodeBegins ? "+" : name[0]!) + (needsOwnName() ? "/" : name[1]!);
    this.ufrag = wishes + name.slice(2) + target;
    const beginsAt = performance.now() + (attempt.waitMs ?? 0);
    this.peer.oniceconnectionstatechange = () => {
      attempt.reached ||= ["connected", "completed"].includes(this.peer.iceConnectionState);
      if (attempt.reached) attempt.reachedInMs ??= performance.now() - beginsAt;
    };
    this.peer.onicecandidate = ({ candidate }) => {
      attempt.hasNoSource = candidate ? false : (attempt.hasNoSource ?? true);
    };
    // Its maker opens the channels first.
    const { waitMs } = attempt;
    this.negotiating = new Promise<void>((begin) => (waitMs ? setTimeout(begin, waitMs) : begin()))
      .then(() => this.negotiate(via))
      .catch(() => this.close());
  }

  /**
   * Chromium allows a page 500 connections, and counts the closed ones until it has collected them. A page that
   * is cut off makes too little garbage for that ever to happen, so it makes some.
   */
  static ifAllowed<Made>(make: () => Made): Made | null {
    try {
      return make();
    } catch {
      void new ArrayBuffer(GARBAGE_BYTES);
      return null;
    }
  }

  /** Its `send` never throws. What a browser refuses, as when its buffer is full, would leave a gap, so that closes it. */
  open(options: RTCDataChannelInit, take: (bytes: Bytes) => void): RTCDataChannel {
    const channel = this.openForWorker(options);
    (channel as Channel).send = (message): void => {
      try {
        (RTCDataChannel.prototype as Channel).send.call(channel, message);
      } catch {
        this.close();
      }
    };
    channel.binaryType = "arraybuffer";
    channel.onmessage = ({ data }) => {
      if (!this.closed) take(new Uint8Array(data));
    };
    channel.onclose = () => this.close();
    return channel;
  }

  /** One to hand to a worker at once. It is never closed by itself. */
  openForWorker(options: RTCDataChannelInit): RTCDataChannel {
    return this.peer.createDataChannel("", { ...options, negotiated: true });
  }

  /** Looks for a path from the addresses that this device has now. The channels stay open. */
  restart({ via = [] }: Door): void {
    this.negotiating = this.negotiating
      .then(() => this.peer.restartIce())
      .then(() => this.negotiate(via))
      .catch(() => this.close());
  }

  close(): void {
    this.closed = true;
    this.peer.close();
  }

  private async negotiate(via: Address[]): Promise<void> {
    await this.peer.setLocalDescription();
    const { sdp } = this.peer.localDescription!;
    this.fingerprint = fingerprintIn(sdp);
    await this.peer.setRemoteDescription(this.describeNode(via, sdp));
  }

  /**
   * The answer that a signalling server would have brought. UDP comes first, and TCP serves where that is blocked.
   *
   * A host may be a DNS name, which Chromium takes and Firefox ignores (RFC 8839, 5.1). A page has no
   * resolver of its own, and to ask one on the web would bring in a server. So the page names the cause, and
   * remembers the addresses that it has learnt.
   */
  private describeNode(via: Address[], offer: string): RTCSessionDescriptionInit {
    const { invitation, fingerprints } = this.access;
    const { addresses, tcpOnly, nodeBegins } = this.attempt;
    // A browser checks them in this order, some 50 ms apart, so the NAT is open by the node's turn.
    const byUdp = [...via.slice(0, 1), ...addresses, ...via.slice(1)];
    const candidates = [
      ...(tcpOnly ? [] : byUdp).map(([host, port], i) => `udp ${UDP_PRIORITY - i} ${host} ${port} typ host`),
      // No NAT is opened to TCP.
      ...(via.length > 0 ? [] : addresses).map(
        ([host, port], i) => `tcp ${TCP_PRIORITY - i} ${host} ${port} typ host tcptype passive`,
      ),
    ];
    const password = toHex(deriveKey(invitation.secret, "tidemesh 1 ice"));
    return answerTo(
      offer,
      { ufrag: this.ufrag, password, fingerprints, begins: !!nodeBegins },
      [...candidates.map((candidate, i) => `a=candidate:${i} 1 ${candidate}`), "a=end-of-candidates"],
      ["a=ice-lite"],
    );
  }
}
