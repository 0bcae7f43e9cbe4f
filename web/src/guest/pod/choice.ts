// What a guest's person is asked about pods, and has answered. docs/pods.md has the rules.

import { recall, remember } from "../../memory";

/** With its acknowledgements, that fits a line of 5 Mbit/s. The lab's guests offer the same. */
export const OFFER_KBPS = 4500;
const MEETINGS_KEPT = 32;

/** Or a tablet. An iPad calls itself a Mac, and no Mac has a touch screen. */
function isPhone(): boolean {
  const { userAgent, maxTouchPoints } = navigator;
  const hasOnlyTouch = maxTouchPoints > 0 && !matchMedia("(any-pointer: fine)").matches;
  return (
    /Mobi|Android/.test(userAgent) || (userAgent.includes("Macintosh") && maxTouchPoints > 1) || hasOnlyTouch
  );
}

export abstract class RelayingChoice {
  /** It is asked only about its address, and passes nothing on. */
  readonly isPhone = isPhone();
  /** The user is saving data, so nothing is passed on for now. */
  isThrifty = false;
  /**
   * With pods, fourteen browsers at a host that could feed half of them played 70 to 96% of a camera, and 23%
   * without (journal/pods-in-the-page.md). Off, because other guests learn this one's address, and it uploads
   * for them. Turn it on where few have installed the program. An answer holds for one meeting, and for its
   * later days.
   */
  consents: boolean;

  constructor(private readonly meeting: string) {
    this.consents = (recall("guestPods") ?? []).includes(meeting);
  }

  /** False if this browser cannot take part. */
  abstract get isOffered(): boolean;
  abstract get openLinks(): number;
  /** Since the page was loaded. */
  abstract get relayedBytes(): number;

  /** Null without consent. */
  protected get offerKbps(): number | null {
    if (!this.consents || !this.isOffered) return null;
    return this.isPhone || this.isThrifty ? 0 : OFFER_KBPS;
  }

  choose(consents: boolean): void {
    this.consents = consents;
    const others = (recall("guestPods") ?? []).filter((each) => each !== this.meeting);
    remember("guestPods", [...(consents ? [this.meeting] : []), ...others].slice(0, MEETINGS_KEPT));
  }
}
