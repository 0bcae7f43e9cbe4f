// The `overview` of docs/api.md.

import type { PeerId } from "../node/model";

export type Cause =
  | "download"
  | "computer"
  | "too_far"
  | "no_host"
  | "speaker"
  | "shortage"
  | "network"
  | "disconnected";

export interface Totals {
  people: number;
  guests: number;
  receiving: number;
  troubled: number;
  hearBadly: number;
  seeBadly: number;
  delayMs: number;
}

export interface Whereabouts {
  place: string;
  near: string;
}

export interface Troubled {
  id: PeerId;
  name: string;
  cause: Cause;
  speechLost: number;
  videoLost: number;
  /** Of a speaker: how many get them badly. */
  viewers: number;
}

export interface Expected {
  people: number;
  guests: number;
  cameras: number;
}

export interface Balance {
  has: number;
  needs: number;
}

export interface Forecast {
  expected: Expected;
  verdict: "yes" | "tight" | "no";
  /** A lost member's figures may still be in it. */
  countsTooMany?: boolean;
  uploadKbps: Balance;
  openNodes: Balance;
  guestPlaces: Balance;
  relays: (Whereabouts & { count: number })[];
  fewerCameras?: number;
}

export interface Overview extends Totals {
  unreported: number;
  regions: (Totals & Whereabouts)[];
  causes: { cause: Cause; people: number }[];
  worst: Troubled[];
  forecast?: Forecast;
  /** HTML, or empty if there has been no call. */
  report?: string;
  /** When that call did, in milliseconds since 1970. */
  reportBegan?: number;
}
