// Parts of the WebCodecs family that Chromium has and TypeScript's own declarations lack.

declare class MediaStreamTrackProcessor<Piece extends VideoFrame | AudioData> {
  constructor(init: { track: MediaStreamTrack; maxBufferSize?: number });
  readonly readable: ReadableStream<Piece>;
}

interface EncodedVideoChunkMetadata {
  svc?: { temporalLayerId?: number };
}
