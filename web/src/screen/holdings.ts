import { blocksIn, type Patch, type ScreenFrame } from "./format";

/** What a viewer holds of each block of one sharing. */
export class Holdings {
  private readonly held: ({ version: number; sharp: boolean } | null)[];

  constructor(blocks: number) {
    this.held = Array(blocks).fill(null);
  }

  get missing(): number {
    return this.held.filter((block) => !block).length;
  }

  get sharp(): boolean {
    return this.held.every((block) => block?.sharp);
  }

  /** The blocks for which a patch is better than what is held. The caller must paint them. */
  take(frame: ScreenFrame, patch: Patch): number[] {
    const better = blocksIn(frame, patch).filter((block) => {
      const held = this.held[block];
      return !held || held.version !== frame.versions[block] || (patch.sharp && !held.sharp);
    });
    for (const block of better) this.held[block] = { version: frame.versions[block]!, sharp: patch.sharp };
    return better;
  }

  /** Forgets the blocks whose change was missed, and returns them. The caller must hide them. */
  dropStale({ versions }: ScreenFrame): number[] {
    const stale = this.held.flatMap((held, block) =>
      held && held.version !== versions[block] ? [block] : [],
    );
    for (const block of stale) this.held[block] = null;
    return stale;
  }
}
