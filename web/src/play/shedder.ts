// What the page does without when its computer cannot keep up. As at a node whose line is short, speech is always
// kept, and frames a second go first, then sizes, then cameras. journal/page-fit.md has the measurements.

import { Backoff } from "./backoff";

/** What the page may spend its computer on. */
export interface Allowance {
  /** The user's camera may be sent with 720 lines. */
  sharp: boolean;
  /** Otherwise no picture is played faster than a thumbnail. */
  smooth: boolean;
  /** Otherwise tiles in the grid take thumbnails, however wide they are. */
  fullGrid: boolean;
  /** In the grid, on each page. */
  tiles: number;
  /** Otherwise the large tile takes a thumbnail too. A shared screen is never reduced. */
  fullLarge: boolean;
  /** Otherwise the user's camera is sent small, at a thumbnail's frame rate. */
  fullOwn: boolean;
}

/** What the page would do on a computer with no limit. */
export interface Demand {
  /** How many other people's cameras are in the grid, and how many of those in full. */
  cameras: number;
  fullInGrid: number;
  /** One is in the large tile. */
  large: boolean;
  ownCamera: boolean;
  ownSharp: boolean;
}

export const UNLIMITED: Allowance = {
  sharp: true,
  smooth: true,
  fullGrid: true,
  tiles: Infinity,
  fullLarge: true,
  fullOwn: true,
};

interface Step {
  cut: Partial<Allowance>;
  /** Whether it makes any difference. */
  spares(demand: Demand): boolean;
  /** A slight one may be taken along with the one before. A drastic one costs the user much, and spares little. */
  weight: "slight" | "usual" | "drastic";
}

const atMost = (tiles: number, weight: Step["weight"]): Step => ({
  cut: { tiles },
  spares: ({ cameras }) => cameras > tiles,
  weight,
});

// Of eleven places, one is the user's own and one is kept for a speaker.
const STEPS: Step[] = [
  { cut: { sharp: false }, spares: ({ ownSharp }) => ownSharp, weight: "usual" },
  { cut: { smooth: false }, spares: ({ fullInGrid, large }) => fullInGrid > 0 || large, weight: "usual" },
  { cut: { fullGrid: false }, spares: ({ fullInGrid }) => fullInGrid > 0, weight: "slight" },
  ...[30, 20, 16, 11].map((tiles) => atMost(tiles, "slight")),
  ...[6, 4].map((tiles) => atMost(tiles, "drastic")),
  { cut: { fullLarge: false }, spares: ({ large }) => large, weight: "drastic" },
  atMost(2, "drastic"),
  { cut: { fullOwn: false }, spares: ({ ownCamera }) => ownCamera, weight: "drastic" },
];

const REVIEW_MS = 500;
// A page with a core to spare lags by 1 to 3 ms, and one on a core that is nearly full by about 10.
const LAG_MS = { calm: 5, strained: 9, swamped: 25 };
// One long task, such as opening a panel, is no strain. So many reviews out of the last so many are.
const SUDDEN = { reviews: 2, of: 3 };
const RECURRING = { reviews: 4, of: 20 };
const LASTING = { reviews: 6, of: 8 };
// Forty decoders, or a camera, take this long to start, and meanwhile make two cores lag by 15 ms.
const STARTS_MS = 3000;
// Lag gives no warning before a core is full, so only a try can tell whether there is room, and one that fails costs
// about 0.3 s of speech.
const FIRST_TRY_MS = 30_000;
const CALM_BETWEEN_TRIES_MS = 4000;

/** Chooses the allowance by how long the page's work waits for a processor. */
export class Shedder {
  allowance = UNLIMITED;
  /** How many of the steps have been taken. */
  private taken = 0;
  private reviewAt = -Infinity;
  /** Of the latest reviews under this allowance, whether each found strain. */
  private strains: boolean[] = [];
  private calmMs = 0;
  private started = { at: -Infinity, cameras: 0, ownCamera: false };
  private readonly backoff = new Backoff(FIRST_TRY_MS);

  get isShedding(): boolean {
    return this.taken > 0;
  }

  /** Call it several times a second. */
  review(now: number, lagMs: number, demand: Demand): void {
    if (now < this.reviewAt) return;
    this.reviewAt = now + REVIEW_MS;
    const isStrained = lagMs > LAG_MS[this.isStarting(now, demand) ? "swamped" : "strained"];
    this.strains = [...this.strains, isStrained].slice(-RECURRING.of);
    const calmMs = this.calmMs + (lagMs < LAG_MS.calm ? REVIEW_MS : -2 * REVIEW_MS);
    this.calmMs = Math.max(0, Math.min(calmMs, CALM_BETWEEN_TRIES_MS));
    const sparing = STEPS.flatMap(({ spares }, step) => (spares(demand) ? step : []));
    const ahead = sparing.filter((step) => step >= this.taken);
    const signs = STEPS[ahead[0]!]?.weight === "drastic" ? [LASTING] : [SUDDEN, RECURRING];
    if (signs.some(({ reviews, of }) => this.strains.slice(-of).filter(Boolean).length >= reviews))
      this.shed(now, ahead);
    else if (this.calmMs === CALM_BETWEEN_TRIES_MS && this.backoff.allowsTry(now))
      this.takeBack(now, sparing);
  }

  /** As if it had just begun. */
  reset(): void {
    this.take(0);
    this.backoff.reset();
  }

  private isStarting(now: number, { cameras, ownCamera }: Demand): boolean {
    const { started } = this;
    const hasGrown = cameras > 2 * started.cameras || (ownCamera && !started.ownCamera);
    this.started = { at: hasGrown ? now : started.at, cameras, ownCamera };
    return now - this.started.at < STARTS_MS;
  }

  private shed(now: number, [first, second]: number[]): void {
    this.backoff.noteTrouble(now, !this.isShedding);
    // Two at once leave some room to spare, since speech suffers before the lag shows.
    const last = second !== undefined && STEPS[second]!.weight === "slight" ? second : first;
    this.take(last === undefined ? this.taken : last + 1);
  }

  private takeBack(now: number, sparing: number[]): void {
    const inForce = sparing.filter((step) => step < this.taken);
    if (inForce.length > 0) this.backoff.noteTry(now);
    this.take((inForce.at(-2) ?? -1) + 1);
  }

  private take(steps: number): void {
    [this.strains, this.calmMs] = [[], 0];
    if (steps === this.taken) return;
    this.taken = steps;
    this.allowance = Object.assign({ ...UNLIMITED }, ...STEPS.slice(0, steps).map(({ cut }) => cut));
  }
}
