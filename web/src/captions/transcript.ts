import type { Meeting } from "../meeting";
import { post } from "../node/form";
import { isolated } from "../text";
import { download } from "../ui/download";
import { dateTime, fromNode, t, timeOfDay } from "../words";
import type { CaptionLine } from "./model";

/** A member's node has saved the whole call. A guest has what this page was shown. */
async function linesOf({ node, captions }: Meeting): Promise<CaptionLine[]> {
  if (node.isGuest) return [...captions.lines].sort((a, b) => a.time - b.time);
  return JSON.parse(await post({ transcript: true })) as CaptionLine[];
}

export async function downloadTranscript(meeting: Meeting): Promise<void> {
  const complain = (text: string): void => meeting.news.tell("transcript", "warn", text);
  const lines = await linesOf(meeting).catch(({ message }: Error) =>
    complain(t("Tidemesh refused: {why}", { why: fromNode(message) })),
  );
  if (!lines) return;
  if (!lines[0]) return complain(t("This computer has no captions yet."));
  const rows = lines.map(
    ({ time, speaker, text }) => `${timeOfDay(time)}  ${speaker && `${isolated(speaker)}: `}${text}\n`,
  );
  const heading = `${meeting.state.title || t("Tidemesh meeting")}\n${dateTime(lines[0].time)}\n\n`;
  const day = new Date(lines[0].time).toISOString().slice(0, 10);
  download(
    t("transcript-{day}.txt", { day }),
    new Blob(["\ufeff", heading, ...rows], { type: "text/plain" }),
  );
}
