export const SAMPLE_RATE = 48_000;
// Sound that is scheduled closer than this to the mixer's present may lose its beginning.
const MIXER_MARGIN_MS = 12;

/** The one output that all speech is mixed into. It speaks in the page's clock. */
export class Loudspeaker {
  private readonly context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint: "interactive" });

  /** Browsers keep a page silent until its user has touched it. */
  get blocked(): boolean {
    return this.context.state !== "running";
  }

  unblock(): void {
    void this.context.resume();
  }

  /** The page's time at which the mixer's time zero is heard. */
  origin(): number {
    const { contextTime = 0, performanceTime = 0 } = this.context.getOutputTimestamp();
    return performanceTime - contextTime * 1000;
  }

  /** The soonest that a new sound can be heard, in the mixer's milliseconds. */
  earliest(): number {
    return this.context.currentTime * 1000 + MIXER_MARGIN_MS;
  }

  /** Starts on a whole sample, so that sounds which follow each other join without a click. */
  play(samples: Float32Array<ArrayBuffer>, mixerMs: number): void {
    const buffer = new AudioBuffer({ length: samples.length, sampleRate: SAMPLE_RATE });
    buffer.copyToChannel(samples, 0);
    const source = new AudioBufferSourceNode(this.context, { buffer });
    source.connect(this.context.destination);
    source.start(Math.round((mixerMs * SAMPLE_RATE) / 1000) / SAMPLE_RATE);
  }
}
