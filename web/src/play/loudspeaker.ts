import { recall, remember } from "../memory";
import { SAMPLE_RATE, sampleAt } from "../sound/pitch";
import type { MixerClock } from "../speech/messages";
import { BufferChoice, REVIEW_MS } from "./buffer_choice";
import { Output } from "./output";

// Without that, nobody would know that the smallest buffer runs dry.
const COUNTS_UNDERRUNS = "playbackStats" in AudioContext.prototype;
const TAKES_OVER_MS = 100;
// No speech is handed over further ahead than this.
const PLAYS_OUT_MS = 1000;
const OPENS_WITHIN_MS = 5000;

/** The one output that all speech is mixed into. It speaks in the page's clock. */
export class Loudspeaker {
  /** The user's choice, which holds while the default device stands in for it. */
  device = recall("speakerDevice") ?? "";
  /** The page does without something, for the sake of its computer. */
  isShedding = false;
  gainOf = (_source: string): number => 1;
  private readonly buffer = new BufferChoice();
  private output = new Output(COUNTS_UNDERRUNS);
  /** The output that is about to take over. */
  private next: Output | null = null;
  private inUse = "";
  private touchedAt = -Infinity;

  constructor() {
    this.sendTo(this.device);
    navigator.mediaDevices.addEventListener("devicechange", () => void this.followDevices());
    if (COUNTS_UNDERRUNS) setInterval(() => this.reviewBuffer(), REVIEW_MS);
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
    if ("userActivation" in navigator && navigator.userActivation.isActive)
      this.touchedAt = performance.now();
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

  private reviewBuffer(): void {
    const dryMs = this.output.takeDryMs();
    if (this.blocked || this.next) return;
    this.buffer.review(performance.now(), dryMs, this.isShedding);
    if (this.buffer.isSmall !== this.output.hasSmallBuffer) this.handOver(new Output(this.buffer.isSmall));
  }

  /** The old output plays on until the new one does, so that no word is lost. */
  private handOver(next: Output): void {
    (this.next = next).sendTo(this.inUse);
    const timer = setInterval(() => {
      if (next.origin() === null) return void next.context.resume().catch(() => {});
      clearInterval(timer);
      const last = this.output;
      setTimeout(() => last.close(), PLAYS_OUT_MS);
      [this.output, this.next] = [next, null];
    }, TAKES_OVER_MS);
  }

  private sendTo(device: string): void {
    this.inUse = device;
    for (const output of [this.output, this.next]) output?.sendTo(device);
  }

  private async followDevices(): Promise<void> {
    const all = await navigator.mediaDevices.enumerateDevices();
    const wanted = all.some(({ deviceId }) => deviceId === this.device) ? this.device : "";
    // Also to the same one, which may have been missing when it was asked for.
    if (wanted || this.inUse) this.sendTo(wanted);
  }
}
