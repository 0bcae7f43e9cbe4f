import { FETCH_AGAIN_MS, scriptAt } from "../scripts";
import type { Sound } from "../sound/mixer";
import { SAMPLE_RATE } from "../sound/pitch";
import type { MixerClock } from "../speech/messages";
import { OutputClock } from "./output_clock";

// For a sound to get from the speech's thread to the mixer's.
const HANDOVER_MS = 3;
// Firefox waits for the sound server when asked for the output's time, and with PulseAudio that froze the page.
const MAY_ASK_DEVICE = !navigator.userAgent.includes("Firefox");
const USUAL_OUTPUT_MS = 40;
// Two seconds of them.
const LEADS_KEPT = 20;

/** An audio context with a buffer of one size, and the mixer in it. */
export class Output {
  mixer: AudioWorkletNode | null = null;
  private current: AudioContext;
  private leadsMs: number[] = [];
  private readonly tie = new OutputClock();
  /** Carries the mix to a chosen device, in a browser whose contexts cannot be sent to one. */
  private readonly detour = new Audio();
  private device = "";
  private routing = Promise.resolve();
  private counted: { dryMs: number; origin: number } | null = null;

  constructor(readonly hasSmallBuffer: boolean) {
    this.current = this.open();
    void this.load();
  }

  get context(): AudioContext {
    return this.current;
  }

  /** The page's time at which the mixer's time zero is heard; null until the device has begun to play. */
  origin(): number | null {
    const { context } = this;
    if (context.state !== "running" || !this.mixer) return null;
    if (!MAY_ASK_DEVICE)
      return this.tie.origin(context.currentTime * 1000, performance.now()) + USUAL_OUTPUT_MS;
    const { contextTime = 0, performanceTime = 0 } = context.getOutputTimestamp();
    return contextTime > 0 && performanceTime > 0 ? performanceTime - contextTime * 1000 : null;
  }

  /** The mixer runs ahead of what is heard, by one buffer more just after it has filled one than just before. */
  clock(): MixerClock | null {
    const origin = this.origin();
    if (origin === null) return null;
    const { currentTime, baseLatency } = this.context;
    this.leadsMs = [...this.leadsMs, origin + 1000 * currentTime - performance.now()].slice(-LEADS_KEPT);
    const sorted = Float64Array.from(this.leadsMs).sort();
    // One reading may be torn, or be of a device that has just slipped.
    const most = sorted[Math.floor(0.9 * (sorted.length - 1))]!;
    const usual = sorted[sorted.length >> 1]!;
    return { origin, leadMs: Math.max(most, usual + 500 * baseLatency) + HANDOVER_MS };
  }

  /** Since the last call. A device that was not served in time may say so, or only fall behind the page's clock. */
  takeDryMs(): number {
    const [before, origin] = [this.counted, this.origin()];
    const dryMs = (this.context.playbackStats?.underrunDuration ?? 0) * 1000;
    this.counted = origin === null ? null : { dryMs, origin };
    return before && origin !== null ? Math.max(dryMs - before.dryMs, (origin - before.origin) / 2) : 0;
  }

  play(sound: Sound): void {
    this.mixer?.port.postMessage(sound, [sound.samples.buffer]);
  }

  /** Empty for the default device, which also stands in for one that cannot be had. */
  sendTo(device: string): void {
    this.device = device;
    this.routing = this.routing.then(() => this.route());
  }

  close(): void {
    this.detour.srcObject = null;
    void this.context.close();
  }

  private open(): AudioContext {
    const latencyHint = this.hasSmallBuffer ? 0 : "interactive";
    return new AudioContext({ sampleRate: SAMPLE_RATE, latencyHint });
  }

  private async load(): Promise<void> {
    try {
      await this.context.audioWorklet.addModule(scriptAt("sound.js"));
    } catch {
      // A context never fetches a script twice.
      await new Promise((resolve) => setTimeout(resolve, FETCH_AGAIN_MS));
      void this.context.close();
      this.current = this.open();
      return this.load();
    }
    this.mixer = new AudioWorkletNode(this.context, "playing", { numberOfInputs: 0 });
    this.sendTo(this.device);
  }

  private async route(): Promise<void> {
    const { context, mixer, detour, device } = this;
    if (!mixer) return;
    mixer.disconnect();
    detour.srcObject = null;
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
      await context.setSinkId?.("").catch(console.warn);
    }
    mixer.connect(context.destination);
  }
}
