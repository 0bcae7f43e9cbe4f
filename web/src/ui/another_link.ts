import { hasReachedMeeting } from "../capture/company";
import type { Meeting } from "../meeting";
import { post } from "../node/form";
import { byId, setHidden } from "./dom";

// A meeting that is running answers well within this.
const PATIENCE_MS = 6000;

/** The way out for somebody whose link has reached nobody: back to the page on which they pasted it. */
export class AnotherLink {
  private readonly offer = byId("another-link");
  private readonly since = performance.now();
  private hasReached = false;
  private isGuest = false;
  /** Only a node that was started from the start page can go back to it. */
  private canGoBack: boolean | undefined;

  constructor() {
    byId("another-link-button").addEventListener("click", () => {
      if (this.isGuest) location.hash = "";
      // If the node has gone meanwhile, a notice says so.
      else post({ again: true }).then((page) => location.replace(page), console.warn);
    });
  }

  update({ status, people, node, joined, keptOut }: Meeting): void {
    this.isGuest = node.isGuest;
    this.hasReached ||= keptOut || (!!status && hasReachedMeeting(status, people));
    const isStuck =
      !this.hasReached && (node.isGuest || node.inTouch) && performance.now() - this.since > PATIENCE_MS;
    setHidden(this.offer, !isStuck || joined);
    setHidden(byId("another-link-button"), !node.isGuest && !this.canGoBack);
    if (!isStuck || node.isGuest || this.canGoBack !== undefined) return;
    this.canGoBack = false;
    post({}).then(
      () => (this.canGoBack = true),
      () => {},
    ); // it was started from a terminal
  }
}
