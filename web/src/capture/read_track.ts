import { FETCH_AGAIN_MS, scriptAt } from "../scripts";
import { Upright } from "./upright";

export const canCapture = (): boolean => "VideoEncoder" in window && "AudioEncoder" in window;

const WINDOW_MS = 5000;
// Some 10 s of it wait while the page is frozen, so that it can tell whether anything was said.
const SOUND_BUFFER = { maxBufferSize: 1000 };

/**
 * Says when a piece of media was captured, on the page's clock. A device's timestamps are evenly spaced but
 * start anywhere, and arrivals are on the right clock but uneven. The quickest recent arrival ties the two.
 */
export class CaptureClock {
  private windowEnd = -Infinity;
  private current = Infinity;
  private previous = Infinity;

  capturedAt(timestampMs: number, now: number): number {
    if (now >= this.windowEnd) {
      [this.previous, this.current] = [this.current, Infinity];
      this.windowEnd = now + WINDOW_MS;
    }
    this.current = Math.min(this.current, now - timestampMs);
    return timestampMs + Math.min(this.current, this.previous);
  }
}

/** Is lent each piece of a track, even while the tab is hidden. */
type Take<Piece> = (piece: Piece, capturedAt: number) => void;

/** A piece that cannot be made or taken is lost alone: the next may be fine. */
function lender<Piece extends VideoFrame | AudioData>(stop: AbortSignal, take: Take<Piece>) {
  const clock = new CaptureClock();
  return (make: () => Piece) => {
    let piece: Piece | undefined;
    try {
      piece = make();
      if (!stop.aborted) take(piece, clock.capturedAt(piece.timestamp / 1000, performance.now()));
    } catch (error) {
      console.warn(error);
    }
    piece?.close();
  };
}

async function readDirectly<Piece extends VideoFrame | AudioData>(
  track: MediaStreamTrack,
  stop: AbortSignal,
  takeOver: (piece: Piece) => void,
  buffer: { maxBufferSize?: number } = {},
): Promise<void> {
  const reader = new MediaStreamTrackProcessor<Piece>({ track, ...buffer }).readable.getReader();
  stop.addEventListener("abort", () => void reader.cancel());
  for (let next = await reader.read(); !next.done; next = await reader.read()) takeOver(next.value);
}

// Firefox and Safari have no MediaStreamTrackProcessor. There, pictures are copied from a video, and sound from
// a worklet.
export const canReadDirectly = () => "MediaStreamTrackProcessor" in window;

/** An iPhone plays a video in place only if it is told to. */
export const mutedVideo = (): HTMLVideoElement =>
  Object.assign(document.createElement("video"), { muted: true, autoplay: true, playsInline: true });

/** Each picture is upright. */
export async function readPictures(
  track: MediaStreamTrack,
  fps: number,
  stop: AbortSignal,
  take: Take<VideoFrame>,
): Promise<void> {
  const [lend, upright] = [lender(stop, take), new Upright()];
  if (canReadDirectly())
    return readDirectly<VideoFrame>(track, stop, (frame) => lend(() => upright.ofFrame(frame)));
  const video = Object.assign(mutedVideo(), { srcObject: new MediaStream([track]) });
  const timer = setInterval(() => {
    // A phone pauses it for a call or another app. The next tick tries again.
    if (video.paused) video.play().catch(() => {});
    else if (video.readyState >= video.HAVE_CURRENT_DATA && video.videoWidth > 0)
      lend(() => upright.ofVideo(video, Math.round(performance.now() * 1000)));
  }, 1000 / fps);
  stop.addEventListener("abort", () => clearInterval(timer));
}

/** Until `stop`, which closes it. */
export function keepRunning(context: AudioContext, stop: AbortSignal): void {
  stop.addEventListener("abort", () => void context.close());
  // A browser may hold a context back until the user has touched the page, as after a reload.
  const resume = (): void => void context.resume().catch(() => {});
  resume();
  for (const touch of ["click", "keydown"]) addEventListener(touch, resume, { signal: stop });
}

export async function readSound(
  track: MediaStreamTrack,
  stop: AbortSignal,
  take: Take<AudioData>,
): Promise<void> {
  const lend = lender(stop, take);
  if (canReadDirectly())
    return readDirectly<AudioData>(track, stop, (sound) => lend(() => sound), SOUND_BUFFER);
  const context = new AudioContext();
  try {
    await context.audioWorklet.addModule(scriptAt("sound.js"));
  } catch {
    // A context never fetches a script twice.
    void context.close();
    await new Promise((resume) => setTimeout(resume, FETCH_AGAIN_MS));
    return stop.aborted ? undefined : readSound(track, stop, take);
  }
  if (stop.aborted) return context.close();
  keepRunning(context, stop);
  const mono = { numberOfOutputs: 0, channelCount: 1, channelCountMode: "explicit" } as const;
  const ear = new AudioWorkletNode(context, "listening", mono);
  context.createMediaStreamSource(new MediaStream([track])).connect(ear);
  ear.port.onmessage = ({ data: { samples, timestamp } }) =>
    lend(() => monoSound(samples, context.sampleRate, timestamp));
}

/** A voice may be on any one channel, if the browser has kept several. */
export function mixDown(sound: AudioData): Float32Array<ArrayBuffer> {
  const channelAt = (planeIndex: number) => {
    const samples = new Float32Array(sound.numberOfFrames);
    sound.copyTo(samples, { planeIndex, format: "f32-planar" });
    return samples;
  };
  const mix = channelAt(0);
  for (let place = 1; place < sound.numberOfChannels; place++)
    channelAt(place).forEach((sample, i) => (mix[i]! += (sample - mix[i]!) / (place + 1)));
  return mix;
}

export const monoSound = (
  data: Float32Array<ArrayBuffer>,
  sampleRate: number,
  timestamp: number,
): AudioData =>
  new AudioData({
    format: "f32-planar",
    sampleRate,
    numberOfFrames: data.length,
    numberOfChannels: 1,
    timestamp,
    data,
  });

export function bytesOf(chunk: EncodedVideoChunk | EncodedAudioChunk): Uint8Array {
  const bytes = new Uint8Array(chunk.byteLength);
  chunk.copyTo(bytes);
  return bytes;
}
