import { FETCH_AGAIN_MS, scriptAt } from "../scripts";

export const canCapture = (): boolean => "VideoEncoder" in window && "AudioEncoder" in window;

const WINDOW_MS = 5000;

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

function lender<Piece extends VideoFrame | AudioData>(stop: AbortSignal, take: Take<Piece>) {
  const clock = new CaptureClock();
  return (piece: Piece) => {
    try {
      if (!stop.aborted) take(piece, clock.capturedAt(piece.timestamp / 1000, performance.now()));
    } finally {
      piece.close();
    }
  };
}

async function readDirectly<Piece extends VideoFrame | AudioData>(
  track: MediaStreamTrack,
  stop: AbortSignal,
  lend: (piece: Piece) => void,
): Promise<void> {
  const reader = new MediaStreamTrackProcessor<Piece>({ track }).readable.getReader();
  stop.addEventListener("abort", () => void reader.cancel());
  for (let next = await reader.read(); !next.done; next = await reader.read()) lend(next.value);
}

// Firefox has no MediaStreamTrackProcessor. There, pictures are copied from a video, and sound from a worklet.
const canReadDirectly = () => "MediaStreamTrackProcessor" in window;

export async function readPictures(
  track: MediaStreamTrack,
  fps: number,
  stop: AbortSignal,
  take: Take<VideoFrame>,
): Promise<void> {
  const lend = lender(stop, take);
  if (canReadDirectly()) return readDirectly(track, stop, lend);
  const video = document.createElement("video");
  Object.assign(video, { muted: true, srcObject: new MediaStream([track]) });
  const timer = setInterval(() => {
    if (video.readyState >= video.HAVE_CURRENT_DATA && video.videoWidth > 0)
      lend(new VideoFrame(video, { timestamp: Math.round(performance.now() * 1000) }));
  }, 1000 / fps);
  stop.addEventListener("abort", () => clearInterval(timer));
  await video.play().catch(() => {}); // the track was stopped meanwhile
}

export async function readSound(
  track: MediaStreamTrack,
  stop: AbortSignal,
  take: Take<AudioData>,
): Promise<void> {
  const lend = lender(stop, take);
  if (canReadDirectly()) return readDirectly(track, stop, lend);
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
  stop.addEventListener("abort", () => void context.close());
  const mono = { numberOfOutputs: 0, channelCount: 1, channelCountMode: "explicit" } as const;
  const ear = new AudioWorkletNode(context, "listening", mono);
  context.createMediaStreamSource(new MediaStream([track])).connect(ear);
  ear.port.onmessage = ({ data: { samples, timestamp } }) =>
    lend(monoSound(samples, context.sampleRate, timestamp));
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
