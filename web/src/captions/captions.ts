import { recall, remember } from "../memory";
import type { Connection } from "../node/connection";
import type { CaptionLine } from "./model";

// So many can be scrolled back to.
const MOST_KEPT = 200;

export type Line = CaptionLine & { id: string };

/** The captions that this page has been given. It is given none until it asks. */
export class Captions {
  /** The user wants to see them. */
  on = recall("captions") ?? false;
  /** In the order in which they were said. */
  lines: Line[] = [];

  constructor(node: Connection, changed: () => void) {
    node.captions.listen(({ lines }) => {
      const byId = new Map(this.lines.map((line) => [line.id, line]));
      for (const line of lines) {
        const id = `${line.order} ${line.line}`;
        // Each version's time is reckoned afresh, and a line must not move while it is read.
        byId.set(id, { ...line, id, time: byId.get(id)?.time ?? line.time });
      }
      this.lines = [...byId.values()]
        .filter(({ text }) => text)
        .sort((a, b) => a.time - b.time || a.line - b.line)
        .slice(-MOST_KEPT);
      changed();
    });
  }

  toggle(): void {
    remember("captions", (this.on = !this.on));
  }
}
