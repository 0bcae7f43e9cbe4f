import { Database } from "../database";

// As long as a guest's other belongings.
const KEPT_MS = 12 * 3_600_000;

export interface Parcel {
  name: string;
  id: string;
  bytes: Uint8Array<ArrayBuffer>;
  /** The user's earlier messages that brought the same file. */
  twins: string[];
}

export interface Shelved extends Parcel {
  /** Takes it off the shelf. */
  drop: () => void;
}

/** The meeting, when it was kept, and what tells it from all others. */
type Key = [string, number, string];

/**
 * Keeps the files that are being sent in the browser's store, so that they outlast a reload. A page holds a lock on
 * each of its own. Where the store is blocked or full, a file lasts only as long as its page.
 */
export class Shelf {
  private readonly database = new Database("files");

  constructor(private readonly meeting: Promise<string>) {}

  keep(parcel: Parcel): Shelved {
    const { shelved, dropped } = withDrop(parcel);
    this.meeting
      .then((meeting) => {
        const key: Key = [meeting, Date.now(), crypto.randomUUID()];
        return this.hold(key, () => this.database.ask((store) => store.put(parcel, key)).then(() => dropped));
      })
      .catch(console.warn);
    return shelved;
  }

  /** Gives each that another page has left, once that page has gone. */
  async takeOver(take: (shelved: Shelved) => void): Promise<void> {
    const meeting = await this.meeting;
    for (const key of (await this.database.ask((store) => store.getAllKeys())) as Key[]) {
      const isStale = Math.abs(Date.now() - key[1]) > KEPT_MS;
      if (!isStale && key[0] !== meeting) continue;
      this.hold(key, async () => {
        const parcel = isStale
          ? undefined
          : ((await this.database.ask((store) => store.get(key))) as Parcel | undefined);
        if (!parcel) return;
        const { shelved, dropped } = withDrop(parcel);
        take(shelved);
        await dropped;
      }).catch(console.warn);
    }
  }

  private async hold(key: Key, work: () => Promise<void>): Promise<void> {
    await navigator.locks.request(`tidemesh file ${key[2]}`, async () => {
      await work();
      await this.database.ask((store) => store.delete(key));
    });
  }
}

function withDrop(parcel: Parcel): { shelved: Shelved; dropped: Promise<void> } {
  let drop!: () => void;
  const dropped = new Promise<void>((resolve) => (drop = resolve));
  return { shelved: { ...parcel, drop }, dropped };
}
