import type { Page } from "playwright-core";
import { Reader } from "../../src/node/bytes";
import { type Notice, readNotices } from "../../src/node/messages";
import type { Watched } from "../../src/node/model";
import { type End, forward } from "./forwarder";
import type { Owner } from "./patience";

const [GET_STATUS, WATCH_TILES] = [10, 17];

/** Stands between a page and its node, to see and to spoil what passes. Messages here begin at their type. */
export class Tap {
  readonly requests: Buffer[] = [];
  /** Each may alter the message, or give another or none. */
  toNode = (message: Buffer): Buffer | null => message;
  toPage = (message: Buffer, _notice: Notice | undefined): Buffer | null => message;
  private page: End | undefined;

  /**
   * Each message goes through the browser's debugging line, several times over. That cannot keep up with video on
   * a busy machine, and what waits in it is late for good. Use `before` where pictures must be seen, or
   * speech, which goes past this tap.
   */
  static async on(page: Page): Promise<Tap> {
    const tap = new Tap();
    await page.routeWebSocket(/\/api$/, (route) => tap.connect(route, route.connectToServer()));
    return tap;
  }

  /** A tap on a port of its own, and the address to open in place of the node's. */
  static async before(owner: Owner, address: string): Promise<[Tap, string]> {
    const tap = new Tap();
    return [tap, await forward(owner, address, (page, node) => tap.connect(page, node))];
  }

  /** As if the node had said them, all at once. */
  tell(...messages: Buffer[]): void {
    this.page?.send(Buffer.concat(messages.map(framed)));
  }

  requestsOfType(type: number): Buffer[] {
    return this.requests.filter((message) => message[0] === type);
  }

  /** What the page last asked to watch. */
  get watched(): Watched[] {
    const tiles = this.requestsOfType(WATCH_TILES).at(-1)?.subarray(2).toString("hex").match(/.{66}/g) ?? [];
    return tiles.map((tile) => ({ source: tile.slice(0, 64), small: tile.endsWith("01") }));
  }

  /** The speech's thread has a line of its own, on which it never asks for the status. Each frame is seen once. */
  private connect(page: End, node: End): void {
    const opening: Buffer[] = [];
    let isPage = false;
    page.onMessage((bytes) => {
      const message = (bytes as Buffer).subarray(4);
      opening.push(message);
      if (message[0] === GET_STATUS) [isPage, this.page] = [true, page];
      if (isPage) this.requests.push(...opening.splice(0));
      const passed = isPage ? this.toNode(message) : message;
      if (passed) node.send(framed(passed));
    });
    node.onMessage((bytes) => {
      for (const all = new Reader(bytes as Buffer); !all.empty; ) {
        const message = Buffer.from(all.bytes(all.u32()));
        const [notice] = readNotices(framed(message));
        const isSpeech = notice?.type === "frame" && notice.frame.track === "speech";
        const passed = isPage === isSpeech ? message : this.toPage(message, notice);
        if (passed) page.send(framed(passed));
      }
    });
  }
}

function framed(message: Buffer): Buffer {
  const length = Buffer.alloc(4);
  length.writeUInt32LE(message.length);
  return Buffer.concat([length, message]);
}

export const jsonMessage = (type: number, value: unknown): Buffer =>
  Buffer.concat([Buffer.of(type), Buffer.from(JSON.stringify(value))]);
