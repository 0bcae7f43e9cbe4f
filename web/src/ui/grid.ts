import type { Meeting } from "../meeting";
import type { Member } from "../node/model";
import { byId, setChildren, Views } from "./dom";
import { arrange, byImportance, chooseTiles, type Standing } from "./layout";
import { Tile } from "./tile";

/** The tiles. It watches the cameras of those that can be seen, and no others. */
export class Grid {
  private readonly grid = byId("grid");
  private readonly pinned = byId("pinned");
  private readonly tiles = new Views(({ id }) => new Tile(this.meeting, id));
  private readonly sight = new IntersectionObserver((entries) => this.noteSight(entries));
  private observed = new Map<Element, Tile>();
  private columns = 1;
  /** The grid is one stop for the Tab key, and this tile is it. */
  private current: Tile | undefined;

  constructor(private readonly meeting: Meeting) {
    new ResizeObserver(() => this.fit()).observe(this.grid);
    this.grid.addEventListener("keydown", (event) => this.moveFocus(event));
    meeting.players.pictureDue.listen(({ source, picture }) => {
      const tile = this.tiles.all.get(source);
      if (tile) tile.show(picture);
      else picture.close();
    });
  }

  update(now: number): void {
    const { members, status, pinned, players, joined } = this.meeting;
    const lastSpokeAt = (id: string) => players.of(id)?.speech.lastSpokeAt ?? -Infinity;
    const standing = { self: status?.id, pinned, lastSpokeAt };
    const shown = joined && status ? chooseTiles(members, standing) : [];
    for (const [member, tile] of this.tiles.of(shown)) tile.update(member, now);
    this.place([...this.tiles.all.values()]);
    this.watch(shown, standing);
  }

  private place(tiles: Tile[]): void {
    const focused = tiles.find(({ button }) => button === document.activeElement);
    const pinned = tiles.filter(({ id }) => id === this.meeting.pinned);
    const others = tiles.filter(({ id }) => id !== this.meeting.pinned);
    const before = this.grid.childElementCount;
    setChildren(
      this.pinned,
      pinned.map(({ root }) => root),
    );
    setChildren(
      this.grid,
      others.map(({ root }) => root),
    );
    if (others.length !== before) this.fit();

    this.current = others.find((tile) => tile === (focused ?? this.current)) ?? others[0];
    for (const tile of tiles) tile.button.tabIndex = tile === this.current || tile === pinned[0] ? 0 : -1;
    focused?.button.focus({ preventScroll: true });

    const observed = new Map(tiles.map((tile) => [tile.root as Element, tile]));
    for (const [root, tile] of this.observed) {
      if (observed.has(root)) continue;
      this.sight.unobserve(root);
      tile.close();
    }
    for (const root of observed.keys()) this.sight.observe(root);
    this.observed = observed;
  }

  private fit(): void {
    const { clientWidth, clientHeight, childElementCount } = this.grid;
    const { columns, tileWidth } = arrange(childElementCount, clientWidth, clientHeight);
    this.columns = columns;
    this.grid.style.setProperty("--tile-width", `${tileWidth}px`);
  }

  private watch(shown: Member[], standing: Standing): void {
    const seen = shown.filter(
      ({ id, camera }) => camera && id !== standing.self && this.tiles.all.get(id)?.visible,
    );
    this.meeting.players.watch(document.hidden ? [] : byImportance(seen, standing).map(({ id }) => id));
  }

  private noteSight(entries: IntersectionObserverEntry[]): void {
    for (const { target, isIntersecting } of entries) {
      const tile = this.observed.get(target);
      if (tile) tile.visible = isIntersecting;
    }
    this.meeting.changed.raise();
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
    const buttons = [...this.grid.querySelectorAll("button")];
    const to = buttons.indexOf(event.target as HTMLButtonElement) + step;
    buttons[Math.max(0, Math.min(to, buttons.length - 1))]?.focus();
  }
}
