import { type Choices, recall, remember } from "../memory";
import type { Begun } from "./typist";

// As long as a guest's other belongings.
const KEPT_MS = 12 * 3_600_000;

type Sheet = Choices["captionSheets"][number];

const sheets = (): Sheet[] =>
  (recall("captionSheets") ?? []).filter(({ keptAt }) => Math.abs(Date.now() - keptAt) < KEPT_MS);

const lockOf = (sheet: string): string => `tidemesh captions ${sheet}`;

const shifted = (lines: Begun[], byMs: number): Begun[] =>
  lines.map((each) => ({ ...each, begunAt: each.begunAt + byMs }));

/**
 * Keeps a typist's unsaved lines in the browser's store, so that they outlast the tab. A tab holds a lock on its sheet
 * while it writes there, and any tab may take that sheet afterwards.
 */
export class Drawer {
  private meeting = "";
  private own = { id: "", release: (): void => undefined };
  /** Whether each sheet's tab has let go of it. */
  private readonly isFree = new Map<string, boolean>();

  constructor(meeting: Promise<string>) {
    void meeting.then((id) => {
      this.meeting = id;
      this.awaitOthers();
      addEventListener("storage", ({ key }) => key === "captionSheets" && this.awaitOthers());
    });
  }

  begin(): void {
    const id = crypto.randomUUID();
    const released = new Promise<void>((release) => (this.own = { id, release }));
    this.isFree.set(id, false);
    navigator.locks.request(lockOf(id), () => released).catch(console.warn);
  }

  /** `order` is the one that names the typist. */
  keep(order: string, lines: Begun[]): void {
    const [{ id }, { meeting }, keptAt] = [this.own, this, Date.now()];
    const sheet = { id, meeting, order, keptAt, lines: shifted(lines, keptAt - performance.now()) };
    remember("captionSheets", [...sheets().filter((each) => each.id !== id), sheet]);
  }

  end(): void {
    this.own.release();
    this.isFree.set(this.own.id, true);
  }

  /** Some free sheet has words that no node has shown. */
  get hasUnsent(): boolean {
    return sheets().some(
      ({ id, lines }) => this.isFree.get(id) && lines.some(({ text, wasShown }) => text && !wasShown),
    );
  }

  /** Null if no sheet is free. Lines that were shown under another order than that one are left out. */
  take(order: string): Begun[] | null {
    const free = [...this.isFree].flatMap(([id, isFree]) => (isFree ? [id] : []));
    if (free.length === 0) return null;
    for (const id of free) this.isFree.delete(id);
    const all = sheets();
    const taken = all.filter(({ id }) => free.includes(id));
    if (taken.length === 0) return null;
    remember(
      "captionSheets",
      all.filter((sheet) => !taken.includes(sheet)),
    );
    const lines = taken.flatMap((sheet) =>
      sheet.lines.filter((each) => sheet.order === order || !each.wasShown),
    );
    return shifted(lines, performance.now() - Date.now());
  }

  private awaitOthers(): void {
    for (const { id, meeting } of sheets()) {
      if (meeting !== this.meeting || this.isFree.has(id)) continue;
      this.isFree.set(id, false);
      navigator.locks.request(lockOf(id), () => this.isFree.set(id, true)).catch(console.warn);
    }
  }
}
