import type { Meeting } from "../meeting";
import type { Member, Status } from "../node/model";
import { byId, element, setAttribute, setChildren, setText, Views } from "./dom";
import { count, describeCamera, describeConnection, describeUpload, explainStream, type Tone } from "./words";

// The share of frames that the meeting promises to deliver is 98%.
const ACCEPTABLE_MISSES = 0.02;

/** How well one source is coming through. */
class Reception {
  private readonly name = element("span", "name");
  private readonly figures = element("span", "quiet");
  private readonly reason = element("p", "quiet");
  readonly root = element("li", "reception", element("div", "", this.name, this.figures), this.reason);

  update(member: Member, status: Status, dropped: number): void {
    const streams = status.streams.filter(({ source }) => source === member.id);
    const played = streams.reduce((sum, { framesPlayed }) => sum + framesPlayed, 0);
    const missed = streams.reduce((sum, { framesMissed }) => sum + framesMissed, 0);
    const delayMs = Math.max(0, ...streams.map((stream) => stream.delayMs));
    const reasons = streams.map((stream) => explainStream(stream, status.deadlineMs)).filter(Boolean);

    let tone: Tone = reasons.length > 0 || missed + dropped > ACCEPTABLE_MISSES * played ? "warn" : "good";
    if (streams.some(({ state }) => state === "too_far" || state === "unreachable")) tone = "bad";
    if (dropped > ACCEPTABLE_MISSES * played)
      reasons.push(`This computer was too busy to play ${count(dropped, "frame")} in time.`);
    if (member.camera && !streams.some(({ track }) => track === "video"))
      reasons.push("Their video is not fetched while their tile is out of sight.");

    setText(this.name, member.name);
    setText(
      this.figures,
      played + missed > 0
        ? `${Math.round(delayMs)} ms · missed ${missed} of ${count(played + missed, "frame")}`
        : "",
    );
    setText(this.reason, reasons.join(" "));
    setAttribute(this.root, "data-tone", tone);
  }
}

/** How the meeting is going for this user, and why. */
export class Health {
  private readonly cap = byId<HTMLInputElement>("cap");
  private readonly receptions = new Views(() => new Reception());
  private shownCapKbps: number | null = null;

  constructor(private readonly meeting: Meeting) {
    byId("cap-form").addEventListener("submit", (event) => {
      event.preventDefault();
      meeting.node.setCap(this.cap.value === "" ? null : this.cap.valueAsNumber * 1000);
    });
  }

  update(): void {
    const { status, own, members, players } = this.meeting;
    if (!status) return;
    setText(byId("health-connection"), describeConnection(status));
    setText(byId("health-camera"), describeCamera(own.picture !== null, own.targetKbps));
    this.updateUpload(status);

    const sources = members.filter(
      ({ id, camera, microphone }) => (camera || microphone) && id !== status.id,
    );
    const rows = this.receptions.of(sources);
    for (const [member, row] of rows) row.update(member, status, players.of(member.id)?.dropped ?? 0);
    setChildren(
      byId("health-list"),
      rows.map(([, row]) => row.root),
    );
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
