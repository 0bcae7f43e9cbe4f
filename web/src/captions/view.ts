import type { Meeting } from "../meeting";
import { byId, element, List, nameElement, setAttribute, setHidden, setText } from "../ui/dom";
import { t } from "../words";
import type { Line } from "./captions";
import { Desk } from "./desk";
import { TranscriptDownload } from "./transcript";

class Row {
  private readonly speaker = nameElement("b");
  private readonly text = element("bdi");
  readonly root = element("p", "caption", this.speaker, " ", this.text);

  update({ speaker, text, done }: Line): void {
    setText(this.speaker, speaker && `${speaker}:`);
    setText(this.text, text);
    setAttribute(this.root, "aria-hidden", !done);
  }
}

/** Who writes the captions, in a sentence. */
export function describeCaptioner(meeting: Meeting): string {
  const { captioner } = meeting.state;
  if (!captioner) return t("Nobody is writing captions.");
  if (meeting.isSelf(captioner)) return t("You are writing the captions.");
  if (!meeting.person(captioner)) return t("The captioner is not in the meeting.");
  return t("{name} is writing captions, which are saved.", { name: meeting.nameOf(captioner) });
}

/** The captions under the tiles, and their part of the chair's panel. */
export class CaptionsView {
  private readonly rows = new List<Line>(byId("caption-lines"), () => new Row());
  private readonly desk: Desk;
  private shown: Line[] = [];

  constructor(private readonly meeting: Meeting) {
    this.desk = new Desk(meeting);
    const transcript = new TranscriptDownload(meeting);
    for (const id of ["caption-save", "transcript"])
      byId(id).addEventListener("click", () => transcript.begin());
    byId("end-captions").addEventListener("click", () => meeting.act({ do: "captioner" }));
  }

  update(now: number): void {
    const { meeting } = this;
    const { captions, node, state, joined } = meeting;
    const isCaptioner = joined && !!state.captioner && meeting.isSelf(state.captioner);
    const isShown = joined && (captions.on || isCaptioner) && captions.haveBegun;
    // Only their lines tell of captions that ended before this page came. A field line has no room for them.
    const mayHaveEnded = joined && !captions.haveBegun && !node.isBridged;
    node.browse({ captions: isShown || mayHaveEnded || undefined });
    this.desk.update(now, isCaptioner);

    setHidden(byId("captions"), !isShown);
    setHidden(byId("end-captions"), !state.captioner);
    setText(byId("captioner"), describeCaptioner(meeting));
    const areComing = !!state.captioner && !!meeting.person(state.captioner) && captions.lines.length > 0;
    setText(byId("caption-note"), areComing ? "" : describeCaptioner(meeting));
    if (this.shown === captions.lines) return;
    this.shown = captions.lines;
    // A finished line gets a new row, which is what a screen reader reads out.
    this.rows.show(this.shown.map((line) => ({ ...line, id: `${line.id} ${line.done}` })));
  }
}
