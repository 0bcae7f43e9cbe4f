// A browser beyond a satellite, in the network that ../../isolated makes.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { Home } from "./homes";
import { execute, stop } from "./nodes";
import type { Owner } from "./patience";

export interface Satellite {
  home: Home;
  /** All that has been put on the line so far, as whole IP packets, whether or not it was then lost. */
  bytes(): { up: number; down: number };
}

/** The kernel limits the rate and loses 2% of packets, each way. It reaches the members of startMember(). */
export async function launchSatellite(owner: Owner, kbps = 128, rttMs = 600): Promise<Satellite> {
  const home = await Home.build(owner, "symmetric", rttMs / 2);
  for (const way of ["up", "down"] as const) await home.narrow(way, kbps);
  const lose = "numgen random mod 100 < 2 drop";
  await execute("bash", [
    "-ec",
    `ip address replace 11.0.0.254/24 dev internet
    ip -n ${home.router} route add default via 11.0.0.254
    ip netns exec ${home.router} nft insert rule inet filter forward 'iifname wan meta l4proto tcp ${lose}'
    nft 'table ip sky { chain up { type filter hook input priority 0; ip saddr ${home.address} ${lose}; }; }'`,
  ]);
  const inRouter = spawn("ip", ["netns", "exec", home.router, "sh", "-c", "echo; exec sleep infinity"]);
  owner.after(() => stop(inRouter));
  await once(inRouter.stdout, "data");
  const bytes = (): { up: number; down: number } => {
    const row = /wan:(.*)/.exec(readFileSync(`/proc/${inRouter.pid}/net/dev`, "utf8"))![1]!;
    const counts = row.trim().split(/\s+/).map(Number);
    const withoutEthernet = (column: number): number => counts[column]! - 14 * counts[column + 1]!;
    return { down: withoutEthernet(0), up: withoutEthernet(8) };
  };
  return { home, bytes };
}
