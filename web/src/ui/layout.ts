import type { Member, PeerId } from "../node/model";

export const MAX_CAMERAS = 40;
// People without a camera get a tile only while the grid is this small.
const ROOMY_GRID = 6;
const GAP_PX = 6;
// Smaller tiles show no face, so the grid scrolls instead.
const MIN_TILE_PX = 140;

/** The columns that give `count` 16:9 tiles the most room in a box, and the width of one tile. */
export function arrange(
  count: number,
  width: number,
  height: number,
): { columns: number; tileWidth: number } {
  const share = (length: number, parts: number) => (length - GAP_PX * (parts - 1)) / parts;
  const mostColumns = Math.max(1, Math.floor((width + GAP_PX) / (MIN_TILE_PX + GAP_PX)));
  let best = 0;
  for (let columns = 1; columns <= mostColumns; columns++) {
    const tallest = share(height, Math.ceil(count / columns));
    best = Math.max(best, Math.min(share(width, columns), (tallest * 16) / 9));
  }
  const tileWidth = Math.floor(best >= MIN_TILE_PX ? best : share(width, mostColumns));
  return { columns: Math.max(1, Math.floor((width + GAP_PX) / (tileWidth + GAP_PX))), tileWidth };
}

export interface Standing {
  self: PeerId | undefined;
  pinned: PeerId | null;
  lastSpokeAt(id: PeerId): number;
}

/** The pinned member first, then those who spoke last. Equals keep their order. */
export function byImportance(members: Member[], { pinned, lastSpokeAt }: Standing): Member[] {
  const weight = ({ id }: Member) => (id === pinned ? Infinity : lastSpokeAt(id));
  return [...members].sort((a, b) => Number(weight(b) > weight(a)) - Number(weight(a) > weight(b)));
}

/** Who gets a tile: cameras first, and otherwise in the order of `members`, so nobody jumps by speaking. */
export function chooseTiles(members: Member[], standing: Standing): Member[] {
  const ranked = byImportance(members, standing);
  const others = ranked.filter(({ id }) => id !== standing.self);
  const cameras = others.filter(({ camera }) => camera).slice(0, MAX_CAMERAS);
  const rest = others.filter(({ camera }) => !camera).slice(0, Math.max(0, ROOMY_GRID - 1 - cameras.length));
  const chosen = new Set([...cameras, ...rest].map(({ id }) => id));
  const ownTile = (member: Member) =>
    member.id === standing.self && (member.camera || chosen.size < ROOMY_GRID);
  return members
    .filter((member) => chosen.has(member.id) || member.id === standing.pinned || ownTile(member))
    .sort((a, b) => Number(b.camera) - Number(a.camera));
}
