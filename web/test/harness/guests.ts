// A meeting that browsers can reach, in the network that ../../isolated makes.

import assert from "node:assert/strict";
import { createSocket, type Socket } from "node:dgram";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import type { Page, Worker } from "playwright-core";
import { execute, program, scratchFolder, startNode, tidemesh } from "./nodes";
import type { Owner } from "./patience";

const PORT = 7400;
let nodes = 0;
const addressOf = (node: number) => `203.0.113.${node}`;

/** Adds an nftables rule, by default for all that arrives anywhere, until the owner ends. */
export async function spoilNetwork(owner: Owner, rule: string, chain = "filter hook input"): Promise<void> {
  assert(process.env.ISOLATED, "run this with web/isolated");
  const table = `spoilt${Math.floor(Math.random() * 1e9)}`;
  await execute("nft", [`table ip ${table} { chain only { type ${chain} priority 0; ${rule}; }; }`]);
  owner.after(() => execute("nft", [`delete table ip ${table}`]));
}

// Where datagrams wait on their way between a browser and a node. That is one hop, and loses only once.
const MIDWAY = "203.0.113.250";

export const LOSE_2_PERCENT = `ip saddr != ${MIDWAY} ip daddr != ${MIDWAY} meta l4proto udp numgen random mod 100 < 2 drop`;
export const BLOCK_BROWSERS_UDP = "ip saddr 198.51.100.1 meta l4proto udp drop";

/** Puts this round trip between the browsers and every node that has been started, for UDP. */
export async function keepBrowsersAway(owner: Owner, rttMs: number): Promise<void> {
  const sockets = new Set<Socket>();
  const open = (address: string, port: number) => {
    const socket = createSocket({ type: "udp4", recvBufferSize: 1 << 22 }).bind(port, address);
    return (sockets.add(socket), socket);
  };
  const pass = (by: Socket, bytes: Buffer, port: number, address: string) =>
    setTimeout(() => sockets.has(by) && by.send(bytes, port, address), rttMs / 2);
  for (let node = 1; node <= nodes; node++) {
    const [front, backs] = [open(addressOf(node), PORT + 1), new Map<number, Socket>()];
    front.on("message", (bytes, { address, port }) => {
      if (!backs.has(port))
        backs.set(
          port,
          open(MIDWAY, 0).on("message", (answer) => pass(front, answer, port, address)),
        );
      pass(backs.get(port)!, bytes, PORT, addressOf(node));
    });
  }
  owner.after(() => (sockets.forEach((socket) => socket.close()), sockets.clear()));
  await spoilNetwork(
    owner,
    `ip saddr 198.51.100.1 udp dport ${PORT} dnat to :${PORT + 1}`,
    "nat hook output",
  );
}

/** A node with an address of its own. */
export async function startMember(owner: Owner, name: string, ...command: string[]) {
  const state = scratchFolder();
  const cap = command.includes("--cap-kbps") ? [] : ["--cap-kbps", "100000"];
  const address = addressOf(++nodes);
  const node = await startNode(
    owner,
    state,
    ...command,
    ...cap,
    "--name",
    name,
    "--listen",
    `${address}:${PORT}`,
  );
  return { ...node, name, address, state, socket: join(state, "api.sock") };
}
export type MemberNode = Awaited<ReturnType<typeof startMember>>;

export const invitationOf = async ({ state }: MemberNode): Promise<string> =>
  (await tidemesh(state, "invite")).trim();

/** The page as a file on the disk. */
export const guestLink = (invitation: string): string =>
  `${pathToFileURL(program("tidemesh-guest.html"))}#${invitation}`;

/** The thread on which a guest's page reads its host's media. Its address is its script. */
export const decoderOf = (page: Page): Worker =>
  page.workers().find((each) => each.url().includes("create_member"))!;
