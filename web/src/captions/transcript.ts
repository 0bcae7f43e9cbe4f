import type { Meeting } from "../meeting";
import { isolated } from "../text";
import { dayOf, download } from "../ui/download";
import { dateTime, t, timeOfDay } from "../words";
import type { CaptionLine, TranscriptPart } from "./model";

const PATIENCE_MS = 10_000;
const INCOMPLETE = "The transcript may be incomplete. Try again in a moment.";

function rowsOf({ time, speaker, text, after_gap, in_doubt }: CaptionLine): string[] {
  const mark = in_doubt ? `[${t("Perhaps not by the captioner.")}] ` : "";
  return [
    ...(after_gap ? [`[${t("Some lines are missing here.")}]\n`] : []),
    ...(text ? [`${timeOfDay(time)}  ${mark}${speaker && `${isolated(speaker)}: `}${text}\n`] : []),
  ];
}

function save(meeting: Meeting, lines: CaptionLine[], complete: boolean): void {
  const warning = complete ? "" : t(INCOMPLETE);
  if (warning || !lines[0])
    meeting.news.tell("transcript", "warn", complete ? "There are no captions yet." : INCOMPLETE);
  if (!lines[0]) return;
  const rows = [...lines.flatMap(rowsOf), warning && `[${warning}]\n`];
  const isOpen = meeting.state.captioner && meeting.captions.lines.at(-1)?.done === false;
  if (isOpen) rows.push(`[${t("A further line was still being written.")}]\n`);
  const heading = `${meeting.state.title || t("Tidemesh meeting")}\n${dateTime(lines[0].time)}\n\n`;
  const day = dayOf(lines[0].time);
  download(
    t("transcript-{day}.txt", { day }),
    new Blob(["\ufeff", heading, ...rows], { type: "text/plain" }),
  );
}

/** Gets the call's transcript from the node or the host, and saves as much as comes. */
export class TranscriptDownload {
  private lines: CaptionLine[] | null = null;
  private timer = 0;

  constructor(private readonly meeting: Meeting) {
    meeting.node.captions.listen(({ transcript }) => transcript && this.take(transcript));
  }

  begin(): void {
    this.lines ??= [];
    this.wait();
    this.meeting.node.browse({ transcript: "call" });
  }

  private wait(): void {
    clearTimeout(this.timer);
    this.timer = window.setTimeout(() => this.finish(false), PATIENCE_MS);
  }

  /** A node starts again from the first line once it has them all, and so does a new host. */
  private take({ from, lines, last, complete }: TranscriptPart): void {
    if (!this.lines || from > this.lines.length) return;
    this.lines.splice(from, Infinity, ...lines);
    if (last && complete) this.finish(true);
    else this.wait();
  }

  private finish(complete: boolean): void {
    clearTimeout(this.timer);
    this.meeting.node.browse({ transcript: undefined });
    save(this.meeting, this.lines!, complete);
    this.lines = null;
  }
}
