// Certificates, names and an office whose only way out is a proxy, in the network that ../../isolated makes.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { appendFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type MemberNode, startMember } from "./guests";
import { execute, scratchFolder, stop } from "./nodes";
import { eventually, type Owner } from "./patience";

const NEW_KEY = "-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2".split(" ");

export class Authority {
  private readonly folder = scratchFolder();
  readonly certificate = join(this.folder, "authority.pem");
  private readonly key = join(this.folder, "authority.key");

  static async found(): Promise<Authority> {
    const made = new Authority();
    await execute("openssl", [
      "req",
      ...NEW_KEY,
      "-subj",
      "/CN=Test",
      "-keyout",
      made.key,
      "-out",
      made.certificate,
    ]);
    return made;
  }

  /** A second call for a name renews the same files. */
  async issue(name: string): Promise<{ chain: string; key: string }> {
    const [chain, key] = [join(this.folder, `${name}.pem`), join(this.folder, `${name}.key`)];
    await execute("openssl", [
      ...["req", ...NEW_KEY, "-subj", `/CN=${name}`, "-keyout", key, "-out", chain],
      ...["-CA", this.certificate, "-CAkey", this.key],
      ...["-addext", `subjectAltName=DNS:${name}`, "-addext", "basicConstraints=CA:FALSE"],
    ]);
    return { chain, key };
  }
}

let hostsFile = "";

async function enterInDns(name: string, address: string): Promise<void> {
  assert(process.env.ISOLATED, "run this with web/isolated");
  if (!hostsFile) {
    writeFileSync((hostsFile = join(scratchFolder(), "hosts")), "127.0.0.1 localhost\n");
    await execute("mount", ["--bind", hostsFile, "/etc/hosts"]);
  }
  appendFileSync(hostsFile, `${address} ${name}\n`);
}

export async function startWebDoor(
  owner: Owner,
  authority: Authority,
  name: string,
  ...command: string[]
): Promise<MemberNode> {
  const { chain, key } = await authority.issue(name);
  const flags = ["--https", name, "--certificate", chain, "--certificate-key", key];
  const door = await startMember(owner, name, ...command, ...flags);
  await enterInDns(name, door.address);
  return door;
}

export const OFFICE = "office";
export const PROXY = "10.9.0.1:3128";

/** A network namespace with no way out but the proxy, which takes only CONNECT, and only to port 443. */
export async function buildOffice(owner: Owner): Promise<void> {
  assert(process.env.ISOLATED, "run this with web/isolated");
  await execute("bash", [
    "-ec",
    `ip netns add ${OFFICE}
     ip link add wall type veth peer name lan netns ${OFFICE}
     ip link set wall addrgenmode none
     ip link set wall up
     ip address add 10.9.0.1/24 dev wall
     ip -n ${OFFICE} -batch - <<< 'link set lo up
       link set lan addrgenmode none
       link set lan up
       address add 10.9.0.2/24 dev lan
       route add default via 10.9.0.1'
     nft 'table inet wall {
       chain arriving { type filter hook prerouting priority 0; ip daddr 10.9.0.1 tcp dport 3128 accept; iifname wall drop; }; }'`,
  ]);
  // A browser drops its connections when the network changes, so that has no IPv6 to come, and has settled.
  await eventually("the office is connected", async () =>
    (await execute("ip", ["-n", OFFICE, "link", "show", "lan"])).stdout.includes("state UP"),
  );
  const [settings, allowed] = [join(scratchFolder(), "tinyproxy.conf"), join(scratchFolder(), "allowed")];
  writeFileSync(allowed, "^[a-z.]*:443$\n");
  const filter = [`Filter "${allowed}"`, "FilterURLs On", "FilterDefaultDeny Yes"];
  const lines = ["Listen 10.9.0.1", "Port 3128", "ConnectPort 443", "LogLevel Critical", ...filter, ""];
  writeFileSync(settings, lines.join("\n"));
  const proxy = spawn("tinyproxy", ["-d", "-c", settings], { stdio: "ignore" });
  owner.after(() => stop(proxy, "SIGKILL"));
  await eventually("the proxy listens", async () => (await execute("ss", ["-ltn"])).stdout.includes(PROXY));
}
