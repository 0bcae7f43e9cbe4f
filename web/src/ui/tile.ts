import type { Meeting } from "../meeting";
import type { Member, PeerId } from "../node/model";
import { element, icon, setAttribute, setAvatar, setHidden, setText, showTrack } from "./dom";
import { makeSurface, mutedVideo, type Surface } from "./surface";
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
  /** Null in the user's own tile, which shows the camera itself. */
  private readonly surface: Surface | null;
  private readonly picture: HTMLElement;
  private painted = false;

  constructor(
    private readonly meeting: Meeting,
    readonly id: PeerId,
  ) {
    this.surface = meeting.isSelf(id) ? null : makeSurface();
    this.picture = this.surface?.element ?? mutedVideo();
    this.root.append(
      this.avatar,
      this.picture,
      this.note,
      element("p", "tile-name", this.muted, this.name),
      this.button,
    );
    this.button.addEventListener("click", () => meeting.togglePin(id));
  }

  update(member: Member, now: number): void {
    const { meeting, id } = this;
    const hasPicture = this.surface
      ? this.updateOther(member, now)
      : this.updateOwn(this.picture as HTMLVideoElement);
    const name = meeting.isSelf(id) ? `${member.name} (you)` : member.name;
    setHidden(this.picture, !hasPicture);
    setHidden(this.avatar, hasPicture);
    setAvatar(this.avatar, member);
    setText(this.name, name);
    setHidden(this.muted, member.microphone);
    setAttribute(this.button, "aria-label", `Pin ${name}`);
    setAttribute(this.button, "aria-pressed", meeting.pinned === id);
    this.root.classList.toggle("speaking", meeting.isSpeaking(id, now));
  }

  /** Takes the picture over. It stays until the next, so a tile always holds its last good one. */
  show(picture: VideoFrame): void {
    if (!this.surface) return picture.close();
    this.surface.show(picture);
    if (this.painted) return;
    this.painted = true;
    this.meeting.changed.raise();
  }

  close(): void {
    this.surface?.close();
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
