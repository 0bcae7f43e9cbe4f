import { type Meeting, withoutReplaced } from "../meeting";
import type { Member, Status } from "../node/model";
import type { SourcePlayer } from "../play/players";
import { byId, element, List, setAttribute, setText } from "./dom";
import { describeBasis, explainStream } from "./stream_words";
import {
  count,
  describeConnection,
  describeHost,
  describeLine,
  describeOwnVideo,
  describeUpload,
  type Tone,
} from "./words";

// The share of frames that the meeting promises to deliver is 98%.
const ACCEPTABLE_MISSES = 0.02;

function describeDelay({ timeline }: SourcePlayer, networkMs: number): string {
  const now = performance.now();
  const [speech, picture] = [timeline.speechDelay(now), timeline.pictureDelay(now)];
  const network = `of which ${Math.round(networkMs)} ms in the network`;
  if (speech === null) return picture > 0 ? `Camera to screen ${Math.round(picture)} ms, ${network}.` : "";
  const concealed = (100 * timeline.total.concealedMs) / timeline.total.playedMs;
  return `Mouth to ear ${Math.round(speech)} ms, ${network}. ${concealed.toFixed(1)}% of the speech was filled in.`;
}

/** How well one source is coming through. */
class Reception {
  private readonly name = element("span", "name");
  private readonly figures = element("span", "quiet");
  private readonly delay = element("p", "quiet");
  private readonly basis = element("p", "quiet");
  private readonly reason = element("p", "quiet");
  readonly root = element(
    "li",
    "reception",
    element("div", "", this.name, this.figures),
    this.delay,
    this.basis,
    this.reason,
  );

  constructor(private readonly meeting: Meeting) {}

  update(member: Member): void {
    const [status, player] = [this.meeting.status!, this.meeting.players.of(member.id)];
    const dropped = player?.dropped ?? 0;
    const streams = status.streams.filter(({ source }) => source === member.id);
    const played = streams.reduce((sum, { framesPlayed }) => sum + framesPlayed, 0);
    const missed = streams.reduce((sum, { framesMissed }) => sum + framesMissed, 0);
    const delayMs = Math.max(0, ...streams.map((stream) => stream.delayMs));
    const coming = withoutReplaced(streams);
    const reasons = coming.map((stream) => explainStream(stream, status.deadlineMs)).filter(Boolean);
    if (coming.length < streams.length) reasons.push("Shown less sharp, to fit your download.");

    let tone: Tone = reasons.length > 0 || missed + dropped > ACCEPTABLE_MISSES * played ? "warn" : "good";
    if (streams.some(({ state }) => state === "too_far" || state === "unreachable")) tone = "bad";
    if (dropped > ACCEPTABLE_MISSES * played)
      reasons.push(`This computer was too busy to play ${count(dropped, "frame")} in time.`);
    if (member.camera && !streams.some(({ track }) => track !== "speech"))
      reasons.push("Their video is not fetched while their tile is out of sight.");

    setText(this.name, member.name);
    setText(
      this.figures,
      played + missed > 0 ? `missed ${missed} of ${count(played + missed, "frame")}` : "",
    );
    setText(this.delay, player ? describeDelay(player, delayMs) : "");
    setText(this.basis, describeBasis(coming));
    setText(this.reason, reasons.join(" "));
    setAttribute(this.root, "data-tone", tone);
  }
}

/** How the meeting is going for this user, and why. */
export class Health {
  private readonly cap = byId<HTMLInputElement>("cap");
  private readonly receptions = new List<Member>(byId("health-list"), () => new Reception(this.meeting));
  private shownCapKbps: number | null = null;

  constructor(private readonly meeting: Meeting) {
    byId("cap-form").addEventListener("submit", (event) => {
      event.preventDefault();
      meeting.node.setCap(this.cap.value === "" ? null : this.cap.valueAsNumber * 1000);
    });
  }

  update(): void {
    const { status, people } = this.meeting;
    if (!status) return;
    setText(
      byId("health-connection"),
      status.guest ? describeHost(this.meeting) : describeConnection(status),
    );
    setText(
      byId("health-line"),
      describeLine(status, (id) => this.meeting.person(id)?.name),
    );
    setText(byId("health-camera"), describeOwnVideo(this.meeting));
    this.updateUpload(status);

    const sources = people.filter(({ id, camera, microphone }) => (camera || microphone) && id !== status.id);
    this.receptions.show(sources);
    const deadline = `A frame that takes longer than ${status.deadlineMs} ms to reach you is missed, never played late.`;
    setText(
      byId("health-deadline"),
      sources.length > 0 ? deadline : "Nobody else has a camera or a microphone on.",
    );
  }

  private updateUpload(status: Status): void {
    setText(byId("health-upload"), describeUpload(status));
    const share = Math.min(1, status.uploadKbps / (status.capKbps ?? status.capacityKbps));
    byId("health-upload-share").style.setProperty("--share", String(share || 0));
    // Only a change of the cap itself may overwrite what the user is typing.
    if (status.capKbps === this.shownCapKbps) return;
    this.shownCapKbps = status.capKbps;
    this.cap.value = status.capKbps === null ? "" : String(status.capKbps / 1000);
  }
}
