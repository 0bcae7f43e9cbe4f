import { createSocket, type RemoteInfo, type Socket } from "node:dgram";
import { once } from "node:events";
import type { Owner } from "../../test/harness/patience";

const IP_AND_UDP_BYTES = 28;
const JITTER_MS = 2;
const CANDIDATE = /^a=candidate.*\r\n/gm;

export const withoutCandidates = (sdp: string): string => sdp.replace(CANDIDATE, "");

/** The way between one browser and Janus, with the delay, jitter and loss that the lab gives the same two. */
export class Path {
  readonly offeredBytes = { browser: 0, janus: 0 };
  private readonly underWay = { browser: [] as (() => void)[], janus: [] as (() => void)[] };
  private closed = false;

  constructor(
    private readonly owner: Owner,
    private readonly oneWayMs: number,
    private readonly loss: number,
  ) {}

  /** Gives Janus's description of a connection with this path's address in place of Janus's own. */
  async interpose(sdp: string): Promise<string> {
    const [, address, port] = sdp.match(/a=candidate:\S+ 1 udp \d+ ([\d.]+) (\d+)/i)!;
    const [front, back] = [await this.open(address!), await this.open(address!)];
    let browser: RemoteInfo;
    front.on("message", (datagram, from) => {
      browser = from;
      this.carry("browser", datagram, () => back.send(datagram, Number(port), address));
    });
    back.on("message", (datagram) =>
      this.carry("janus", datagram, () => front.send(datagram, browser.port, browser.address)),
    );
    return sdp.replace(CANDIDATE, `a=candidate:1 1 udp 1 ${address} ${front.address().port} typ host\r\n`);
  }

  private async open(address: string): Promise<Socket> {
    const socket = createSocket("udp4").bind(0, address);
    this.owner.after(() => {
      this.closed = true;
      socket.close();
    });
    await once(socket, "listening");
    return socket;
  }

  private carry(from: "browser" | "janus", datagram: Buffer, deliver: () => void): void {
    this.offeredBytes[from] += datagram.length + IP_AND_UDP_BYTES;
    if (Math.random() < this.loss) return;
    // Each timer sends the oldest, so order is kept. The lab is less kind, but WebRTC takes reordering for loss.
    const queue = this.underWay[from];
    queue.push(deliver);
    setTimeout(() => this.closed || queue.shift()!(), Math.round(this.oneWayMs + Math.random() * JITTER_MS));
  }
}
