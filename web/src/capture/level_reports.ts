// A peak outlasts the gaps between words.
const FALL_DB_PER_MS = 0.006;
const RISE_WORTH_TELLING_DB = 3;
const REPEAT_MS = 200;

/** Decides when the node is told how loud the microphone is. Levels are in dB of full scale. */
export class LevelReports {
  private peak = { level: -Infinity, at: 0 };
  private told = { level: -Infinity, at: -Infinity };

  /** Takes the level of each piece of speech, and returns the one to report, if it is time to. */
  hear(level: number, at: number): number | null {
    this.peak = { level: Math.max(level, this.peak.level - (at - this.peak.at) * FALL_DB_PER_MS), at };
    if (at < this.told.at + REPEAT_MS && this.peak.level < this.told.level + RISE_WORTH_TELLING_DB)
      return null;
    this.told = this.peak;
    return this.peak.level;
  }
}
