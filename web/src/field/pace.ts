import { FRAME_MS } from "./terms";

// Those of SCTP, DTLS, UDP and IPv4.
const HEADER_BYTES = 93;
// Speech takes 3,400 bytes of each second's 5,000. Pings, acknowledgements and the browser's checks take up to 1,200.
const [BESIDE_SPEECH, BESIDE_A_DIAL, ALONE] = [300, 600, 2600];
// A page that is cut off dials without end, and a vote must still get through.
const BESIDE_BOTH = 100;
// In this time a browser sends 4 kB of checks and handshake, which no page can slow down.
const DIAL_MS = 2500;

/** Shares out the way up, among all of a page's lines: speech first, then a dial, and then all else. */
export class Pace {
  spokeAt = -Infinity;
  /** It may be about to. */
  dialsAt = -Infinity;
  private posted = { at: -Infinity, bytes: 0 };

  /** Speech has then no room for its parity. */
  isDialling(now: number): boolean {
    return now < this.dialsAt + DIAL_MS;
  }

  hasRoom(now: number): boolean {
    const isSpeaking = now < this.spokeAt + 2 * FRAME_MS;
    const [busy, idle] = this.isDialling(now) ? [BESIDE_BOTH, BESIDE_A_DIAL] : [BESIDE_SPEECH, ALONE];
    return (now - this.posted.at) * (isSpeaking ? busy : idle) >= 1000 * this.posted.bytes;
  }

  notePosted(now: number, bytes: number): void {
    this.posted = { at: now, bytes: bytes + HEADER_BYTES };
  }
}
