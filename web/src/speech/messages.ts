// What the page and the speech's thread tell each other. All times are on the page's clock.

import type { NodeClock } from "../node/clock";
import type { Frame } from "../node/model";

/** Stands for the source of a field line's mix. */
export const BRIDGED = "bridged";

/** Ties the mixer's time to the page's. */
export interface MixerClock {
  /** When the mixer's time zero is heard. */
  origin: number;
  /** How long from now a new sound can be heard, at the soonest. */
  leadMs: number;
}

/** The last ones hold for as long as the page's thread is held up. */
export interface Terms {
  type: "terms";
  at: number;
  listening: boolean;
  /** Null until the device has begun to play. */
  mixerClock: MixerClock | null;
  /** If the mixer is another than before. */
  mixer?: MessagePort;
  /** The page's own node, if it has one. */
  node?: { address: string; clock: NodeClock };
  /** Of a source that has yet to be heard. */
  gain: number;
  sources: Map<string, { gain: number; neededByPictures: number }>;
}

export type ToSpeech =
  | Terms
  | { type: "frame"; frame: Frame }
  /** Frames come by it too. */
  | { type: "inlet"; port: MessagePort }
  | { type: "forget"; source: string };

/** Of a source that has had a frame since the last news. */
export interface Heard {
  source: string;
  spokeAt: number;
  speech: { delay: number; end: number };
  /** Frames since then that this computer was too slow for. */
  dropped: number;
}
