// A browser beyond a satellite, in the network that ../../isolated makes.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { Home } from "./homes";
import { execute, scratchFolder } from "./nodes";
import type { Owner } from "./patience";

export interface Packet {
  /** By `Date.now()`. */
  at: number;
  way: "up" | "down";
  bytes: number;
}

export interface Satellite {
  home: Home;
  /** The file behind `packets`, which also says where each went. */
  log: string;
  /** All that has been put on the line so far, as whole IP packets, whether or not it was then lost. */
  packets(): Packet[];
}

/** The kernel limits the rate and loses 2% of packets, each way. It reaches the members of startMember(). */
export async function launchSatellite(owner: Owner, kbps = 128, rttMs = 600): Promise<Satellite> {
  const home = await Home.build(owner, "symmetric", rttMs / 2);
  for (const way of ["up", "down"] as const) await home.narrow(way, kbps);
  const lose = "numgen random mod 100 < 2 drop";
  await execute("bash", [
    "-ec",
    // This end of the router's cable would answer for the gateway too, and take packets past the delay.
    `ip link set ${home.router} arp off
    ip address replace 11.0.0.254/24 dev internet
    ip -n ${home.router} route add default via 11.0.0.254
    ip netns exec ${home.router} nft insert rule inet filter forward 'iifname wan meta l4proto tcp ${lose}'
    nft 'table ip sky { chain up { type filter hook input priority 0; ip saddr ${home.address} ${lose}; }; }'`,
  ]);
  const log = join(scratchFolder(), "packets");
  await home.setDelay(rttMs / 2, log);
  const packets = (): Packet[] =>
    [...readFileSync(log, "utf8").matchAll(/^(\S+) (\d) (\d+) .*\n/gm)].map(([, at, isUp, bytes]) => ({
      at: Number(at),
      way: isUp === "1" ? "up" : "down",
      bytes: Number(bytes),
    }));
  return { home, log, packets };
}

/** The most that any stretch of that length carried, wherever it begins. */
export function busiestKbps(packets: Packet[], spanMs: number): number {
  let [first, bytes, most] = [0, 0, 0];
  for (const { at, bytes: more } of packets) {
    for (bytes += more; packets[first]!.at <= at - spanMs; first++) bytes -= packets[first]!.bytes;
    most = Math.max(most, bytes);
  }
  return (8 * most) / spanMs;
}
