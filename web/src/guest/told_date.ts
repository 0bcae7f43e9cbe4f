/** A date that a host tells now and then. A reading can only be late, so the highest of the last few counts. */
export class ToldDate {
  private leads: number[] = [];

  constructor(
    private readonly clock: () => number,
    private readonly kept: number,
  ) {}

  /** Ahead of that clock. It needs a reading. */
  private get leadMs(): number {
    return Math.max(...this.leads);
  }

  read(date: number): void {
    this.leads = [...this.leads, date - this.clock()].slice(-this.kept);
  }

  now(): number {
    return Math.round(this.clock() + this.leadMs);
  }
}
