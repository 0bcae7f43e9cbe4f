import { fromHex, toHex } from "../../node/bytes";
import type { Address } from "../invitation";
import { answerTo, attributeIn, fingerprintIn, UDP_PRIORITY } from "../sdp";
import { isPublic, readSignal, writeSignal } from "./signal";

/** Too short for anything to be sent again. A copy that has waited so long is left to the host's repair. */
export const SENT_ONCE = { ordered: false, maxPacketLifeTime: 15 };
// The first checks are timed while other links shake hands, so it looks again.
const TIMED_AFTER_MS = [0, 1000, 3000, 8000];
// As many as a host passes on.
const MOST_SIGNALS = 4;

/**
 * A connection to another guest of the pod. Both ends make an offer, and each writes the other's answer from
 * its signal, so neither waits for the other to begin.
 */
export class Link {
  /** For the decoder's thread. */
  readonly channel: RTCDataChannel;
  private readonly peer: RTCPeerConnection;
  private steps: Promise<unknown>;
  private signals = 0;
  private rttMs = Infinity;

  /** `reflectors` are open members, which tell it its outside address. */
  constructor(
    reflectors: Address[],
    signal: (bytes: Uint8Array) => void,
    private readonly timed: (rttMs: number) => void,
  ) {
    const urls = reflectors.map(([host, port]) => `stun:${host.includes(":") ? `[${host}]` : host}:${port}`);
    this.peer = new RTCPeerConnection({ iceServers: [{ urls }] });
    this.channel = this.peer.createDataChannel("", { ...SENT_ONCE, id: 1, negotiated: true });
    this.peer.onicecandidate = ({ candidate }) => {
      const [, , protocol, , ip = "", port] = candidate?.candidate.split(" ") ?? [];
      if (protocol?.toLowerCase() !== "udp" || !isPublic(ip, Number(port))) return;
      const { sdp } = this.peer.localDescription!;
      const [ufrag, password] = [attributeIn(sdp, "ice-ufrag:"), attributeIn(sdp, "ice-pwd:")];
      signal(
        writeSignal({ ufrag, password, fingerprint: toHex(fingerprintIn(sdp)), ip, port: Number(port) }),
      );
    };
    this.steps = this.peer.setLocalDescription().catch(() => this.close());
  }

  get isOpen(): boolean {
    return this.rttMs < Infinity && this.peer.connectionState === "connected";
  }

  /** Takes a signal of the other end. The host dials anew if the link then fails to open. */
  connect(bytes: Uint8Array): void {
    const other = readSignal(bytes);
    if (!other || ++this.signals > MOST_SIGNALS) return;
    const { peer, signals } = this;
    const step = async (): Promise<void> => {
      const { sdp } = peer.localDescription!;
      const begins = other.fingerprint < toHex(fingerprintIn(sdp));
      const end = { ...other, fingerprints: [fromHex(other.fingerprint)], begins };
      if (signals === 1) await peer.setRemoteDescription(answerTo(sdp, end));
      const candidate = `candidate:${signals} 1 udp ${UDP_PRIORITY - signals} ${other.ip} ${other.port} typ host`;
      await peer.addIceCandidate({ candidate, sdpMLineIndex: 0 });
    };
    this.steps = this.steps.then(step).catch(() => this.close());
  }

  /** Its channel has opened. */
  time(): void {
    for (const ms of TIMED_AFTER_MS)
      setTimeout(() => void this.readRoundTrip().catch(() => this.close()), ms);
  }

  close(): void {
    this.peer.close();
  }

  private async readRoundTrip(): Promise<void> {
    (await this.peer.getStats()).forEach(({ currentRoundTripTime = Infinity, responsesReceived }) => {
      const ms = 1000 * currentRoundTripTime;
      if (responsesReceived > 0 && ms < this.rttMs) this.timed((this.rttMs = ms));
    });
  }
}
