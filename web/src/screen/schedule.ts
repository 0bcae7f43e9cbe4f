// Up to this many changed blocks, as under a pointer or a cursor, go out sharp at once.
const FEW_BLOCKS = 4;
// A block that changed more lately than this is probably about to change again.
const STILL_AFTER_MS = 200;
// A block is repeated the more often the newer it is, between these ages: a viewer is likeliest to lack those.
const YOUNG_MS = 500;
const OLD_MS = 5000;

interface Block {
  state: "changed" | "drafted" | "sharp";
  changedAt: number;
  sentAt: number;
  /** A viewer has asked for the screen since it was last sent. */
  asked: boolean;
}

/** Which blocks of a screen go out next: what changed, then what is not yet sharp, and then repeats for ever. */
export class Schedule {
  readonly versions: Uint8Array;
  private readonly blocks: Block[];

  constructor(count: number, now: number) {
    this.versions = new Uint8Array(count);
    this.blocks = Array.from(this.versions, () => ({
      state: "changed",
      changedAt: now,
      sentAt: now,
      asked: false,
    }));
  }

  change(block: number, now: number): void {
    Object.assign(this.blocks[block]!, { state: "changed", changedAt: now });
  }

  askForAll(): void {
    for (const block of this.blocks) block.asked = true;
  }

  get changed(): number[] {
    return this.blocks.flatMap(({ state }, i) => (state === "changed" ? [i] : []));
  }

  get wantsDraft(): boolean {
    return this.changed.length > FEW_BLOCKS;
  }

  /** The blocks that could be sent sharp, the most wanted first. Nobody is known to wait for an `idle` one. */
  queue(now: number): { block: number; idle: boolean }[] {
    const rank = ({ state, asked }: Block) =>
      state === "changed" ? 3 : state === "drafted" ? 2 : Number(asked);
    const neglect = ({ sentAt, changedAt }: Block) =>
      (now - sentAt) / Math.min(now - changedAt + YOUNG_MS, OLD_MS);
    return [...this.blocks.entries()]
      .filter(([, { state, changedAt }]) => state !== "drafted" || now - changedAt > STILL_AFTER_MS)
      .sort(([, a], [, b]) => rank(b) - rank(a) || neglect(b) - neglect(a))
      .map(([block, which]) => ({ block, idle: rank(which) === 0 }));
  }

  sent(number: number, sharp: boolean, now: number): void {
    const block = this.blocks[number]!;
    if (block.state === "changed") this.versions[number]!++;
    Object.assign(block, { state: sharp ? "sharp" : "drafted", sentAt: now, asked: false });
  }
}
