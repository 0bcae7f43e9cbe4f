// Debian's Kamailio as a SIP provider, its baresip as a telephone, and the bridge. They need ./isolated.

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { execute, program, scratchFolder, stop } from "./nodes";
import { eventually, type Owner } from "./patience";

export const NUMBER = "5550100";
export const PASSWORD = "correct horse";

export interface Running {
  child: ChildProcess;
  output: () => string;
  /** Waits until it has printed that so many times. */
  says: (words: string, times?: number) => Promise<void>;
}

function run(owner: Owner, command: string, flags: string[], env: NodeJS.ProcessEnv = {}): Running {
  assert(process.env.ISOLATED !== undefined, "run this with web/isolated");
  const child = spawn(command, flags, { env: { ...process.env, ...env }, stdio: ["ignore", "pipe", "pipe"] });
  owner.after(() => stop(child));
  let output = "";
  for (const stream of [child.stdout, child.stderr])
    stream.on("data", (text: Buffer) => (output += text.toString()));
  const says = async (words: string, times = 1): Promise<void> => {
    await eventually(`${command} says "${words}"`, () => output.split(words).length > times).catch(
      (error: unknown) => {
        console.error(output);
        throw error;
      },
    );
  };
  return { child, output: () => output, says };
}

/** Where ./dev has unpacked it, or else where it is installed. */
export const kamailioRoot = [program("tools/kamailio"), "/"].find((root) =>
  existsSync(join(root, "usr/sbin/kamailio")),
);

/** It keeps registrations only in memory. */
export function startProvider(owner: Owner, tls?: { chain: string; key: string }): Running {
  const libraries = join(kamailioRoot!, "usr/lib");
  const folder = readdirSync(libraries)
    .map((system) => join(libraries, system, "kamailio"))
    .find((each) => existsSync(join(each, "modules")))!;
  const secure = tls ? ["-A", `CERTIFICATE="${tls.chain}"`, "-A", `KEY="${tls.key}"`] : [];
  const flags = ["-DD", "-f", resolve("test/harness/provider.cfg"), "-L", join(folder, "modules")];
  return run(
    owner,
    join(kamailioRoot!, "usr/sbin/kamailio"),
    [...flags, "-Y", scratchFolder(), "--atexit=no", ...secure],
    {
      LD_LIBRARY_PATH: folder,
    },
  );
}

/** Makes every name lead to this machine. libre asks a name server, and never reads /etc/hosts. */
export async function serveNames(owner: Owner): Promise<void> {
  const names = ["--no-daemon", "--conf-file=", "--no-resolv", "--address=/#/127.0.0.1", "--local=/#/"];
  await run(owner, "dnsmasq", names).says("started");
  const resolver = join(scratchFolder(), "resolv.conf");
  writeFileSync(resolver, "nameserver 127.0.0.1\n");
  await execute("mount", ["--bind", resolver, "/etc/resolv.conf"]);
}

export const startBridge = (
  owner: Owner,
  state: string,
  flags: string[],
  env: NodeJS.ProcessEnv = {},
): Running =>
  run(owner, program("tidemesh"), ["phone", "--state", state, ...flags], {
    TIDEMESH_SIP_PASSWORD: PASSWORD,
    ...env,
  });

export interface Line {
  number: string;
  hertz: number;
  codec: "PCMU" | "PCMA" | "opus/48000/2";
  /** More of baresip's settings for an account. */
  settings?: string;
}

const WAV_HEADER_BYTES = 44;
let lastPort = 8000;

/** It hums one note, and keeps what it hears in a file. */
export class Telephone {
  private readonly folder = scratchFolder();
  private readonly port = (lastPort += 4);
  readonly running: Running;

  constructor(owner: Owner, { number, hertz, codec, settings = "" }: Line) {
    const modules = ["g711", "opus", "srtp", "ausine", "aubridge", "sndfile", "httpd", "account", "menu"];
    const config = [
      `sip_listen 127.0.0.1:${this.port + 1}`,
      `http_listen 127.0.0.1:${this.port}`,
      "rtp_ports 10000-16000",
      "net_interface 127.0.0.1",
      `audio_source ausine,${hertz}`,
      "ausrc_srate 48000",
      "ausrc_channels 2",
      "audio_player aubridge,nowhere",
      `snd_path ${this.folder}`,
      "module_path /usr/lib/baresip/modules",
      ...modules.map((name) => `module ${name}.so`),
    ];
    writeFileSync(join(this.folder, "config"), `${config.join("\n")}\n`);
    writeFileSync(
      join(this.folder, "accounts"),
      `<sip:${number}@127.0.0.1>;regint=0;audio_codecs=${codec}${settings}\n`,
    );
    this.running = run(owner, "baresip", ["-4", "-f", this.folder]);
  }

  async command(words: string): Promise<void> {
    await this.running.says("baresip is ready");
    await (await fetch(`http://127.0.0.1:${this.port}/raw/?${encodeURIComponent(`/${words}`)}`)).text();
  }

  async callIn(): Promise<void> {
    await this.command(`dial sip:${NUMBER}@127.0.0.1:5060`);
    await this.running.says("Call established");
  }

  async press(keys: string): Promise<void> {
    for (const key of keys.replaceAll(" ", "")) {
      await this.command(`sndcode ${key}`);
      await sleep(100);
    }
  }

  /** For each half second so far: its peak, and the amplitude of that note in it. Full scale is 1. */
  heard(hertz: number): { peak: number; note: number }[] {
    const name = readdirSync(this.folder).find((each) => each.endsWith("-dec.wav"));
    const wav = name === undefined ? Buffer.alloc(0) : readFileSync(join(this.folder, name));
    if (wav.length < WAV_HEADER_BYTES) return [];
    const [rate, step] = [wav.readUInt32LE(24), wav.readUInt16LE(32)];
    const count = rate / 2;
    return Array.from(
      { length: Math.floor((wav.length - WAV_HEADER_BYTES) / step / count) },
      (_, stretch) => {
        let [peak, sine, cosine] = [0, 0, 0];
        for (let i = 0; i < count; i++) {
          const sample = wav.readInt16LE(WAV_HEADER_BYTES + (stretch * count + i) * step) / 32768;
          peak = Math.max(peak, sample);
          sine += sample * Math.sin((2 * Math.PI * hertz * i) / rate);
          cosine += sample * Math.cos((2 * Math.PI * hertz * i) / rate);
        }
        return { peak, note: (2 * Math.hypot(sine, cosine)) / count };
      },
    );
  }
}
