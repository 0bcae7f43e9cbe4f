// Two clocks that tick on one machine differ in rate only while NTP slews one: 500 ppm at most.
const MAX_DRIFT = 500e-6;
// Browsers blur performance.now() by up to a millisecond.
const BLUR_MS = 1;
// The wall clock running ahead of the page's by this much means that the machine may have slept.
const SLEEP_MS = 20;

/** One reading of the page's two clocks. */
export interface Reading {
  page: number;
  wall: number;
}

/** The least that a question takes to the node, and its answer back, in milliseconds. */
export interface Ways {
  up: number;
  down: number;
}
export const NO_WAYS: Ways = { up: 0, down: 0 };

/** How long one question took to the node, by the two wall clocks. */
export interface WallTiming {
  least: number;
  most: number;
}
export const NO_WITNESS: WallTiming = { least: Infinity, most: 0 };

export const readClocks = (): Reading => ({ page: performance.now(), wall: Date.now() });

/** The page's clock may stand still during sleep, while the node's runs on. */
export const hasSlept = (from: Reading, to: Reading): boolean =>
  to.wall - from.wall - (to.page - from.page) > SLEEP_MS;

/**
 * Maps between the node's clock and the page's, erring only on the safe side.
 *
 * The node reads its clock after the page asks and before the page hears, however long either waited. That
 * bounds how far ahead it is from both sides, and each direction of the mapping takes the bound that makes
 * a time early. So no deadline is ever stretched.
 */
export class NodeClock {
  private most: { ahead: number; at: Reading } | null = null;
  private least = { ahead: -Infinity, at: 0 };
  private ways = NO_WAYS;

  constructor(private readonly drift = MAX_DRIFT) {}

  /** Returns as much of `ways` as it has believed. */
  learn(asked: Reading, nodeMs: number, heard: number, ways = NO_WAYS, took = NO_WITNESS): Ways {
    // What the node takes back is taken out of the bounds that rest on it.
    if (this.most) this.most.ahead += Math.max(this.ways.up - ways.up, 0);
    this.least.ahead -= Math.max(this.ways.down - ways.down, 0);
    this.ways = ways;
    // A shorter round trip has taken another path.
    const even = 2 * Math.max(ways.up, ways.down) <= heard - asked.page ? ways : NO_WAYS;
    // One of the usual length may have too, and only the wall clocks can show that.
    let up = Math.min(even.up, took.least);
    let down = Math.min(even.down, Math.max(heard - asked.page - took.most, 0));
    // The clocks cannot jump. So a way that would take its bound past the other has just grown shorter.
    if (nodeMs - up - asked.page < this.aheadAtLeast(heard) + BLUR_MS) up = 0;
    if (nodeMs + down - heard > this.aheadAtMost(asked) - BLUR_MS) down = 0;
    const [most, least] = [nodeMs - up - asked.page + BLUR_MS, nodeMs + down - heard - BLUR_MS];
    if (most < this.aheadAtMost(asked)) this.most = { ahead: most, at: asked };
    if (least > this.aheadAtLeast(heard)) this.least = { ahead: least, at: heard };
    return { up, down };
  }

  /** Never later than the true time: minus infinity while nothing is known. */
  toPage(nodeMs: number, now: Reading): number {
    return nodeMs - this.aheadAtMost(now);
  }

  /** Puts a frame's times on the page's clock. */
  date<Dated extends { capturedAt: number; playBy: number }>(frame: Dated, now: Reading): Dated {
    frame.capturedAt = this.toPage(frame.capturedAt, now);
    frame.playBy = this.toPage(frame.playBy, now);
    return frame;
  }

  /** Never later than the node's true time. */
  nodeNow(now: number): number {
    return now + this.aheadAtLeast(now);
  }

  aheadAtMost(now: Reading): number {
    if (!this.most) return Infinity;
    const { ahead, at } = this.most;
    return hasSlept(at, now) ? Infinity : ahead + (now.page - at.page) * this.drift;
  }

  private aheadAtLeast(now: number): number {
    return this.least.ahead - (now - this.least.at) * this.drift;
  }
}
