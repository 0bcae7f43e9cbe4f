export const canCapture = (): boolean =>
  "MediaStreamTrackProcessor" in window && "VideoEncoder" in window && "AudioEncoder" in window;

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

/** Lends each piece of a track to `take`, even while the tab is hidden, until `stop` is aborted. */
export async function readTrack<Piece extends VideoFrame | AudioData>(
  track: MediaStreamTrack,
  stop: AbortSignal,
  take: (piece: Piece, capturedAt: number) => void,
): Promise<void> {
  const reader = new MediaStreamTrackProcessor<Piece>({ track }).readable.getReader();
  stop.addEventListener("abort", () => void reader.cancel());
  const clock = new CaptureClock();
  for (;;) {
    const { value: piece } = await reader.read();
    if (!piece) return;
    try {
      if (!stop.aborted) take(piece, clock.capturedAt(piece.timestamp / 1000, performance.now()));
    } finally {
      piece.close();
    }
  }
}

export function bytesOf(chunk: EncodedVideoChunk | EncodedAudioChunk): Uint8Array {
  const bytes = new Uint8Array(chunk.byteLength);
  chunk.copyTo(bytes);
  return bytes;
}
