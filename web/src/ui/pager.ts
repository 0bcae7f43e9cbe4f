import { type Label, liveAttribute, t } from "../words";
import { button, element, icon, setAttribute, setHidden, setText } from "./dom";

/** The buttons that turn the pages of something long. */
export class Pager {
  page = 0;
  private pages = 1;
  private readonly where = element("span");
  private readonly buttons: HTMLButtonElement[];

  constructor(
    private readonly root: HTMLElement,
    what: Label,
    private readonly turned: () => void,
  ) {
    this.buttons = [-1, 1].map((step) => {
      const made = button("", () => this.turn(step), "plain");
      made.append(icon(step < 0 ? "previous" : "next"));
      liveAttribute(made, "aria-label", () =>
        t(step < 0 ? "Previous page of {what}" : "Next page of {what}", { what: t(what) }),
      );
      return made;
    });
    setAttribute(this.where, "role", "status");
    root.append(this.buttons[0]!, this.where, this.buttons[1]!);
  }

  /** Goes round from the last page to the first. */
  turn(step: number): void {
    this.page = (this.page + step + this.pages) % this.pages;
    this.turned();
  }

  update(pages: number): void {
    this.pages = Math.max(1, pages);
    this.page = Math.min(this.page, this.pages - 1);
    setHidden(this.root, this.pages === 1);
    setText(this.where, t("Page {page} of {pages}", { page: this.page + 1, pages: this.pages }));
  }
}
