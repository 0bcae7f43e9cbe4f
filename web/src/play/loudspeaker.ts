import { recall, remember } from "../memory";
import { SAMPLE_RATE, sampleAt } from "../sound/pitch";
import type { MixerClock } from "../speech/messages";
import { Output } from "./output";

// The smallest output buffer saves 27 ms, and takes a twentieth of a core. A computer that lets it run dry for this
// share of the time gets the usual one instead.
const MAX_DRY_SHARE = 0.005;
const REVIEW_MS = 2000;
const TAKES_OVER_MS = 100;
// No speech is handed over further ahead than this.
const PLAYS_OUT_MS = 1000;
const OPENS_WITHIN_MS = 5000;

/** The one output that all speech is mixed into. It speaks in the page's clock. */
export class Loudspeaker {
  /** The user's choice, which holds while the default device stands in for it. */
  device = recall("speakerDevice") ?? "";
  gainOf = (_source: string): number => 1;
  private hasSmallBuffer = "playbackStats" in AudioContext.prototype;
  private output = new Output(this.hasSmallBuffer ? 0 : "interactive");
  private inUse = "";
  private touchedAt = -Infinity;

  constructor() {
    this.sendTo(this.device);
    navigator.mediaDevices.addEventListener("devicechange", () => void this.followDevices());
    if (this.hasSmallBuffer) this.watchForDryBuffer();
  }

  /** Browsers keep a page silent until its user has touched it. */
  get blocked(): boolean {
    return this.output.context.state !== "running";
  }

  /** Firefox takes a second or so to open the device, which is not for want of a touch. */
  get wantsTouch(): boolean {
    return this.blocked && performance.now() > this.touchedAt + OPENS_WITHIN_MS;
  }

  unblock(): void {
    if (!this.blocked) return;
    if ("userActivation" in navigator && navigator.userActivation.isActive) this.touchedAt = performance.now();
    this.output.context.resume().catch(() => {}); // it was closed meanwhile
  }

  choose(device: string): void {
    remember("speakerDevice", (this.device = device));
    this.sendTo(device);
  }

  get mixer(): AudioWorkletNode | null {
    return this.output.mixer;
  }

  /** Call it about ten times a second. Null until the device has begun to play. */
  clock(): MixerClock | null {
    return this.output.clock();
  }

  /** Two notes, for trying the device. */
  async chime(): Promise<void> {
    await this.output.context.resume();
    const length = 0.4 * SAMPLE_RATE;
    [660, 880].forEach((hertz, place) => {
      const wave = (i: number) => 0.3 * (1 - i / length) * Math.sin((2 * Math.PI * hertz * i) / SAMPLE_RATE);
      const samples = Float32Array.from({ length }, (_, i) => wave(i));
      const start = sampleAt(1000 * this.output.context.currentTime + 100 + 200 * place);
      this.output.play({ source: `chime ${place}`, samples, start });
    });
  }

  /** For good. The small one plays on until the new one does, so that no word is lost. */
  takeUsualBuffer(): void {
    if (!this.hasSmallBuffer || this.blocked) return;
    this.hasSmallBuffer = false;
    const next = new Output("interactive");
    next.sendTo(this.inUse);
    const timer = setInterval(() => {
      if (next.origin() === null) return void next.context.resume().catch(() => {});
      clearInterval(timer);
      const last = this.output;
      setTimeout(() => last.close(), PLAYS_OUT_MS);
      this.output = next;
    }, TAKES_OVER_MS);
  }

  private sendTo(device: string): void {
    this.output.sendTo((this.inUse = device));
  }

  private async followDevices(): Promise<void> {
    const all = await navigator.mediaDevices.enumerateDevices();
    const wanted = all.some(({ deviceId }) => deviceId === this.device) ? this.device : "";
    // Also to the same one, which may have been missing when it was asked for.
    if (wanted || this.inUse) this.sendTo(wanted);
  }

  /** A device that was not served in time may say so, or only fall behind the page's clock. */
  private watchForDryBuffer(): void {
    let before: { dryMs: number; origin: number | null } = { dryMs: 0, origin: null };
    const timer = setInterval(() => {
      if (!this.hasSmallBuffer) return clearInterval(timer);
      const dryMs = (this.output.context.playbackStats?.underrunDuration ?? 0) * 1000;
      const origin = this.output.origin();
      const slippedMs = origin !== null && before.origin !== null ? origin - before.origin : 0;
      if (Math.max(dryMs - before.dryMs, slippedMs / 2) > MAX_DRY_SHARE * REVIEW_MS) this.takeUsualBuffer();
      before = { dryMs, origin };
    }, REVIEW_MS);
  }
}
