import type { PeerId, Person, Watched } from "../node/model";

// Forty cameras, with the user's own tile and the speaker's.
const MAX_TILES = 42;
// People without a camera get a tile only while the grid is this small.
const ROOMY_GRID = 6;
// A meeting with no cameras shows this many, who then still have names that can be read.
const CAMERALESS_GRID = 12;
const GAP_PX = 6;
// Smaller tiles show no face, so the grid is cut into pages instead.
const MIN_TILE_PX = 140;
// A thumbnail is 320 wide, and can be stretched a little.
const MAX_THUMBNAIL_PX = 360;

/** Width over height. */
export const WIDE = 16 / 9;
// A squarer tile crops its camera's sides, so it must give this much more area.
const WORTH_CROPPING = 1.1;

export interface Arrangement {
  columns: number;
  tileWidth: number;
  shape: number;
}

/** The columns that give `count` tiles of one shape the most room in a box, and the width of one tile. */
export function arrange(count: number, width: number, height: number, shape = WIDE): Arrangement {
  const share = (length: number, parts: number) => (length - GAP_PX * (parts - 1)) / parts;
  const mostColumns = Math.max(1, Math.floor((width + GAP_PX) / (MIN_TILE_PX + GAP_PX)));
  let best = 0;
  for (let columns = 1; columns <= mostColumns; columns++) {
    const tallest = share(height, Math.ceil(count / columns));
    best = Math.max(best, Math.min(share(width, columns), tallest * shape));
  }
  if (best < MIN_TILE_PX && shape !== WIDE) return arrange(count, width, height);
  const tileWidth = Math.floor(best >= MIN_TILE_PX ? best : share(width, mostColumns));
  return { columns: Math.max(1, Math.floor((width + GAP_PX) / (tileWidth + GAP_PX))), tileWidth, shape };
}

/** A few wide tiles would leave most of an upright phone empty, so there they may be squarer. Taller ones cut faces. */
export function arrangeUpright(count: number, width: number, height: number): Arrangement {
  const worth = ({ tileWidth, shape }: Arrangement) =>
    (tileWidth ** 2 / shape) * (shape === WIDE ? WORTH_CROPPING : 1);
  return [WIDE, 4 / 3, 1]
    .map((shape) => arrange(count, width, height, shape))
    .reduce((best, each) => (worth(each) > worth(best) ? each : best));
}

/** How many tiles fit in a box. */
export function capacity(width: number, height: number): number {
  const fitting = (length: number, tile: number) =>
    Math.max(1, Math.floor((length + GAP_PX) / (tile + GAP_PX)));
  return Math.max(
    2,
    Math.min(MAX_TILES, fitting(width, MIN_TILE_PX) * fitting(height, (MIN_TILE_PX * 9) / 16)),
  );
}

/** What a tile shows: a person, or their screen. */
export interface Subject {
  /** The person's own id, or that with a suffix. */
  id: string;
  person: Person;
  screen: boolean;
}

const faceOf = (person: Person): Subject => ({ id: person.id, person, screen: false });
export const screenKey = (id: PeerId): string => `${id}/screen`;
const screenOf = (person: Person): Subject => ({ id: screenKey(person.id), person, screen: true });
export const showsFace = ({ camera, screenOnly }: Person): boolean => camera && !screenOnly;

/** What the tile with that id shows, if it still can. */
export const subjectOf = (people: Person[], id: string): Subject | undefined =>
  [...people.map(faceOf), ...people.filter(({ screen }) => screen).map(screenOf)].find(
    (each) => each.id === id,
  );

export interface Wishes {
  self: PeerId | undefined;
  pinned: string | null;
  spotlight: PeerId | null;
  /** Only in speaker view. */
  speaker?: PeerId | null;
  lastSpokeAt(id: PeerId): number;
}

export interface Scene {
  large: Subject | undefined;
  small: Subject[];
  page: number;
  pages: number;
}

/** Those who spoke last come first. Equals keep their order. */
export function byLastSpoken(subjects: Subject[], { lastSpokeAt }: Wishes): Subject[] {
  const weight = ({ person }: Subject) => lastSpokeAt(person.id);
  return [...subjects].sort((a, b) => Number(weight(b) > weight(a)) - Number(weight(a) > weight(b)));
}

/**
 * Who is shown where. The large place goes to the user's pin, or else to somebody's screen, the spotlight, or the speaker.
 * The rest keep the order of `people`, so nobody jumps by speaking; but the last to speak always has a tile.
 */
export function compose(people: Person[], wishes: Wishes, room: number, wantedPage: number): Scene {
  const { self, pinned, spotlight } = wishes;
  const faces = people.map(faceOf);
  const screens = people.filter(({ screen }) => screen).map(screenOf);
  const others = screens.filter(({ person }) => person.id !== self);
  const large =
    [...screens, ...faces].find(({ id }) => id === pinned) ??
    others.find(({ person }) => person.id === spotlight) ??
    others[0] ??
    faces.find(({ id }) => id === spotlight) ??
    faces.find(({ id }) => id === wishes.speaker);

  const leads = ({ person }: Subject) => person.screen || person.id === spotlight;
  const shown = ({ person }: Subject) => showsFace(person) || people.length <= ROOMY_GRID;
  const rest = faces.filter((face) => !leads(face) && shown(face));
  // The user must not have to turn pages to see what they send.
  const own = rest.length >= room ? rest.filter(({ id, person }) => id === self && person.camera) : [];
  const all = [
    ...screens,
    ...faces.filter(leads),
    ...own,
    ...rest.filter((face) => !own.includes(face)),
  ].filter((subject) => subject !== large);
  // A place is kept for whoever speaks without having a tile.
  const spare = Number(faces.some((face) => face !== large && !all.includes(face)));
  const perPage = Math.max(1, room - 1);
  const pages = all.length + spare <= room ? 1 : Math.ceil(all.length / perPage);
  const page = Math.min(wantedPage, pages - 1);
  const small = pages > 1 ? all.slice(page * perPage, (page + 1) * perPage) : [...all];

  const placed = new Set([large, ...small]);
  const [speaker] = byLastSpoken(
    faces.filter((face) => !placed.has(face) && wishes.lastSpokeAt(face.id) > -Infinity),
    wishes,
  );
  // A meeting with no cameras shows some of those who are in it.
  if (!large && all.length === 0) small.push(...faces.slice(0, Math.min(room, CAMERALESS_GRID)));
  if (speaker && !small.includes(speaker))
    small.splice(all.length === 0 && !large ? -1 : Infinity, 1, speaker);
  return { large, small, page, pages };
}

/** Where a camera is taken in full, and not as its thumbnail. */
export interface FullSizes {
  large: boolean;
  grid: boolean;
}

export const outgrowsThumbnail = (tileWidth: number): boolean => tileWidth > MAX_THUMBNAIL_PX;

/** Most important first, which is the order in which a short line keeps them. */
export function watched({ large, small }: Scene, wishes: Wishes, inFullAt: FullSizes): Watched[] {
  const pictured = [...(large ? [large] : []), ...byLastSpoken(small, wishes)].filter(
    ({ person, screen }) => person.id !== wishes.self && (screen || showsFace(person)),
  );
  // A screen travels only in the video.
  const inFull = pictured.filter(
    (subject) => subject.screen || inFullAt[subject === large ? "large" : "grid"],
  );
  return [...new Set(pictured.map(({ person }) => person.id))].map((source) => ({
    source,
    small: !inFull.some(({ person }) => person.id === source),
  }));
}
