import { mutedVideo } from "../capture/read_track";
import { farLabel } from "../far/words";
import type { Meeting } from "../meeting";
import { BEAT_MS, onNextBeat } from "../play/beat";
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
import { makeSurface } from "./surface";
import { ownTileNote, tileNote } from "./words";

/** One person's place in the grid, or their screen's. */
export class Tile {
  readonly button = element("button", "pin", icon("pin"));
  readonly root = element("div", "tile");

  private readonly avatar = element("div", "avatar");
  private readonly name = nameElement("span");
  private readonly vouched = vouchedMark();
  private readonly far = element("small", "far");
  private readonly muted = icon("mic-off");
  private readonly hand = icon("hand");
  private readonly spotlight = icon("spotlight");
  private readonly note = element("p", "tile-note");
  private readonly picture = element("div", "picture");
  private readonly expand = button(live("Full screen"), () => this.toggleFullScreen(), "expand");
  /** For a camera or a clip. The user's own camera is shown here only among many, where it must keep to their beat. */
  private readonly surface = makeSurface();
  /** For the user's own camera or screen, which is shown as it is captured. */
  private readonly preview: HTMLVideoElement | null;
  private painted = false;
  private isLarge = false;
  /** The newest of the user's own pictures, until the beat. */
  private ownPicture: VideoFrame | null = null;

  constructor(
    private readonly meeting: Meeting,
    { id, person, screen }: Subject,
  ) {
    this.preview = meeting.isSelf(person.id) ? mutedVideo() : null;
    this.picture.append(this.preview ?? (screen ? "" : this.surface.element));
    this.picture.ariaHidden = "true";
    this.hand.classList.add("hand");
    const label = element(
      "p",
      "tile-name",
      this.spotlight,
      this.hand,
      this.muted,
      this.name,
      this.vouched,
      this.far,
    );
    this.root.append(this.avatar, this.picture, this.note, label, this.button);
    this.root.classList.toggle("screen", screen);
    this.expand.prepend(icon("expand"));
    this.expand.ariaKeyShortcuts = "f";
    if (document.fullscreenEnabled) this.root.append(this.expand);
    this.root.addEventListener("fullscreenchange", () =>
      setAttribute(this.expand, "aria-pressed", document.fullscreenElement === this.root),
    );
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
    setText(this.far, farLabel(meeting, person));
    setHidden(this.far, !person.extensionMs);
    setHidden(this.vouched, !person.vouched);
    setHidden(this.muted, screen || person.microphone);
    setHidden(this.hand, screen || !meeting.state.hands.includes(person.id));
    setHidden(this.spotlight, screen || meeting.state.spotlight !== person.id);
    setAttribute(this.button, "aria-label", t("Pin {name}", { name }));
    setAttribute(this.button, "aria-pressed", meeting.pinned === subject.id);
    this.root.classList.toggle("speaking", !screen && meeting.isSpeaking(person.id, now));
  }

  /** `isStop`: the Tab key stops here, as it does at one tile of the grid. */
  setPlace(isLarge: boolean, isStop: boolean): void {
    this.isLarge = isLarge;
    setAttribute(this.button, "tabindex", isLarge || isStop ? "0" : "-1");
    setAttribute(this.expand, "tabindex", isLarge ? "0" : "-1");
  }

  toggleFullScreen(): void {
    if (document.fullscreenElement) void document.exitFullscreen();
    else if (document.fullscreenEnabled) this.root.requestFullscreen().catch(console.warn);
  }

  /** The picture is only lent. */
  showOwn(lent: VideoFrame): void {
    if (!this.keepsBeat) return;
    this.ownPicture?.close();
    this.ownPicture = lent.clone();
    onNextBeat(BEAT_MS.slow, this.showOwnOnBeat);
  }

  /** Takes the picture over. It stays until the next, so a tile always holds its last good one. */
  show(picture: VideoFrame): void {
    this.surface.show(picture);
    if (this.painted) return;
    this.painted = true;
    this.meeting.changed.raise();
  }

  close(): void {
    this.surface.close();
    this.ownPicture?.close();
    this.ownPicture = null;
  }

  private get keepsBeat(): boolean {
    const { crowded, smooth } = this.meeting.players.manner;
    return (crowded || !smooth) && !this.isLarge && !document.hidden;
  }

  private readonly showOwnOnBeat = (): void => {
    if (this.ownPicture) this.show(this.ownPicture);
    this.ownPicture = null;
  };

  private updateOwn(video: HTMLVideoElement, screen: boolean): boolean {
    const { own } = this.meeting;
    const [track, facesUser] = screen ? [own.screen.track, false] : [own.preview, own.camera.facesUser];
    this.painted &&= track !== null && this.keepsBeat;
    const shown = this.painted ? this.surface.element : video;
    showTrack(video, this.painted ? null : track);
    setChildren(this.picture, [shown]);
    shown.classList.toggle("mirrored", facesUser);
    setText(this.note, track ? ownTileNote(this.meeting) : "");
    return track !== null;
  }

  private updateOther({ person, screen }: Subject, now: number): boolean {
    const { meeting } = this;
    const isVideo = !screen || !!meeting.players.of(person.id)?.screen?.isClip;
    const player = meeting.players.of(person.id)?.[isVideo ? "video" : "screen"];
    const on = !meeting.audioOnly && (screen ? person.camera : showsFace(person));
    const state = player?.state(now) ?? "waiting";
    setText(this.note, on ? tileNote(state, meeting.picture(person.id, screen)?.state) : "");
    setAttribute(this.root, "data-picture", on ? state : "off");
    this.painted &&= on && isVideo;
    if (isVideo) setChildren(this.picture, [this.surface.element]);
    if (isVideo) return this.painted;
    const density = devicePixelRatio * (visualViewport?.scale ?? 1);
    const box = [this.root.clientWidth * density, this.root.clientHeight * density] as const;
    setChildren(this.picture, meeting.players.of(person.id)?.screen?.layersFor(...box) ?? []);
    return on && state !== "waiting";
  }
}
