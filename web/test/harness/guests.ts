// A meeting that browsers can reach, in the network that ../../isolated makes.

import assert from "node:assert/strict";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { execute, program, scratchFolder, startNode, tidemesh } from "./nodes";
import type { Owner } from "./patience";

const PORT = 7400;
let nodes = 0;

/** Adds an nftables rule for all that arrives anywhere, until the owner ends. */
export async function spoilNetwork(owner: Owner, rule: string): Promise<void> {
  assert(process.env.ISOLATED, "run this with web/isolated");
  const table = `spoilt${Math.floor(Math.random() * 1e9)}`;
  await execute("nft", [
    `table ip ${table} { chain input { type filter hook input priority 0; ${rule}; }; }`,
  ]);
  owner.after(() => execute("nft", [`delete table ip ${table}`]));
}

export const LOSE_2_PERCENT = "meta l4proto udp numgen random mod 100 < 2 drop";
export const BLOCK_BROWSERS_UDP = "ip saddr 198.51.100.1 meta l4proto udp drop";

/** A node with an address of its own. */
export async function startMember(owner: Owner, name: string, ...command: string[]) {
  const state = scratchFolder();
  const cap = command.includes("--cap-kbps") ? [] : ["--cap-kbps", "100000"];
  const node = await startNode(
    owner,
    state,
    ...command,
    ...cap,
    "--name",
    name,
    "--listen",
    `203.0.113.${++nodes}:${PORT}`,
  );
  return { ...node, name, state, socket: join(state, "api.sock") };
}
export type MemberNode = Awaited<ReturnType<typeof startMember>>;

export const invitationOf = async ({ state }: MemberNode): Promise<string> =>
  (await tidemesh(state, "invite")).trim();

/** The page as a file on the disk. */
export const guestLink = (invitation: string): string =>
  `${pathToFileURL(program("tidemesh-guest.html"))}#${invitation}`;
