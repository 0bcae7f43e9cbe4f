import type { Meeting } from "../meeting";
import type { Member, PeerId } from "../node/model";
import { element, icon, setAttribute, setAvatar, setHidden, setText, showTrack } from "./dom";
import { tileNote } from "./words";

/** One member's place in the grid. */
export class Tile {
  readonly button = element("button", "", icon("pin"));
  readonly root = element("div", "tile");
  /** Whether any of it is scrolled into view. */
  visible = false;

  private readonly avatar = element("div", "avatar");
  private readonly name = element("span");
  private readonly muted = icon("mic-off");
  private readonly note = element("p", "tile-note");
  private readonly surface: HTMLCanvasElement | HTMLVideoElement;
  private painted = false;

  constructor(
    private readonly meeting: Meeting,
    readonly id: PeerId,
  ) {
    this.surface = meeting.isSelf(id) ? Object.assign(element("video"), { muted: true }) : element("canvas");
    this.root.append(
      this.avatar,
      this.surface,
      this.note,
      element("p", "tile-name", this.muted, this.name),
      this.button,
    );
    this.button.addEventListener("click", () => meeting.togglePin(id));
  }

  update(member: Member, now: number): void {
    const { meeting, id, surface } = this;
    const hasPicture =
      surface instanceof HTMLVideoElement ? this.updateOwn(surface) : this.updateOther(member, now);
    const name = meeting.isSelf(id) ? `${member.name} (you)` : member.name;
    setHidden(surface, !hasPicture);
    setHidden(this.avatar, hasPicture);
    setAvatar(this.avatar, member);
    setText(this.name, name);
    setHidden(this.muted, member.microphone);
    setAttribute(this.button, "aria-label", `Pin ${name}`);
    setAttribute(this.button, "aria-pressed", meeting.pinned === id);
    this.root.classList.toggle("speaking", meeting.isSpeaking(id, now));
  }

  /** Paints the picture that is due. If there is none, the last good one stays. */
  paint(time: number): void {
    const canvas = this.surface;
    if (!(canvas instanceof HTMLCanvasElement)) return;
    const picture = this.meeting.players.of(this.id)?.video?.pictureDue(time);
    if (!picture) return;
    if (canvas.width !== picture.displayWidth) canvas.width = picture.displayWidth;
    if (canvas.height !== picture.displayHeight) canvas.height = picture.displayHeight;
    canvas.getContext("2d", { alpha: false })?.drawImage(picture, 0, 0);
    picture.close();
    if (this.painted) return;
    this.painted = true;
    this.meeting.changed.raise();
  }

  private updateOwn(video: HTMLVideoElement): boolean {
    const { picture, screen, targetKbps } = this.meeting.own;
    showTrack(video, picture);
    video.classList.toggle("mirrored", !screen.track);
    setText(this.note, targetKbps === 0 ? "Not sent: the meeting has no room" : "");
    return picture !== null;
  }

  private updateOther({ camera }: Member, now: number): boolean {
    const picture = this.meeting.players.of(this.id)?.video?.state(now) ?? "waiting";
    setText(this.note, camera ? tileNote(picture, this.meeting.stream(this.id, "video")?.state) : "");
    this.painted &&= camera;
    return this.painted;
  }
}
