import type { Meeting } from "../meeting";
import { byId, setHidden } from "./dom";
import { Health } from "./health";
import { People } from "./people";

export type PanelName = "people" | "health";

const FIRST_STOP = { people: "#search", health: "#health button" };

/** The side panel, which shows one view at most. */
export class Panels {
  open: PanelName | null = null;
  private readonly views: { people: People; health: Health };

  constructor(private readonly meeting: Meeting) {
    this.views = { people: new People(meeting), health: new Health(meeting) };
    for (const button of document.querySelectorAll('[data-action="close"]'))
      button.addEventListener("click", () => this.close());
  }

  /** The keyboard's focus goes into a panel that opens, and back to its button when it closes. */
  toggle(name: PanelName): void {
    this.open = this.open === name ? null : name;
    setHidden(byId("people"), this.open !== "people");
    setHidden(byId("health"), this.open !== "health");
    const focus = this.open ? FIRST_STOP[name] : `[data-action="${name}"]`;
    document.querySelector<HTMLElement>(focus)?.focus();
    this.meeting.changed.raise();
  }

  close(): void {
    if (this.open) this.toggle(this.open);
  }

  update(now: number): void {
    if (this.open) this.views[this.open].update(now);
  }
}
