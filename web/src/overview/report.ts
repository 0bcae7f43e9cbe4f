import type { Meeting } from "../meeting";
import { button, element } from "../ui/dom";
import { download } from "../ui/download";
import { words } from "./words";

/** Saves the report of the call so far. */
export class ReportButton {
  isWanted = false;
  readonly root = element(
    "div",
    "buttons",
    button(words.downloadReport, () => (this.isWanted = true), "small"),
  );

  constructor(meeting: Meeting) {
    meeting.node.overview.listen(({ report }) => {
      if (!this.isWanted || report === undefined) return;
      this.isWanted = false;
      if (!report) return meeting.news.tell("report", "warn", words.noReport);
      download(
        words.reportFile(new Date().toISOString().slice(0, 10)),
        new Blob([report], { type: "text/html" }),
      );
    });
  }
}
