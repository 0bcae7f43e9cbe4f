import { recall, remember } from "../memory";
import { Signal } from "../signal";

/** As in src/base/extension.h. */
export const EXTENSION_STEP_MS = 10;
export const EXTENSIONS_MS = [0, 100, 200, 300, 400, 600, 800];
// Of the round trip, for jitter and for a key frame's time on the line.
const MARGIN_MS = 30;

/** The least that covers that round trip. */
export const extensionFor = (rttMs: number): number | undefined =>
  EXTENSIONS_MS.find((ms) => ms >= rttMs + MARGIN_MS);

/** How late a guest's frames may be. It outlasts a change of host. */
export class Deadline {
  /**
   * A far partner's. With 300 ms, one who is 230 ms away is served like anybody, and with none not at all
   * (journal/far-partners.md). Zero, because that person is then later than the meeting has promised. The
   * page offers it to those who need it.
   */
  extensionMs = EXTENSIONS_MS.find((ms) => ms === recall("extensionMs")) ?? 0;
  /** In this page, and not on an earlier day. */
  wasChosen = false;
  readonly changed = new Signal();
  /** It comes after `changed`. */
  readonly extended = new Signal();

  constructor(public meetingMs: number) {}

  get ms(): number {
    return this.meetingMs + this.extensionMs;
  }

  followMeeting(ms: number): void {
    if (ms === this.meetingMs) return;
    this.meetingMs = ms;
    this.changed.raise();
  }

  extend(ms: number): void {
    if (ms === this.extensionMs) return;
    this.wasChosen = true;
    remember("extensionMs", (this.extensionMs = ms));
    this.changed.raise();
    this.extended.raise();
  }
}
