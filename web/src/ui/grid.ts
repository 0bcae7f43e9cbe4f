import { type Meeting, takesPart } from "../meeting";
import type { Person } from "../node/model";
import { UNLIMITED } from "../play/shedder";
import { SpeakerChoice } from "../speaker_choice";
import { byId, setChildren, setHidden, Views } from "./dom";
import {
  arrange,
  arrangeUpright,
  type Arrangement,
  capacity,
  compose,
  outgrowsThumbnail,
  type Scene,
  screenKey,
  showsFace,
  type Subject,
  subjectOf,
  watched,
  WIDE,
} from "./layout";
import { Pager } from "./pager";
import { Tile } from "./tile";

// As in style/phone.css.
const SIDEWAYS = "(max-height: 500px) and (min-width: 501px)";

/** The tiles. It watches those that can be seen, each in the size that it needs, and no others. */
export class Grid {
  private readonly grid = byId("grid");
  private readonly large = byId("large");
  private readonly tiles = new Views((subject: Subject) => new Tile(this.meeting, subject));
  private readonly pager: Pager;
  private readonly sideways = matchMedia(SIDEWAYS);
  /** Those whose shared screen has no tile just now. */
  unseenSharers: Person[] = [];
  /** What the user does without, because the computer is busy. */
  spared: "cameras" | "quality" | null = null;
  private sparedUnder = UNLIMITED;
  private readonly speakerChoice = new SpeakerChoice();
  private box = { width: 0, height: 0 };
  private columns = 1;
  /** It decides the size even if the tile is cropped: on a phone, a softer picture beats seven times the bytes. */
  private tileWidth = 0;
  /** The grid is one stop for the Tab key, and this tile is it. */
  private current: Tile | undefined;

  constructor(private readonly meeting: Meeting) {
    this.pager = new Pager(byId("grid-pager"), "cameras", () => meeting.changed.raise());
    new ResizeObserver(([entry]) => {
      this.box = entry!.contentRect;
      setTimeout(() => meeting.changed.raise());
    }).observe(this.grid);
    this.grid.addEventListener("keydown", (event) => this.moveFocus(event));
    meeting.players.pictureDue.listen(({ source, picture }) => {
      const tile = this.tiles.all.get(
        meeting.players.of(source)?.screen?.isClip ? screenKey(source) : source,
      );
      if (tile) tile.show(picture);
      else picture.close();
    });
    meeting.own.pictureTaken.listen((lent) => this.tiles.all.get(meeting.status?.id ?? "")?.showOwn(lent));
    document.addEventListener("fullscreenchange", () => meeting.changed.raise());
  }

  /** Gives the whole display to the tile that has the keyboard's focus, or else to the first; or takes it back. */
  toggleFullScreen(): void {
    const tiles = [...this.tiles.all.values()];
    (tiles.find(({ root }) => root.contains(document.activeElement)) ?? tiles[0])?.toggleFullScreen();
  }

  update(now: number): void {
    const { meeting } = this;
    const { status, state, pinned, players, joined, keptOut, shedder } = meeting;
    const lastSpokeAt = (id: string) => players.lastSpokeAt(id);
    const people = joined && status && !keptOut ? this.candidates() : [];
    const speaker = this.chooseSpeaker(now, people);
    const wishes = { self: status?.id, pinned, spotlight: state.spotlight, speaker, lastSpokeAt };
    const room = capacity(this.box.width, this.box.height);
    const { allowance } = shedder;
    const { tiles, fullGrid, fullLarge } = allowance;
    const scene = this.narrow(compose(people, wishes, Math.min(room, tiles), this.pager.page));
    this.pager.update(scene.pages);

    const before = this.tiles.all;
    for (const [subject, tile] of this.tiles.of(scene.large ? [scene.large, ...scene.small] : scene.small))
      tile.update(subject, now);
    for (const [id, tile] of before) if (!this.tiles.all.has(id)) tile.close();
    this.place(scene);
    this.unseenSharers = people.filter(
      ({ id, screen }) => screen && id !== status?.id && !this.tiles.all.has(screenKey(id)),
    );
    const grid = document.fullscreenElement ? fullLarge : fullGrid && outgrowsThumbnail(this.tileWidth);
    players.watch(watched(this.inSight(scene), wishes, { large: fullLarge, grid }));

    const wanted = this.inSight(tiles < room ? this.narrow(compose(people, wishes, room, 0)) : scene);
    const isCamera = (subject?: Subject) =>
      !!subject && !subject.screen && showsFace(subject.person) && subject.id !== status?.id;
    const cameras = wanted.small.filter(isCamera).length;
    const isWantedWide = outgrowsThumbnail(this.arrangement(wanted).tileWidth);
    meeting.fit(now, { cameras, fullInGrid: isWantedWide ? cameras : 0, large: isCamera(wanted.large) });
    const isSofter =
      (!fullGrid && isWantedWide && cameras > 0) || (!players.manner.smooth && isCamera(wanted.large));
    // The notice of it takes room from the tiles, and must not come and go by that alone.
    if (this.sparedUnder !== allowance) this.spared = null;
    this.sparedUnder = allowance;
    this.spared = wanted.small.length > tiles ? "cameras" : (this.spared ?? (isSofter ? "quality" : null));
  }

  private chooseSpeaker(now: number, people: Person[]): string | null {
    const { viewChoice, players } = this.meeting;
    viewChoice.noteCameras(people.filter(showsFace).length);
    const rank = (person: Person) => 2 * Number(showsFace(person)) + Number(!!person.chair);
    const others = people.filter(({ id }) => !this.meeting.isSelf(id)).sort((a, b) => rank(b) - rank(a));
    const ids = others.map(({ id }) => id);
    const speaker = this.speakerChoice.choose(now, ids, (id) => players.lastSpokeAt(id));
    return viewChoice.view === "speaker" ? speaker : null;
  }

  /** Leaves out the tiles that have no room beside one that needs every pixel. */
  private narrow(scene: Scene): Scene {
    const [id, tile] = [...this.tiles.all].find(([, { root }]) => root === document.fullscreenElement) ?? [];
    const alone = id && subjectOf(this.candidates(), id);
    // It stays where it is in the page, since to move it would end the full screen.
    if (alone)
      return {
        ...scene,
        ...(this.large.contains(tile!.root)
          ? { large: alone, small: [] }
          : { large: undefined, small: [alone] }),
      };
    // Every pixel of a phone is needed to read a map.
    return this.sideways.matches && scene.large?.screen ? { ...scene, small: [], pages: 1 } : scene;
  }

  /** A screen that a panel covers is kept, since it costs little while it stands still and takes long to fetch. */
  private inSight(scene: Scene): Scene {
    const isOff = document.hidden || this.meeting.audioOnly;
    const seenIn = (place: HTMLElement) => {
      const isVisible = place.checkVisibility({ visibilityProperty: true });
      return (subject: Subject) => !isOff && (isVisible || subject.screen);
    };
    const large = scene.large && seenIn(this.large)(scene.large) ? scene.large : undefined;
    return { ...scene, large, small: scene.small.filter(seenIn(this.grid)) };
  }

  private arrangement({ large, small }: Scene): Arrangement {
    const { width, height } = this.box;
    return (!large && height > width ? arrangeUpright : arrange)(small.length, width, height);
  }

  /** As this user is to see them: their own camera shows even while it waits for a place. */
  private candidates(): Person[] {
    const { meeting } = this;
    const { own, state, pinned, audioOnly } = meeting;
    return meeting.people.flatMap((person) => {
      if (meeting.isSelf(person.id))
        return {
          ...person,
          camera: own.camera.track !== null,
          screen: own.screen.track !== null,
          screenOnly: false,
        };
      if (!takesPart(person) && person.id !== pinned && person.id !== state.spotlight) return [];
      if (audioOnly) return { ...person, camera: false, screen: false };
      return meeting.node.isBridged ? { ...person, screenOnly: true } : person;
    });
  }

  private place(scene: Scene): void {
    const { large, small } = scene;
    const tileOf = ({ id }: Subject) => this.tiles.all.get(id)!;
    const [main, others] = [large ? [tileOf(large)] : [], small.map(tileOf)];
    const focused = [...main, ...others].find(({ button }) => button === document.activeElement);
    setChildren(
      this.large,
      main.map(({ root }) => root),
    );
    setChildren(
      this.grid,
      others.map(({ root }) => root),
    );
    setHidden(byId("strip"), large !== undefined && others.length === 0);

    const { columns, tileWidth, shape } = this.arrangement(scene);
    [this.columns, this.tileWidth] = [columns, tileWidth];
    this.grid.style.setProperty("--tile-shape", String(shape));
    this.grid.classList.toggle("cropped", shape !== WIDE);
    this.grid.style.setProperty("--tile-width", `${tileWidth}px`);
    this.current = others.find((tile) => tile === (focused ?? this.current)) ?? others[0];
    for (const tile of [...main, ...others]) tile.setPlace(tile === main[0], tile === this.current);
    focused?.button.focus({ preventScroll: true });
  }

  private moveFocus(event: KeyboardEvent): void {
    const steps: Record<string, number> = {
      ArrowLeft: -1,
      ArrowRight: 1,
      ArrowUp: -this.columns,
      ArrowDown: this.columns,
      Home: -Infinity,
      End: Infinity,
    };
    const step = steps[event.key];
    if (step === undefined) return;
    event.preventDefault();
    const buttons = [...this.grid.querySelectorAll<HTMLButtonElement>(".pin")];
    const to = buttons.indexOf(event.target as HTMLButtonElement) + step;
    buttons[Math.max(0, Math.min(to, buttons.length - 1))]?.focus();
  }
}
