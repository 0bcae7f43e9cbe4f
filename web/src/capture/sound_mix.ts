import { makeQuieter, type QuietProgram } from "../effects/quiet";
import { SAMPLE_RATE } from "../sound/pitch";
import { keepRunning } from "./read_track";

export interface Sounds {
  microphone: MediaStreamTrack | null;
  /** Of a shared tab. */
  shared: MediaStreamTrack | null;
  /** For the microphone alone. */
  quiet: QuietProgram | null;
}

/** All that the user sends as sound, in one track. It adds delay, so a plain microphone needs none. */
export class SoundMix {
  readonly track: MediaStreamTrack;
  private readonly stopped = new AbortController();

  constructor({ microphone, shared, quiet }: Sounds, failToQuieten: (error: unknown) => void) {
    const context = new AudioContext({ sampleRate: SAMPLE_RATE });
    const outlet = new MediaStreamAudioDestinationNode(context, { channelCount: 1 });
    const sourceOf = (track: MediaStreamTrack) => context.createMediaStreamSource(new MediaStream([track]));
    const fail = (error: unknown) => this.stopped.signal.aborted || failToQuieten(error);
    for (const track of [shared, quiet ? null : microphone]) if (track) sourceOf(track).connect(outlet);
    if (quiet && microphone)
      makeQuieter(context, quiet)
        .then((quieter) => {
          quieter.onprocessorerror = fail;
          sourceOf(microphone).connect(quieter).connect(outlet);
        })
        .catch(fail);
    this.track = outlet.stream.getTracks()[0]!;
    keepRunning(context, this.stopped.signal);
  }

  stop(): void {
    this.track.stop();
    this.stopped.abort();
  }
}
