import type { Connection } from "../node/connection";
import type { Loudspeaker } from "../play/loudspeaker";
import type { Timeline } from "../play/timeline";
import { FETCH_AGAIN_MS, scriptAt } from "../scripts";
import { Signal } from "../signal";
import type { Heard, ToSpeech } from "./messages";

const TELLS_EVERY_MS = 100;

/** The page's side of worker.ts. No frame of speech passes through it, but for a field line's. */
export class SpeechThread {
  readonly heard = new Signal<Heard>();
  private worker: Worker | null = null;
  private mixer: AudioWorkletNode | null = null;
  private listening = false;
  private timer = 0;
  /** Of those who have been heard. */
  private readonly timelines = new Map<string, Timeline>();

  constructor(
    private readonly node: Connection,
    private readonly loudspeaker: Loudspeaker,
    private readonly timelineOf: (source: string) => Timeline,
  ) {
    node.field?.voice.listen((frame) => this.post({ type: "frame", frame }));
    if (node.isGuest) {
      this.start();
      return;
    }
    // Its script comes from whoever has the node's port. So it must not live to learn the next run's address.
    node.opened.listen(() => this.start());
    node.closed.listen(() => this.stop());
  }

  listen(listening: boolean): void {
    this.listening = listening;
    this.tellTerms();
  }

  forget(source: string): void {
    if (this.timelines.delete(source)) this.post({ type: "forget", source });
  }

  private start(): void {
    this.stop();
    const worker = (this.worker = new Worker(scriptAt("speech.js"), { type: "module" }));
    worker.onmessage = ({ data }: MessageEvent<Heard[]>): void => this.take(data);
    worker.onerror = (event): void => {
      // Any other event says that the script could not be fetched.
      if (event instanceof ErrorEvent) return;
      setTimeout(() => worker === this.worker && this.start(), FETCH_AGAIN_MS);
    };
    const port = this.node.openSpeechPort?.();
    if (port) this.post({ type: "inlet", port }, port);
    this.tellTerms();
  }

  private stop(): void {
    this.worker?.terminate();
    this.worker = this.mixer = null;
  }

  private take(news: Heard[]): void {
    for (const heard of news) {
      const timeline = this.timelineOf(heard.source);
      timeline.speech = heard.speech;
      this.timelines.set(heard.source, timeline);
      this.heard.raise(heard);
    }
    // A hidden page's timers are slow.
    this.tellTerms();
  }

  private tellTerms(): void {
    clearTimeout(this.timer);
    if (!this.worker) return;
    // While somebody speaks, their news comes first.
    if (this.listening) this.timer = window.setTimeout(() => this.tellTerms(), 1.2 * TELLS_EVERY_MS);
    const { loudspeaker, listening } = this;
    const [at, mixer] = [performance.now(), this.connectMixer()];
    const sources = new Map(
      [...this.timelines].map(([source, timeline]) => [
        source,
        { gain: loudspeaker.gainOf(source), neededByPictures: timeline.neededByPictures(at) },
      ]),
    );
    const [mixerClock, node, gain] = [loudspeaker.clock(), this.node.speechNode, loudspeaker.gainOf("")];
    this.post({ type: "terms", at, listening, mixerClock, mixer, node, gain, sources }, mixer);
  }

  /** Gives a port only if the mixer is a new one. */
  private connectMixer(): MessagePort | undefined {
    const { mixer } = this.loudspeaker;
    if (!mixer || mixer === this.mixer) return undefined;
    const { port1, port2 } = new MessageChannel();
    (this.mixer = mixer).port.postMessage(port1, [port1]);
    return port2;
  }

  private post(message: ToSpeech, port?: MessagePort): void {
    this.worker?.postMessage(message, port ? [port] : []);
  }
}
