import { spawn } from "node:child_process";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { execute, scratchFolder, stop } from "./nodes";
import { eventually, type Owner } from "./patience";

const LISTENS_MS = 600;

/** A PulseAudio of the test's own. Firefox's audio does not run without a device. */
export class SoundServer {
  static readonly BUILT_IN = "null";
  readonly address: string;
  private readonly env: NodeJS.ProcessEnv;
  private readonly modules = new Map<string, string>();

  private constructor(home: string) {
    this.address = `unix:${join(home, "socket")}`;
    this.env = { PATH: process.env.PATH, HOME: home };
  }

  static async start(owner: Owner): Promise<SoundServer> {
    const home = scratchFolder();
    const [server, socket] = [new SoundServer(home), join(home, "socket")];
    const modules = [`module-native-protocol-unix auth-anonymous=1 socket=${socket}`, "module-null-sink"];
    const flags = ["-n", "--exit-idle-time=-1", ...modules.map((module) => `--load=${module}`)];
    const child = spawn("pulseaudio", flags, { env: server.env, stdio: "ignore" });
    owner.after(() => stop(child));
    await eventually("the sound server listens", () => existsSync(socket));
    return server;
  }

  async plugIn(name: string): Promise<void> {
    const properties = [`sink_name=${name}`, `sink_properties=device.description=${name}`, "norewinds=1"];
    this.modules.set(name, await this.pactl("load-module", "module-null-sink", ...properties));
  }

  async unplug(name: string): Promise<void> {
    await this.pactl("unload-module", this.modules.get(name)!);
  }

  /** Whether that device plays anything in the next moment. */
  async isSounding(name: string): Promise<boolean> {
    const flags = ["-s", this.address, "-d", `${name}.monitor`, "--raw", "--format=u8", "--latency-msec=20"];
    const ear = spawn("parec", flags, { env: this.env, stdio: ["ignore", "pipe", "ignore"] });
    let isLoud = false;
    ear.stdout.on("data", (samples: Buffer) => (isLoud ||= samples.some((each) => Math.abs(each - 128) > 8)));
    await new Promise((resume) => setTimeout(resume, LISTENS_MS));
    await stop(ear);
    return isLoud;
  }

  private async pactl(...words: string[]): Promise<string> {
    return (await execute("pactl", ["-s", this.address, ...words], { env: this.env })).stdout.trim();
  }
}
