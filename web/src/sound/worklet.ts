// Runs on the browser's audio thread, as sound.js.

import { Mixer, type Sound } from "./mixer";

declare const currentFrame: number;
declare const sampleRate: number;
declare class AudioWorkletProcessor {
  readonly port: MessagePort;
}
declare function registerProcessor(name: string, processor: new () => AudioWorkletProcessor): void;

/** Plays the sounds that are posted to it, or to a port that is. */
class Playing extends AudioWorkletProcessor {
  private readonly mixer = new Mixer();

  constructor() {
    super();
    const take = ({ data, ports: [port] }: MessageEvent<Sound>): void => {
      if (port) port.onmessage = take;
      else this.mixer.add(data);
    };
    this.port.onmessage = take;
  }

  process(_inputs: unknown, outputs: Float32Array[][]): boolean {
    this.mixer.render(outputs[0]![0]!, currentFrame);
    return true;
  }
}

/** Posts what it hears, with the microsecond at which that began. */
class Listening extends AudioWorkletProcessor {
  process(inputs: Float32Array[][]): boolean {
    const samples = inputs[0]?.[0];
    if (samples) this.port.postMessage({ samples, timestamp: (1e6 * currentFrame) / sampleRate });
    return true;
  }
}

registerProcessor("playing", Playing);
registerProcessor("listening", Listening);
