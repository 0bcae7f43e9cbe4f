import { Association } from "../association";
import type { Inbox } from "../inbox";
import type { Address } from "../invitation";
import type { Line } from "../line";
import { ask, type Told } from "../messages";
import { Link } from "./link";
import type { FromMember, ToMember } from "./member";

/** The page's side of a guest's part in one host's pod: it makes and closes the links that member.ts asks for. */
export class Pod {
  relayedBytes = 0;
  private readonly links = new Map<number, Link>();
  private tell: (told: ToMember) => void;

  /** Only once the user has consented. It offers to pass on `kbps`. */
  constructor(
    private readonly line: Line,
    inbox: Inbox,
    private kbps: number | null,
    private readonly reflectors: () => Address[],
  ) {
    this.tell = inbox.reachMember(line, (told) => this.obey(told));
    this.tell({ type: "begin", kbps: kbps ?? 0 });
    line.told.listen((told) => this.take(told));
  }

  get openLinks(): number {
    return [...this.links.values()].filter(({ isOpen }) => isOpen).length;
  }

  /** Null takes the consent back, and closes every link at once. */
  offer(kbps: number | null): void {
    if (kbps === this.kbps) return;
    this.tell({ type: "offer", kbps: (this.kbps = kbps) });
    if (kbps === null) this.closeLinks();
  }

  /** Nothing more is taken from that host. */
  end(): void {
    this.closeLinks();
    this.tell({ type: "end" });
    this.tell = () => undefined;
  }

  private take(told: Told): void {
    if (told.type === "podWord") this.tell({ type: "word", bytes: told.word });
  }

  private obey(told: FromMember): void {
    const link = this.links.get(told.link);
    switch (told.type) {
      case "word":
        return this.line.send(ask.podWord(told.bytes));
      case "open":
        return this.open(told.link);
      case "connect":
        return link?.connect(told.bytes);
      case "opened":
        return link?.time();
      case "close":
        this.links.delete(told.link);
        return link?.close();
    }
  }

  private open(link: number): void {
    // The user may have said no while this command was on its way.
    if (this.kbps === null) return;
    const signal = (bytes: Uint8Array): void => this.tell({ type: "signal", link, bytes });
    const timed = (rttMs: number): void => this.tell({ type: "timed", link, rttMs });
    const made = Association.ifAllowed(() => new Link(this.reflectors(), signal, timed));
    if (!made) return;
    this.links.set(link, made);
    this.tell({ type: "link", link, channel: made.channel });
  }

  private closeLinks(): void {
    for (const link of this.links.values()) link.close();
    this.links.clear();
  }
}
