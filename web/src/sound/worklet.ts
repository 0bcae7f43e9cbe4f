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

// As Chromium gives a microphone's sound. Two fill a packet, so none waits longer than it would in the encoder.
const PIECES_A_SECOND = 100;

/** Posts what it hears in pieces, each with the microsecond at which it began. */
class Listening extends AudioWorkletProcessor {
  private readonly samples = new Float32Array(Math.ceil(sampleRate / PIECES_A_SECOND));
  private filled = 0;

  process(inputs: Float32Array[][]): boolean {
    const { samples } = this;
    inputs[0]?.[0]?.forEach((sample, place) => {
      samples[this.filled++] = sample;
      if (this.filled < samples.length) return;
      this.filled = 0;
      const began = currentFrame + place + 1 - samples.length;
      this.port.postMessage({ samples, timestamp: (1e6 * began) / sampleRate });
    });
    return true;
  }
}

registerProcessor("playing", Playing);
registerProcessor("listening", Listening);
