/** The least of the latest delays. It stands still through small changes, each of which would be a seam in speech. */
export class Floor {
  ms = Infinity;
  private samples: number[] = [];

  constructor(
    private readonly samplesKept: number,
    private readonly toleranceMs = 15,
  ) {}

  add(sampleMs: number): number {
    this.samples = [...this.samples, sampleMs].slice(-this.samplesKept);
    const least = Math.min(...this.samples);
    if (Math.abs(least - this.ms) > this.toleranceMs) this.ms = least;
    return this.ms;
  }
}
