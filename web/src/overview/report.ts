import type { Meeting } from "../meeting";
import { button, element } from "../ui/dom";
import { dayOf, download } from "../ui/download";
import { live } from "../words";
import { words } from "./words";

/** Saves the report of the call so far. */
export class ReportButton {
  isWanted = false;
  readonly root = element(
    "div",
    "buttons",
    button(live("Download a report"), () => (this.isWanted = true), "small"),
  );

  constructor(meeting: Meeting) {
    meeting.node.overview.listen(({ report, reportBegan }) => {
      if (!this.isWanted || report === undefined) return;
      this.isWanted = false;
      if (!report)
        return meeting.news.tell(
          "report",
          "warn",
          "There is no report yet: nobody has had anything to hear or see.",
        );
      download(words.reportFile(dayOf(reportBegan!)), new Blob([report], { type: "text/html" }));
    });
  }
}
