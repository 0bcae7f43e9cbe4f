import { recall, remember } from "../memory";
import { Signal } from "../signal";

/** A switch for something whose program is fetched when it is first needed. */
export class Effect<Program> {
  readonly changed = new Signal();
  /**
   * One takes 58 dB off clatter, and the other hides the room (journal/page-effects.md). Off, because each
   * takes up to a sixth of a core, and the first delays the voice by 32 ms. Use them in a noisy or private room.
   */
  on: boolean;
  /** It is on, and could not be fetched or has stopped working. Turning it off and on tries again. */
  failed = false;
  private program: Program | null = null;
  private isFetching = false;

  constructor(
    private readonly name: "suppressesNoise" | "blursBackground",
    private readonly fetch: () => Promise<Program>,
  ) {
    this.on = recall(name) ?? false;
  }

  get isWaiting(): boolean {
    return this.on && this.isFetching;
  }

  turn(on: boolean): void {
    remember(this.name, (this.on = on));
    this.failed = false;
    this.changed.raise();
  }

  /** The program, if it is on and has that. If it lacks it, it is fetched, and `changed` tells when it has come. */
  need(): Program | null {
    if (!this.on || this.failed) return null;
    if (!this.program && !this.isFetching) void this.load();
    return this.program;
  }

  fail(error: unknown): void {
    console.warn(error);
    this.failed = this.on;
    this.changed.raise();
  }

  private async load(): Promise<void> {
    this.isFetching = true;
    try {
      this.program = await this.fetch().finally(() => (this.isFetching = false));
      this.changed.raise();
    } catch (error) {
      this.fail(error);
    }
  }
}
