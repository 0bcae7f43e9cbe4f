import type { Meeting } from "../meeting";
import { button, byId, element, setAttribute, setHidden, setText } from "../ui/dom";
import { live, liveAttribute, t } from "../words";
import { OverviewFollower } from "./follower";
import { ForecastView } from "./forecast_view";
import { redraw } from "./parts";
import { drawReception } from "./reception_view";
import { ReportButton } from "./report";
import { words } from "./words";

const NAMES = ["controls", "reception", "forecast"] as const;
type Name = (typeof NAMES)[number];

/** Puts the overview in the Chair panel, in tabs beside the chair's controls. */
export class ChairTabs {
  private readonly follower: OverviewFollower;
  private readonly count = element("b", "count");
  private readonly reception = element("div", "parts");
  private readonly forecast = new ForecastView();
  private readonly tabs: { name: Name; tab: HTMLElement; view: HTMLElement }[];
  private shown: Name = "controls";

  constructor(meeting: Meeting) {
    const report = new ReportButton(meeting);
    this.follower = new OverviewFollower(meeting, () => {
      const expect = this.shown === "forecast" && this.forecast.expected;
      return { ...(expect && { expect }), ...(report.isWanted && { report: true }) };
    });
    const views: Record<Name, HTMLElement> = {
      controls: byId("chair").querySelector(".scrolls")!,
      reception: Object.assign(element("div", "scrolls", this.reception, report.root), { tabIndex: 0 }),
      forecast: this.forecast.root,
    };
    this.tabs = NAMES.map((name) => {
      const tab = button(live(words.tabs[name]), () => this.show(name));
      const view = Object.assign(views[name], { id: `chair-${name}`, role: "tabpanel" });
      Object.assign(tab, { id: `${view.id}-tab`, role: "tab" });
      setAttribute(tab, "aria-controls", view.id);
      setAttribute(view, "aria-labelledby", tab.id);
      if (name === "reception") tab.append(this.count);
      return { name, tab, view };
    });
    const list = element("div", "tabs", ...this.tabs.map(({ tab }) => tab));
    list.role = "tablist";
    liveAttribute(list, "aria-label", words.tabs.label);
    list.addEventListener("keydown", ({ key }) => this.step({ ArrowLeft: -1, ArrowRight: 1 }[key]));
    byId("chair").append(list, ...this.tabs.map(({ view }) => view));
    this.show(this.shown);
  }

  /** How many people want a chair's attention, and what they are. */
  get badge(): [number, string] {
    const { overview } = this.follower;
    return [overview ? Math.max(overview.troubled, overview.worst.length) : 0, t("in trouble")];
  }

  update(): void {
    const [troubled] = this.badge;
    setText(this.count, words.number(troubled));
    setHidden(this.count, troubled === 0);
    if (this.shown === "reception") redraw(this.reception, drawReception(this.follower.overview));
    if (this.shown === "forecast") this.forecast.update(this.follower.overview?.forecast);
  }

  private show(shown: Name): void {
    this.shown = shown;
    for (const { name, tab, view } of this.tabs) {
      setAttribute(tab, "aria-selected", name === shown);
      tab.tabIndex = name === shown ? 0 : -1;
      setHidden(view, name !== shown);
    }
    this.update();
  }

  private step(by: number | undefined): void {
    if (!by) return;
    const { name, tab } = this.tabs.at((NAMES.indexOf(this.shown) + by) % NAMES.length)!;
    this.show(name);
    tab.focus();
  }
}
