// Parts of the WebCodecs family that Chromium has and TypeScript's own declarations lack.

declare class MediaStreamTrackProcessor<Piece extends VideoFrame | AudioData> {
  constructor(init: { track: MediaStreamTrack; maxBufferSize?: number });
  readonly readable: ReadableStream<Piece>;
}

declare class MediaStreamTrackGenerator<Piece extends VideoFrame | AudioData> extends MediaStreamTrack {
  constructor(init: { kind: "video" | "audio" });
  readonly writable: WritableStream<Piece>;
}

interface EncodedVideoChunkMetadata {
  svc?: { temporalLayerId?: number };
}

interface VideoFrame {
  readonly rotation?: number;
  readonly flip?: boolean;
}

interface AudioContext {
  setSinkId?(device: string): Promise<void>;
  readonly playbackStats?: { readonly underrunDuration: number };
}
