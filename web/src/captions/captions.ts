import { recall, remember } from "../memory";
import type { Connection } from "../node/connection";
import type { CaptionLine } from "./model";

// Over a day of speech.
const MOST_KEPT = 20_000;

export type Line = CaptionLine & { id: string };

/** The captions that this page has been given. It is given none until it asks. */
export class Captions {
  /** The user wants to see them. */
  on = recall("captions") ?? false;
  /** In the order in which they came, so that none moves while it is read. */
  lines: Line[] = [];
  private readonly byId = new Map<string, Line>();

  constructor(node: Connection, changed: () => void) {
    node.captions.listen(({ lines }) => {
      for (const line of lines) {
        const id = `${line.order} ${line.line}`;
        this.byId.set(id, { ...line, id });
      }
      for (const id of [...this.byId.keys()].slice(0, -MOST_KEPT)) this.byId.delete(id);
      this.lines = [...this.byId.values()].filter(({ text }) => text);
      changed();
    });
  }

  toggle(): void {
    remember("captions", (this.on = !this.on));
  }
}
