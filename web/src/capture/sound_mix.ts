import { SAMPLE_RATE } from "../sound/pitch";
import { keepRunning } from "./read_track";

/** All that the user sends as sound, in one track. It adds delay, so a lone microphone needs none. */
export class SoundMix {
  readonly track: MediaStreamTrack;
  private readonly stopped = new AbortController();

  constructor(microphone: MediaStreamTrack | null, shared: MediaStreamTrack) {
    const context = new AudioContext({ sampleRate: SAMPLE_RATE });
    const outlet = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
    for (const track of [microphone, shared])
      if (track) context.createMediaStreamSource(new MediaStream([track])).connect(outlet);
    this.track = outlet.stream.getTracks()[0]!;
    keepRunning(context, this.stopped.signal);
  }

  stop(): void {
    this.track.stop();
    this.stopped.abort();
  }
}
