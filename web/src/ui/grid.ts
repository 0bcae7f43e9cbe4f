import { type Meeting, takesPart } from "../meeting";
import type { Person } from "../node/model";
import { byId, setChildren, setHidden, Views } from "./dom";
import {
  arrange,
  arrangeUpright,
  capacity,
  compose,
  type Scene,
  screenKey,
  type Subject,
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
      const tile = this.tiles.all.get(source);
      if (tile) tile.show(picture);
      else picture.close();
    });
  }

  update(now: number): void {
    const { status, state, pinned, players, joined, keptOut, audioOnly } = this.meeting;
    const lastSpokeAt = (id: string) => players.lastSpokeAt(id);
    const wishes = { self: status?.id, pinned, spotlight: state.spotlight, lastSpokeAt };
    const people = joined && status && !keptOut ? this.candidates() : [];
    const scene = compose(people, wishes, capacity(this.box.width, this.box.height), this.pager.page);
    // Every pixel of a phone is needed to read a map.
    if (this.sideways.matches && scene.large?.screen) Object.assign(scene, { small: [], pages: 1 });
    this.pager.update(scene.pages);

    const before = this.tiles.all;
    for (const [subject, tile] of this.tiles.of(scene.large ? [scene.large, ...scene.small] : scene.small))
      tile.update(subject, now);
    for (const [id, tile] of before) if (!this.tiles.all.has(id)) tile.close();
    this.place(scene);
    this.unseenSharers = people.filter(
      ({ id, screen }) => screen && id !== status?.id && !this.tiles.all.has(screenKey(id)),
    );
    players.watch(document.hidden || audioOnly ? [] : watched(scene, wishes, this.tileWidth));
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

  private place({ large, small }: Scene): void {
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

    const { width, height } = this.box;
    const isUpright = !large && height > width;
    const { columns, tileWidth, shape } = (isUpright ? arrangeUpright : arrange)(
      others.length,
      width,
      height,
    );
    [this.columns, this.tileWidth] = [columns, tileWidth];
    this.grid.style.setProperty("--tile-shape", String(shape));
    this.grid.classList.toggle("cropped", shape !== WIDE);
    this.grid.style.setProperty("--tile-width", `${tileWidth}px`);
    this.current = others.find((tile) => tile === (focused ?? this.current)) ?? others[0];
    for (const tile of [...main, ...others])
      tile.button.tabIndex = tile === this.current || tile === main[0] ? 0 : -1;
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
