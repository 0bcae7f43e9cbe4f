import { NodeClock } from "../node/clock";
import { readNotices, request } from "../node/messages";
import type { Frame } from "../node/model";
import { contain } from "../signal";
import type { ThreadClock } from "../thread_clock";
import type { Terms } from "./messages";

const REOPENS_MS = 500;

/** A second client of the page's own node. It watches no camera, and so is given only speech. */
export class NodeInlet {
  private socket: WebSocket | null = null;
  private openedAt = -Infinity;
  /** A copy of the page's. */
  private readonly nodeClock = new NodeClock();

  constructor(
    private readonly clock: ThreadClock,
    private readonly take: (frame: Frame) => void,
  ) {}

  follow(node: Terms["node"]): void {
    if (!node) return this.socket?.close();
    Object.assign(this.nodeClock, node.clock);
    if (this.socket && this.socket.readyState <= WebSocket.OPEN) return;
    if (this.clock.now() > this.openedAt + REOPENS_MS) this.open(node.address);
  }

  private open(address: string): void {
    const socket = (this.socket = new WebSocket(address));
    this.openedAt = this.clock.now();
    socket.binaryType = "arraybuffer";
    socket.onopen = (): void => [request.hello(), request.watch([])].forEach((each) => socket.send(each));
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>): void => {
      for (const notice of readNotices(new Uint8Array(data)))
        if (notice.type === "frame" && notice.frame.track === "speech")
          contain(() => this.take(this.nodeClock.date(notice.frame, this.clock.read())));
    };
  }
}
