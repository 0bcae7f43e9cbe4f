import { mutedVideo } from "../capture/read_track";
import type { Meeting } from "../meeting";
import { isolated } from "../text";
import { live, t } from "../words";
import {
  button,
  element,
  icon,
  nameElement,
  setAttribute,
  setAvatar,
  setChildren,
  setHidden,
  setText,
  showTrack,
  vouchedMark,
} from "./dom";
import { showsFace, type Subject } from "./layout";
import { makeSurface, type Surface } from "./surface";
import { ownTileNote, tileNote } from "./words";

function fullScreenButton(tile: HTMLElement): HTMLButtonElement {
  const toggle = () => (document.fullscreenElement ? document.exitFullscreen() : tile.requestFullscreen());
  const made = button(live("Full screen"), () => void toggle(), "expand");
  made.prepend(icon("expand"));
  tile.addEventListener("fullscreenchange", () =>
    setAttribute(made, "aria-pressed", document.fullscreenElement === tile),
  );
  return made;
}

/** One person's place in the grid, or their screen's. */
export class Tile {
  readonly button = element("button", "pin", icon("pin"));
  readonly root = element("div", "tile");

  private readonly avatar = element("div", "avatar");
  private readonly name = nameElement("span");
  private readonly vouched = vouchedMark();
  private readonly muted = icon("mic-off");
  private readonly hand = icon("hand");
  private readonly spotlight = icon("spotlight");
  private readonly note = element("p", "tile-note");
  private readonly picture = element("div", "picture");
  /** For somebody else's camera. */
  private readonly surface: Surface | null;
  /** For the user's own camera or screen, which is shown as it is captured. */
  private readonly preview: HTMLVideoElement | null;
  private painted = false;

  constructor(
    private readonly meeting: Meeting,
    { id, person, screen }: Subject,
  ) {
    this.preview = meeting.isSelf(person.id) ? mutedVideo() : null;
    this.surface = this.preview || screen ? null : makeSurface();
    this.picture.append(this.preview ?? this.surface?.element ?? "");
    this.picture.ariaHidden = "true";
    this.hand.classList.add("hand");
    const label = element("p", "tile-name", this.spotlight, this.hand, this.muted, this.name, this.vouched);
    this.root.append(this.avatar, this.picture, this.note, label, this.button);
    this.root.classList.toggle("screen", screen);
    if (screen && document.fullscreenEnabled) this.root.append(fullScreenButton(this.root));
    this.button.addEventListener("click", () => meeting.togglePin(id));
  }

  update(subject: Subject, now: number): void {
    const { meeting } = this;
    const { person, screen } = subject;
    const hasPicture = this.preview ? this.updateOwn(this.preview, screen) : this.updateOther(subject, now);
    const own = screen ? t("Your screen") : t("{name} (you)", { name: isolated(person.name) });
    const name = this.preview
      ? own
      : screen
        ? t("{name}’s screen", { name: isolated(person.name) })
        : person.name;
    setHidden(this.picture, !hasPicture);
    setHidden(this.avatar, hasPicture);
    setAvatar(this.avatar, person);
    setText(this.name, name);
    setHidden(this.vouched, !person.vouched);
    setHidden(this.muted, screen || person.microphone);
    setHidden(this.hand, screen || !meeting.state.hands.includes(person.id));
    setHidden(this.spotlight, screen || meeting.state.spotlight !== person.id);
    setAttribute(this.button, "aria-label", t("Pin {name}", { name }));
    setAttribute(this.button, "aria-pressed", meeting.pinned === subject.id);
    this.root.classList.toggle("speaking", !screen && meeting.isSpeaking(person.id, now));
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

  private updateOwn(video: HTMLVideoElement, screen: boolean): boolean {
    const { track, facesUser } = this.meeting.own[screen ? "screen" : "camera"];
    showTrack(video, track);
    video.classList.toggle("mirrored", facesUser);
    setText(this.note, track ? ownTileNote(this.meeting) : "");
    return track !== null;
  }

  private updateOther({ person, screen }: Subject, now: number): boolean {
    const { meeting } = this;
    const player = meeting.players.of(person.id)?.[screen ? "screen" : "video"];
    const on = !meeting.audioOnly && (screen ? person.camera : showsFace(person));
    const state = player?.state(now) ?? "waiting";
    setText(this.note, on ? tileNote(state, meeting.picture(person.id, screen)?.state) : "");
    setAttribute(this.root, "data-picture", on ? state : "off");
    if (!screen) return (this.painted &&= on);
    const density = devicePixelRatio * (visualViewport?.scale ?? 1);
    const box = [this.root.clientWidth * density, this.root.clientHeight * density] as const;
    setChildren(this.picture, meeting.players.of(person.id)?.screen?.layersFor(...box) ?? []);
    return on && state !== "waiting";
  }
}
