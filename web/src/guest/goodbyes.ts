import { Database } from "../database";
import { recall, remember } from "../memory";
import type { Goodbye } from "../remembered";

const MEETINGS_KEPT = 64;
const READS_WITHIN_MS = 2000;

type Shelf = "guestGoodbyes" | "guestSpareGoodbyes";

/**
 * Chromium takes up to a minute to put the spares on its disk, and one from before a lock would shut out a guest who
 * was in under it. So the first spare under each closing goes here too.
 */
const lasting = new Database("goodbyes");

/** Call before any guest joins. */
export async function recoverGoodbyes(): Promise<void> {
  const spares = await Promise.race([
    lasting.ask((store) => store.getAll() as IDBRequest<Goodbye[]>).catch(() => []),
    new Promise<Goodbye[]>((giveUp) => setTimeout(giveUp, READS_WITHIN_MS, [])),
  ]);
  for (const spare of spares) new Goodbyes(spare.meeting).recover(spare);
}

/**
 * A guest's goodbye to one meeting, in the browser's store. A browser may end a page without letting it write, so a
 * page that is in keeps a spare one ready.
 */
export class Goodbyes {
  private lastingClosings = "";

  constructor(private readonly meeting: string) {}

  get last(): Goodbye | undefined {
    const single = recall("guestGoodbye");
    return this.find("guestGoodbyes") ?? (single?.meeting === this.meeting ? single : undefined);
  }

  say(goodbye: Goodbye): void {
    this.put("guestGoodbyes", [goodbye]);
    this.put("guestSpareGoodbyes", []);
  }

  keepSpare(goodbye: Goodbye): void {
    this.put("guestSpareGoodbyes", [goodbye]);
    if (String(goodbye.closings) === this.lastingClosings) return;
    this.lastingClosings = String(goodbye.closings);
    lasting.ask((store) => store.put(goodbye, this.meeting)).catch(console.warn);
  }

  recover(spare: Goodbye): void {
    const known = [this.last, this.find("guestSpareGoodbyes")];
    if (known.every((each) => spare.stay > (each?.stay ?? 0))) this.put("guestSpareGoodbyes", [spare]);
  }

  /** Only for a page that takes the seat: until then, the spare may be that of a tab which is still in. */
  saySpare(): void {
    const spare = this.find("guestSpareGoodbyes");
    if (spare && spare.stay > (this.last?.stay ?? 0)) this.say(spare);
  }

  private find(shelf: Shelf): Goodbye | undefined {
    return recall(shelf)?.find(({ meeting }) => meeting === this.meeting);
  }

  private put(shelf: Shelf, own: Goodbye[]): void {
    const others = (recall(shelf) ?? []).filter(({ meeting }) => meeting !== this.meeting);
    remember(shelf, [...own, ...others].slice(0, MEETINGS_KEPT));
  }
}
