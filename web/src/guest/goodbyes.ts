import { recall, remember } from "../memory";

const MEETINGS_KEPT = 64;

export interface Goodbye {
  meeting: string;
  stay: number;
  date: number;
  /** Those of the door, under which the guest was in. */
  closings: string[];
  wasStopped: boolean;
}

type Shelf = "guestGoodbyes" | "guestSpareGoodbyes";

/**
 * A guest's goodbye to one meeting, in the browser's store. A browser may end a page without letting it write, so a
 * page that is in keeps a spare one ready.
 */
export class Goodbyes {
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
