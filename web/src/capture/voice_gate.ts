// Levels are in dB below full scale.
const NEVER_SPEECH = -55;
const ALWAYS_SPEECH = -32;
const ABOVE_NOISE = 10;
const NOISE_RISE_PER_MS = 0.003;
// Long enough to carry the gaps between words, and the quiet ends of words.
const HOLD_MS = 400;

export function levelOf(samples: Float32Array): number {
  let energy = 0;
  for (const sample of samples) energy += sample * sample;
  return 10 * Math.log10(energy / samples.length + 1e-10);
}

/** Tells speech from the steady noise of a room, so that a silent microphone sends nothing. */
export class VoiceGate {
  private noise = NEVER_SPEECH - ABOVE_NOISE;
  private lastHeard: number | null = null;
  private openUntil = -Infinity;

  hear(level: number, at: number): void {
    const elapsed = at - (this.lastHeard ?? at);
    this.lastHeard = at;
    const quietest = Math.max(level, NEVER_SPEECH - ABOVE_NOISE);
    this.noise = Math.min(quietest, this.noise + elapsed * NOISE_RISE_PER_MS);
    if (level > Math.min(this.noise + ABOVE_NOISE, ALWAYS_SPEECH)) this.openUntil = at + HOLD_MS;
  }

  isOpen(at: number): boolean {
    return at < this.openUntil;
  }
}
