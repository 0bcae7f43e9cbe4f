// Members and browsers behind the kernel's own NATs, each in a network namespace within that of ../../isolated.

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import type { Page } from "playwright-core";
import { launch, onPath, openTab } from "./browser";
import { openFirefox } from "./firefox";
import type { MemberNode } from "./guests";
import { inside, sharePort } from "./namespaces";
import { execute, program, scratchFolder, start, stop } from "./nodes";
import type { Owner } from "./patience";

const PORT = 7400;
let addresses = 0;

/** A router that forwards the node's port lets anybody in. The others let in nothing unasked. */
export type Nat = "cone" | "symmetric" | "forwarded";

const shell = (script: string): Promise<unknown> =>
  execute("bash", ["-c", `source ../tests/daemon/internet.sh\n${script}`]);

/** One machine behind one router, which loses 2% of the datagrams that come to it. */
export class Home {
  private number = ++addresses;
  private readonly name = `h${this.number}`;
  readonly router = `${this.name}-gw`;
  private wire?: ChildProcess;

  private constructor(
    private readonly owner: Owner,
    readonly nat: Nat,
  ) {}

  /** `delayMs` is each way, between its router and the internet. */
  static async build(owner: Owner, nat: Nat, delayMs: number): Promise<Home> {
    assert(process.env.ISOLATED, "run this with web/isolated");
    const home = new Home(owner, nat);
    const { name, router, number } = home;
    const nft = `ip netns exec ${router} nft insert rule inet filter`;
    const forward = `${nft} prerouting iifname wan udp dport ${PORT} dnat ip to 192.168.1.2
      ${nft} forward udp dport ${PORT} accept`;
    await shell(`home_machine ${name} ${number} ${nat === "symmetric" ? "fully-random" : ""}
      ${nat === "forwarded" ? forward : ""}
      ${nft} forward 'iifname wan meta l4proto udp numgen random mod 100 < 2 drop'
      ip link set ${router} nomaster
      ip link add ${name}-port up master internet type veth peer name ${name}-wire
      ip link set ${name}-wire up`);
    await home.setDelay(delayMs);
    return home;
  }

  /** wire.py says what goes into the `log`. */
  async setDelay(delayMs: number, ...log: string[]): Promise<void> {
    const { name, router, owner } = this;
    const wire = spawn("python3", ["test/harness/wire.py", router, `${name}-wire`, String(delayMs), ...log], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    owner.after(() => stop(wire));
    await once(wire.stdout, "data");
    if (this.wire) await stop(this.wire);
    this.wire = wire;
  }

  /** Puts a queue of 200 ms in front of that rate. */
  async narrow(way: "up" | "down", kbps: number): Promise<void> {
    const device = way === "up" ? "wan" : "lan";
    await shell(
      `tc -n ${this.router} qdisc replace dev ${device} root tbf rate ${kbps}kbit burst 3k latency 200ms`,
    );
  }

  /** The processes that run on this machine. */
  async pids(): Promise<number[]> {
    return (await execute("ip", ["netns", "pids", this.name])).stdout.split("\n").filter(Boolean).map(Number);
  }

  get address(): string {
    return `11.0.0.${this.number}`;
  }

  /** The router takes another outside address, and forgets its mappings. The machine is not told. */
  async move(): Promise<void> {
    const old = this.address;
    this.number = ++addresses;
    await shell(`ip -n ${this.router} -batch - <<< 'address del ${old}/24 dev wan
      address add ${this.address}/24 dev wan'`);
  }

  async startMember(name: string, ...command: string[]): Promise<MemberNode> {
    const { address } = this;
    const state = scratchFolder();
    const flags = [
      ...[...command, "--name", name, "--state", state, "--log-level", "warn"],
      ...["--listen", `0.0.0.0:${PORT}`, "--no-port-mapping"],
      ...(this.nat === "forwarded" ? ["--advertise", `${address}:${PORT}`] : []),
    ];
    const { child, printed } = await start(
      this.owner,
      inside(this.name, program("tidemesh")),
      flags,
      /http:\/\//,
    );
    return { child, page: printed, name, address, state, socket: join(state, "api.sock") };
  }

  /** A browser of its own, with a blank tab. */
  async openBrowser(kind: "chromium" | "firefox", flags: string[] = []): Promise<Page> {
    if (kind === "chromium")
      return openTab(await launch(this.owner, flags, inside(this.name, onPath("chromium")!)));
    const options = {
      executablePath: inside(this.name, onPath("firefox-esr")!),
      debuggingPort: await sharePort(this.name),
      defaultViewport: { width: 1280, height: 720 },
    };
    return (await openFirefox(this.owner, options)) as unknown as Page;
  }
}
