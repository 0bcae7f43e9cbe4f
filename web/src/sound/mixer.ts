import { periodOf, SAMPLE_RATE } from "./pitch";

// A held note passes for speech for about this long.
const CONCEALED_SAMPLES = 0.06 * SAMPLE_RATE;
const CROSSFADE_SAMPLES = 0.0025 * SAMPLE_RATE;
const CEILING = 0.95;
// Turning down a little more than needed keeps the next peaks off the ceiling, where they would be flattened.
const BACK_OFF = 0.85;
const RELEASE_PER_SAMPLE = 1 / (0.2 * SAMPLE_RATE);

/** A packet of one source's speech, and the sample of the mix at which it begins. */
export interface Sound {
  source: string;
  start: number;
  samples: Float32Array;
}

/** One source's packets. Where there is a gap between them, its last period goes on and fades. */
class Voice {
  private readonly queue: Sound[] = [];
  private last: Float32Array | null = null;
  private period = 0;
  /** Samples since the last packet ended, and since the first one after the gap began. */
  private gap = CONCEALED_SAMPLES;
  private resumed = 0;

  get finished(): boolean {
    return this.queue.length === 0 && this.gap >= CONCEALED_SAMPLES;
  }

  add(sound: Sound): void {
    // The page has changed its mind about the time.
    while (this.queue.at(-1) && this.queue.at(-1)!.start >= sound.start) this.queue.pop();
    this.queue.push(sound);
  }

  at(position: number): number {
    let next = this.queue[0];
    for (; next && next.start + next.samples.length <= position; next = this.queue[0]) {
      this.last = this.queue.shift()!.samples;
      this.period = this.gap = 0;
    }
    if (!next || position < next.start) {
      this.resumed = 0;
      return this.conceal();
    }
    const sample = next.samples[position - next.start]!;
    if (this.resumed >= CROSSFADE_SAMPLES) return sample;
    const share = ++this.resumed / CROSSFADE_SAMPLES;
    return sample * share + this.conceal() * (1 - share);
  }

  private conceal(): number {
    if (!this.last || this.gap >= CONCEALED_SAMPLES) return 0;
    this.period ||= periodOf(this.last);
    const sample = this.last[this.last.length - this.period + (this.gap % this.period)] ?? 0;
    return sample * (1 - this.gap++ / CONCEALED_SAMPLES);
  }
}

/** Adds up all speech, and turns the sum down for as long as it would clip. It adds no delay. */
export class Mixer {
  private readonly voices = new Map<string, Voice>();
  private gain = 1;

  add(sound: Sound): void {
    if (!this.voices.has(sound.source)) this.voices.set(sound.source, new Voice());
    this.voices.get(sound.source)!.add(sound);
  }

  /** Fills `out` with the mix from sample `start` on. */
  render(out: Float32Array, start: number): void {
    out.fill(0);
    for (const [source, voice] of this.voices) {
      for (let i = 0; i < out.length; i++) out[i]! += voice.at(start + i);
      if (voice.finished) this.voices.delete(source);
    }
    this.limit(out);
  }

  /** The gain slides down fast enough to meet every peak in the block, and comes back slowly. */
  private limit(out: Float32Array): void {
    const peak = out.reduce((most, sample) => Math.max(most, Math.abs(sample)), 0);
    const recovered = this.gain + (1 - this.gain) * RELEASE_PER_SAMPLE * out.length;
    const goal = peak * recovered > CEILING ? (CEILING * BACK_OFF) / peak : recovered;
    let slope = (goal - this.gain) / out.length;
    for (let i = 0; i < out.length; i++)
      slope = Math.min(slope, (CEILING / Math.abs(out[i]!) - this.gain) / (i + 1));
    const lowest = Math.min(this.gain, goal);
    for (let i = 0; i < out.length; i++) out[i]! *= this.gain = Math.max(lowest, this.gain + slope);
  }
}
