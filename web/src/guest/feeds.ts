import { Signal } from "../signal";
import type { ToFeed } from "./feed";
import type { Inbox } from "./inbox";
import type { Line } from "./line";
import { SENT_ONCE } from "./pod/link";

// src/guest/messages.h has it too.
const MEDIA_CHANNEL = { ...SENT_ONCE, id: 5 };

/** Hands each host's channel of media to the decoder's thread, so that no frame waits for the page's. */
export class Feeds {
  /** A host whose frames are taken has sent some. */
  readonly heard = new Signal();
  /** For each line, whether that thread was last told to take its frames. */
  private readonly taken = new Map<Line, boolean>();

  constructor(
    private readonly inbox: Inbox,
    private readonly isFedBy: (line: Line) => boolean,
  ) {
    inbox.received.listen(({ line, at }) => {
      line.receivedAt = Math.max(line.receivedAt, at);
      if (isFedBy(line)) this.heard.raise();
    });
  }

  /** Before that node is asked to take the guest in. */
  open(line: Line): void {
    if (this.taken.has(line) || line.closed) return;
    const { association } = line;
    const tell = (told: ToFeed): void => this.inbox.tellFeed(line, told);
    if (this.inbox.takesChannels && association.openForWorker)
      tell({ type: "channel", channel: association.openForWorker(MEDIA_CHANNEL) });
    else association.open(MEDIA_CHANNEL, (bytes) => tell({ type: "message", bytes }));
    this.tellTerms(line);
    line.told.listen(({ type }) => type === "pong" && this.taken.has(line) && this.tellTerms(line));
  }

  /** Call it often. */
  review(): void {
    for (const [line, isTaken] of this.taken) {
      if (line.closed) this.end(line);
      else if (isTaken !== this.isFedBy(line)) this.tellTerms(line);
    }
  }

  private tellTerms(line: Line): void {
    const isTaken = this.isFedBy(line);
    this.taken.set(line, isTaken);
    this.inbox.tellFeed(line, { type: "terms", clock: line.clock, isTaken });
  }

  private end(line: Line): void {
    this.taken.delete(line);
    this.inbox.tellFeed(line, { type: "end" });
  }
}
