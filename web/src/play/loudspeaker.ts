import { FETCH_AGAIN_MS, scriptAt } from "../scripts";
import { CaptureClock } from "../capture/read_track";
import { recall, remember } from "../memory";
import type { Sound } from "../sound/mixer";
import { SAMPLE_RATE } from "../sound/pitch";

// For a sound to get from the page's thread to the mixer's.
const HANDOVER_MS = 3;
// The smallest output buffer saves 27 ms. A computer that lets it run dry for this share of the time gets the
// usual one instead.
const MAX_DRY_SHARE = 0.005;
const REVIEW_MS = 4000;
// Firefox waits for the sound server when asked for the output's time, and with PulseAudio that froze the page.
const MAY_ASK_DEVICE = !navigator.userAgent.includes("Firefox");
const USUAL_OUTPUT_MS = 40;
const OPENS_WITHIN_MS = 5000;

/** The one output that all speech is mixed into. It speaks in the page's clock. */
export class Loudspeaker {
  device = recall("speakerDevice") ?? "";
  private context!: AudioContext;
  private mixer: AudioWorkletNode | null = null;
  private readonly mixerClock = new CaptureClock();
  /** Carries the mix to a chosen device, in a browser whose contexts cannot be sent to one. */
  private readonly detour = new Audio();
  private touchedAt = -Infinity;

  constructor() {
    const canTell = "playbackStats" in AudioContext.prototype;
    void this.open(canTell ? 0 : "interactive");
    if (canTell) this.watchForDryBuffer();
  }

  /** Browsers keep a page silent until its user has touched it. */
  get blocked(): boolean {
    return this.context.state !== "running";
  }

  /** Firefox takes a second or so to open the device, which is not for want of a touch. */
  get wantsTouch(): boolean {
    return this.blocked && performance.now() > this.touchedAt + OPENS_WITHIN_MS;
  }

  unblock(): void {
    if (!this.blocked) return;
    if ("userActivation" in navigator && navigator.userActivation.isActive) this.touchedAt = performance.now();
    this.context.resume().catch(() => {}); // it was closed meanwhile
  }

  choose(device: string): void {
    remember("speakerDevice", (this.device = device));
    void this.route();
  }

  /** The page's time at which the mixer's time zero is heard; null until the device has begun to play. */
  origin(): number | null {
    if (this.blocked) return null;
    if (!MAY_ASK_DEVICE) {
      const mixerMs = this.context.currentTime * 1000;
      return this.mixerClock.capturedAt(mixerMs, performance.now()) - mixerMs + USUAL_OUTPUT_MS;
    }
    const { contextTime = 0, performanceTime = 0 } = this.context.getOutputTimestamp();
    return contextTime > 0 ? performanceTime - contextTime * 1000 : null;
  }

  /** The soonest that a new sound can be heard, in the mixer's milliseconds. */
  earliest(): number {
    return (this.context.currentTime + this.context.baseLatency) * 1000 + HANDOVER_MS;
  }

  /** Starts on a whole sample, so that sounds which follow each other join without a click. */
  play(source: string, samples: Float32Array<ArrayBuffer>, mixerMs: number): void {
    const sound: Sound = { source, samples, start: Math.round((mixerMs * SAMPLE_RATE) / 1000) };
    this.mixer?.port.postMessage(sound, [samples.buffer]);
  }

  /** Two notes, for trying the device. */
  async chime(): Promise<void> {
    await this.context.resume();
    const length = 0.4 * SAMPLE_RATE;
    [660, 880].forEach((hertz, place) => {
      const wave = (i: number) => 0.3 * (1 - i / length) * Math.sin((2 * Math.PI * hertz * i) / SAMPLE_RATE);
      const samples = Float32Array.from({ length }, (_, i) => wave(i));
      this.play(`chime ${place}`, samples, this.earliest() + 50 + 200 * place);
    });
  }

  private async open(latencyHint: AudioContextOptions["latencyHint"]): Promise<void> {
    this.mixer = null;
    this.context = new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint });
    try {
      await this.context.audioWorklet.addModule(scriptAt("sound.js"));
    } catch {
      // A context never fetches a script twice.
      await new Promise((resolve) => setTimeout(resolve, FETCH_AGAIN_MS));
      void this.context.close();
      return this.open(latencyHint);
    }
    this.mixer = new AudioWorkletNode(this.context, "playing", { numberOfInputs: 0 });
    await this.route();
  }

  private async route(): Promise<void> {
    const { context, mixer, detour, device } = this;
    if (!mixer) return;
    mixer.disconnect();
    try {
      if (context.setSinkId) {
        await context.setSinkId(device === "default" ? "" : device);
      } else if (device) {
        const outlet = new MediaStreamAudioDestinationNode(context);
        detour.srcObject = outlet.stream;
        await detour.setSinkId(device);
        await detour.play();
        return void mixer.connect(outlet);
      }
    } catch {
      this.device = ""; // it was unplugged, and the default one stands in
    }
    mixer.connect(context.destination);
  }

  private watchForDryBuffer(): void {
    let before = 0;
    const timer = setInterval(() => {
      const dryMs = (this.context.playbackStats?.underrunDuration ?? 0) * 1000;
      const tooDry = dryMs - before > MAX_DRY_SHARE * REVIEW_MS;
      before = dryMs;
      if (!tooDry || !this.mixer) return;
      clearInterval(timer);
      void this.context.close();
      void this.open("interactive");
    }, REVIEW_MS);
  }
}
