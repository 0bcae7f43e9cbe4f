// What the page knows of the meeting. Times are milliseconds on the page's clock, performance.now().

export type PeerId = string;
export type Track = "video" | "speech";
export type Codec = "opaque" | "vp8" | "h264" | "opus";

export interface FrameInfo {
  key: boolean;
  layer: number;
  codec: Codec;
  /** How many frames before this one its reference is; 0 for none. */
  refersBack: number;
}

export interface OwnFrame extends FrameInfo {
  track: Track;
  capturedAt: number;
  data: Uint8Array;
}

export interface Frame extends OwnFrame {
  source: PeerId;
  /** Changes when the source's node restarts, and frame numbers start afresh with it. */
  stream: number;
  number: number;
  playBy: number;
}

export interface Member {
  id: PeerId;
  name: string;
  camera: boolean;
  microphone: boolean;
}

export type StreamState = "connecting" | "playing" | "thinned" | "shed" | "too_far" | "unreachable";

export interface StreamStatus {
  source: PeerId;
  track: Track;
  state: StreamState;
  delayMs: number;
  framesPlayed: number;
  framesMissed: number;
}

export interface Status {
  id: PeerId;
  name: string;
  joined: boolean;
  reach: "unknown" | "open" | "cone" | "symmetric";
  deadlineMs: number;
  links: number;
  capKbps: number | null;
  capacityKbps: number;
  uploadKbps: number;
  streamsRelayed: number;
  streams: StreamStatus[];
}

export interface RateRange {
  minKbps: number;
  maxKbps: number;
}
