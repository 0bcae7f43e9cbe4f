import type { Meeting } from "../meeting";
import type { Verdict } from "../node/verdict";
import { isolated } from "../text";
import { dayOf, download } from "../ui/download";
import { dateTime, t, timeOfDay } from "../words";
import type { CaptionLine, TranscriptPart } from "./model";

// A node may take 10 s over its verdict.
const PATIENCE_MS = 15_000;
const WARNINGS = {
  whole: "",
  but_for_silent: "The transcript may be incomplete: some members cannot be reached.",
  partial: "The transcript may be incomplete. Try again in a moment.",
} as const;

function rowsOf({ time, speaker, text, afterGap, inDoubt }: CaptionLine): string[] {
  const mark = inDoubt ? `[${t("Perhaps not by the captioner.")}] ` : "";
  return [
    ...(afterGap ? [`[${t("Some lines are missing here.")}]\n`] : []),
    ...(text ? [`${timeOfDay(time)}  ${mark}${speaker && `${isolated(speaker)}: `}${text}\n`] : []),
  ];
}

function save(meeting: Meeting, lines: CaptionLine[], verdict: Verdict): void {
  const warning = WARNINGS[verdict];
  if (warning || !lines[0]) meeting.news.tell("transcript", "warn", warning || "There are no captions yet.");
  if (!lines[0]) return;
  const rows = [...lines.flatMap(rowsOf), warning && `[${t(warning)}]\n`];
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
    this.timer = window.setTimeout(() => this.finish("partial"), PATIENCE_MS);
  }

  /** A node starts again from the first line if its disk has lost one, and so does a new host. */
  private take({ from, lines, last, verdict }: TranscriptPart): void {
    if (!this.lines || from > this.lines.length) return;
    this.lines.splice(from, Infinity, ...lines);
    if (!last) this.wait();
    else this.finish(verdict ?? "partial");
  }

  private finish(verdict: Verdict): void {
    clearTimeout(this.timer);
    this.meeting.node.browse({ transcript: undefined });
    save(this.meeting, this.lines!, verdict);
    this.lines = null;
  }
}
