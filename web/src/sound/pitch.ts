// A voice repeats itself every few milliseconds. Leaving one such period out, or playing it again, goes unheard.

export const SAMPLE_RATE = 48_000;
const SHORTEST_PERIOD = SAMPLE_RATE / 400;
const LONGEST_PERIOD = SAMPLE_RATE / 100;
// Pitch lies far below the sample rate, so every fourth sample is enough to find it.
const STRIDE = 4;

/** Sounds start on whole samples, so that those which follow each other join without a click. */
export const sampleAt = (ms: number): number => Math.round((ms * SAMPLE_RATE) / 1000);

/** The period, in samples, with which the end of a sound best repeats what came just before. */
export function periodOf(samples: Float32Array): number {
  const longest = Math.min(LONGEST_PERIOD, samples.length >> 1);
  let best = { period: longest, likeness: 0 };
  for (let period = SHORTEST_PERIOD; period <= longest; period++) {
    let [product, energy] = [0, 1e-9];
    for (let i = samples.length - longest; i < samples.length; i += STRIDE) {
      product += samples[i]! * samples[i - period]!;
      energy += samples[i - period]! ** 2;
    }
    const likeness = product / Math.sqrt(energy);
    if (likeness > best.likeness) best = { period, likeness };
  }
  return best.period;
}

/** One period shorter, at the same pitch: the last but one fades into the last. */
export function shorten(samples: Float32Array): Float32Array<ArrayBuffer> {
  const period = periodOf(samples);
  const shorter = samples.slice(0, samples.length - period);
  for (let i = 0, at = shorter.length - period; i < period; i++, at++)
    shorter[at]! += (samples[at + period]! - samples[at]!) * ((i + 1) / period);
  return shorter;
}
