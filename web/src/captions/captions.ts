import { recall, remember } from "../memory";
import type { Connection } from "../node/connection";
import type { CaptionLine, CaptionNews } from "./model";

// So many can be scrolled back to.
const MOST_KEPT = 200;

export type Line = CaptionLine & { id: string };
/** It says whose its lines are, by their orders. */
type AuthoredNews = CaptionNews & { captioners?: Record<string, string> };

/** The captions that this page has been given. It is given none until it asks. */
export class Captions {
  /** The user wants to see them. */
  on = recall("captions") ?? false;
  /** In the order in which they were said. */
  lines: Line[] = [];
  /** With those of a captioner whom a chair has hidden. */
  private given: Line[] = [];
  private hidden: string[] = [];
  /** The orders that named their captioners, the earliest first. */
  private readonly terms: string[] = [];
  private readonly captioners: Record<string, string> = {};
  /** There has been a captioner, so there may be a transcript. */
  haveBegun = false;

  constructor(node: Connection, changed: () => void) {
    void node.meetingId.then((id) => (this.haveBegun ||= recall("captioned") === id));
    node.meeting.listen(({ captioner, hidden = [] }) => {
      if (String(hidden) !== String(this.hidden)) this.leaveOut(hidden);
      if (!captioner || this.haveBegun) return;
      this.haveBegun = true;
      void node.meetingId.then((id) => remember("captioned", id));
    });
    node.captions.listen(({ lines, captioners }: AuthoredNews) => {
      Object.assign(this.captioners, captioners);
      const byId = new Map(this.given.map((line) => [line.id, line]));
      for (const line of lines) {
        const id = `${line.order} ${line.line}`;
        if (!this.terms.includes(line.order)) this.terms.push(line.order);
        byId.set(id, { ...line, id });
      }
      this.given = [...byId.values()]
        .filter(({ text }) => text)
        .sort((a, b) => this.terms.indexOf(a.order) - this.terms.indexOf(b.order) || a.line - b.line)
        .slice(-MOST_KEPT);
      this.leaveOut(this.hidden);
      this.haveBegun ||= this.lines.length > 0;
      changed();
    });
  }

  toggle(): void {
    remember("captions", (this.on = !this.on));
  }

  private leaveOut(hidden: string[]): void {
    this.hidden = hidden;
    this.lines = this.given.filter(({ order }) => !hidden.includes(this.captioners[order]!));
  }
}
