// `./dev ports` runs this with ./isolated: the packaged program for another system, under its emulator, in a
// meeting of this machine's own nodes that loses 2% of datagrams. It judges timing, so it wants a quiet machine
// and is no part of `./dev test`.

import assert from "node:assert/strict";
import { execFileSync, spawn, type StdioOptions } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, openSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { ADA, BEN, browserOf, button, enter, joinAs, launch, openTab, sceneOf } from "./harness/browser";
import {
  guestLink,
  invitationOf,
  LOSE_2_PERCENT,
  type MemberNode,
  spoilNetwork,
  startMember,
} from "./harness/guests";
import { execute, program, scratchFolder, stop, tidemesh } from "./harness/nodes";
import { eventually, type Owner } from "./harness/patience";
import { hears, sees } from "./harness/senses";

const VIEWERS = 8;
const CAMERA_KBPS = 400;
// Neither leaves a node enough to pass a stream on to all, so the member under test must.
const CAMERA_CAP_KBPS = 1500;
const VIEWER_CAP_KBPS = 200;
const MEASURED_SECONDS = 30;

interface Status {
  id: string;
  name: string;
  members: number;
  upload_kbps: number;
  streams: { source: string; delay_ms: number; frames_played: number; frames_missed: number }[];
}

/** How a user of that system has the program, and starts it. */
interface System {
  cameras: number;
  command: string[];
  env: NodeJS.ProcessEnv;
  /** What names its node to the other commands. */
  flags: string[];
  /** Gives the address of its page. */
  join(owner: Owner, link: string): Promise<string>;
}

const NAME = "Zoë 李";
// A port of its own: Wine will not share one, even between addresses.
const SETTINGS = `name = "${NAME}"\nlisten = "203.0.113.100:7500"\nport-mapping = false\n`;
// By port, since Wine sends from the same address as the browsers do.
const BLOCK_BROWSERS_UDP = "udp dport 7500 udp sport != 7400 drop";
let running: ReturnType<typeof spawn>;

function run(owner: Owner, system: System, words: string[], stdio: StdioOptions) {
  const child = spawn(system.command[0]!, [...system.command.slice(1), ...words], { env: system.env, stdio });
  owner.after(() => stop(child, "SIGKILL"));
  return child;
}

/** A double click: no arguments, the usual folder, and the user's browser. */
function windows(owner: Owner): System {
  const folder = scratchFolder();
  const opened = join(folder, "opened");
  writeFileSync(join(folder, "xdg-open"), `#!/bin/sh\necho "$1" >${opened}\n`, { mode: 0o755 });
  const exe = program("windows/tidemesh.exe");
  // Wine's sockets are made by its server, so that must start in this network.
  const restartWine = () =>
    execFileSync("sh", ["-c", "wineserver -k; wineserver -w; wineserver -p; wineboot"], { stdio: "ignore" });
  restartWine();
  owner.after(() => execute("wineserver", ["-k"]));
  const wine = (...words: string[]) => String(execFileSync("wine", words)).trim();
  const state = join(wine("winepath", "-u", wine("cmd", "/c", "echo %LOCALAPPDATA%")), "Tidemesh");
  execFileSync("sh", ["-c", 'rm -rf "$0" && mkdir -p "$0"', state]);
  writeFileSync(join(state, "config.toml"), SETTINGS);
  return {
    cameras: 4,
    command: ["wine", exe],
    env: { ...process.env, PATH: `${folder}:${process.env.PATH}` },
    flags: [],
    async join(owner, link) {
      if (running) restartWine(); // its server can keep a killed program's socket: see journal/ports.md
      writeFileSync(opened, "");
      running = run(owner, this, [], "ignore");
      const address = await eventually("it opens a browser", () => readFileSync(opened, "utf8").trim());
      const tab = await openTab(await launch(owner));
      await tab.goto(address);
      await tab.getByLabel("Paste the link").fill(link);
      await button(tab, "Continue").click();
      const problem = tab.locator("#problem:visible");
      await tab.getByLabel("Your name").or(problem).waitFor();
      assert.deepEqual(await problem.allInnerTexts(), []);
      const page = tab.url();
      await tab.context().browser()!.close();
      return page;
    },
  };
}

/** The line that the package's systemd unit runs, and a page as well. */
function arm64(): System {
  const root = scratchFolder();
  const made = readdirSync(program(".")).find((name) => name.endsWith("_arm64.deb"))!;
  execFileSync("dpkg-deb", ["-x", program(made), root]);
  writeFileSync(join(root, "etc/tidemesh/relay.toml"), SETTINGS, { flag: "a" });
  const unit = readFileSync(join(root, "usr/lib/systemd/system/tidemesh-relay.service"), "utf8");
  const line = unit.match(/^ExecStart=(.*) --quiet --no-page$/m)![1]!;
  const [path, ...words] = line.split(" ").map((word) => word.replace(/^(%[dS]|(?=\/))/, root));
  return {
    cameras: 1, // qemu is many times slower than the processor under it
    command: ["qemu-aarch64", "-L", program("../build-arm64/libraries"), path!],
    env: process.env,
    flags: ["--state", join(root, "tidemesh-relay")],
    async join(owner, link) {
      writeFileSync(join(root, "invitation"), `tidemesh join ${link}\n`);
      running = run(owner, this, words, ["ignore", "pipe", "ignore"]);
      let printed = "";
      running.stdout!.on("data", (text) => (printed += text));
      return eventually("it prints its page", () => printed.match(/http:\S+/)?.[0]);
    },
  };
}

function framesOf(file: string): string[] {
  const ivf = existsSync(file) ? readFileSync(file) : Buffer.alloc(0);
  const frames = [];
  for (let at = 32; at + 12 <= ivf.length; ) {
    const [start, end] = [at + 12, at + 12 + ivf.readUInt32LE(at)];
    if (end <= ivf.length) frames.push(ivf.toString("base64", start, end));
    at = end;
  }
  return frames;
}

test(`the program for ${process.argv[2]} among this machine's nodes`, async (t) => {
  const system = { windows, arm64 }[process.argv[2]!]!(t);
  await spoilNetwork(t, LOSE_2_PERCENT);
  const ask = async (...words: string[]) => {
    const [file, ...rest] = [...system.command, ...words, ...system.flags];
    return (await execute(file!, rest, { env: system.env })).stdout;
  };
  const ownStatus = async (): Promise<Status> => JSON.parse(await ask("status", "--json"));
  const statusOf = async (state: string): Promise<Status> =>
    JSON.parse(await tidemesh(state, "status", "--json"));

  const [clip, film] = [join(scratchFolder(), "clip.ivf"), join(scratchFolder(), "film.ivf")];
  const rate = `-b:v ${CAMERA_KBPS}k -minrate ${CAMERA_KBPS}k -maxrate ${CAMERA_KBPS}k -bufsize 200k`;
  const encode = `-t 8 -c:v libvpx -deadline realtime -cpu-used -8 -lag-in-frames 0 ${rate} -g 60`;
  const scene = `${sceneOf(ADA)},noise=c0s=8:c0f=t`;
  await execute("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", scene, ...encode.split(" "), clip]);
  await execute("ffmpeg", ["-v", "error", "-stream_loop", "60", "-i", clip, "-c", "copy", film]);
  const filmed = new Set(framesOf(film));
  const native: System = { ...system, command: [program("tidemesh")] };

  const members: MemberNode[] = [];
  let link = "";
  for (let i = 0; i < system.cameras + VIEWERS; ++i) {
    const flags = [
      "--guests",
      "0",
      "--cap-kbps",
      String(i < system.cameras ? CAMERA_CAP_KBPS : VIEWER_CAP_KBPS),
    ];
    members.push(
      await startMember(t, i ? `Member ${i}` : ADA.name, ...(i ? ["join", link] : ["host"]), ...flags),
    );
    link ||= await invitationOf(members[0]!);
  }
  const viewers = members.slice(system.cameras);
  let page = "";
  const isIn = () =>
    eventually("it knows all", async () => (await ownStatus()).members === members.length + 1);

  await t.test("it joins", async () => {
    page = await system.join(t, link);
    await isIn();
    assert.equal((await ownStatus()).name, NAME);
  });

  const { id } = await ownStatus();
  const watchers = viewers.map(({ state }) => {
    const file = join(state, "seen.ivf");
    return {
      file,
      child: run(
        t,
        native,
        ["watch", ADA.name, "--ivf", "--state", state],
        ["ignore", openSync(file, "w"), "ignore"],
      ),
    };
  });
  const cameras = members
    .slice(0, system.cameras)
    .map(({ state }) =>
      run(t, native, ["publish", "--ivf", "--state", state], [openSync(film, "r"), "ignore", "ignore"]),
    );
  for (let i = 1; i < system.cameras; ++i) {
    for (const { state } of viewers)
      run(
        t,
        native,
        ["watch", `Member ${i}`, "--ivf", "--state", state],
        ["ignore", openSync(join(state, `${i}.ivf`), "w"), "ignore"],
      );
  }

  /** What each viewer plays of each camera in that time, as a share of what was filmed. */
  async function measure(seconds: number) {
    const look = async () =>
      (await Promise.all(viewers.map(({ state }) => statusOf(state)))).flatMap((status, viewer) =>
        status.streams.map((stream) => ({
          ...stream,
          pair: `${viewer} ${stream.source}`,
          at: performance.now(),
        })),
      );
    const before = new Map((await look()).map((stream) => [stream.pair, stream]));
    await sleep(seconds * 1000);
    const after = await look();
    const shares = after.map(({ pair, frames_played, frames_missed }) => {
      const played = frames_played - (before.get(pair)?.frames_played ?? 0);
      const missed = frames_missed - (before.get(pair)?.frames_missed ?? 0);
      return played / Math.max(played + missed, 0.99 * 30 * seconds);
    });
    const served = shares.filter((share) => share >= 0.98).length;
    const delay = Math.max(...after.map(({ delay_ms }) => delay_ms));
    const words = `${served} of ${system.cameras * VIEWERS} pairs served; the worst plays ${(100 * Math.min(...shares)).toFixed(1)}%; the longest delay is ${delay.toFixed(0)} ms`;
    return { all: served === system.cameras * VIEWERS, words };
  }

  await t.test("it relays what the others have no upload for", async (t) => {
    await sleep(15_000);
    const { all, words } = await measure(MEASURED_SECONDS);
    t.diagnostic(`with it: ${words}. It uploads ${(await ownStatus()).upload_kbps} kbit/s.`);
    assert.ok(all, words);
    for (const { file } of watchers) assert.ok(framesOf(file).every((frame) => filmed.has(frame)));
  });

  await t.test(
    "they fall short once it is killed, and are served again when it is back as itself",
    async (t2) => {
      await stop(running, "SIGKILL");
      const without = await measure(10);
      t2.diagnostic(`without it: ${without.words}`);
      assert.ok(!without.all);
      assert.equal(await system.join(t, link), page);
      await isIn();
      assert.equal((await ownStatus()).id, id);
      await eventually("all are served again", async () => (await measure(5)).all);
    },
  );

  await t.test("its `watch` and `publish` pass frames on exactly", async (t) => {
    const [taken, given] = [join(scratchFolder(), "taken.ivf"), join(scratchFolder(), "given.ivf")];
    run(t, system, ["watch", ADA.name, "--ivf", ...system.flags], ["ignore", openSync(taken, "w"), "ignore"]);
    run(t, system, ["publish", "--ivf", ...system.flags], [openSync(film, "r"), "ignore", "ignore"]);
    run(
      t,
      native,
      ["watch", NAME, "--ivf", "--state", viewers[0]!.state],
      ["ignore", openSync(given, "w"), "ignore"],
    );
    for (const file of [taken, given]) {
      await eventually("frames come", () => framesOf(file).length >= 150);
      assert.ok(framesOf(file).every((frame) => filmed.has(frame)));
    }
  });

  await t.test("Chromium sees the meeting on its page, and is seen, heard and read", async (t) => {
    await Promise.all(
      [...cameras.slice(1), ...watchers.map(({ child }) => child)].map((child) => stop(child)),
    );
    const [own, other] = [await browserOf(t, BEN), await openTab(await launch(t))];
    await joinAs(own, page, BEN.name);
    await sees(own, ADA);
    await enter(other, viewers[0]!.page, "Viewer");
    await sees(other, BEN);
    await hears(other, BEN);
    assert.match(await ask("chat", NAME), /sent/);
    await eventually("the chat arrives", async () =>
      (await tidemesh(members[0]!.state, "chat")).includes(NAME),
    );
  });

  await t.test("it sends and saves a file whose name and folder are beyond ASCII", async () => {
    const [from, to] = [join(scratchFolder(), NAME), join(scratchFolder(), "Карты")];
    const name = "Ωμ 🌊 réunion.txt";
    for (const folder of [from, to]) mkdirSync(folder);
    writeFileSync(join(from, name), NAME);
    await ask("file", "send", join(from, name));
    assert.ok((await tidemesh(members[0]!.state, "file", "list")).includes(name));
    await ask("file", "get", name, "--to", to);
    assert.equal(readFileSync(join(to, name), "utf8"), NAME);
  });

  await t.test("a message that begins with a slash is no flag", async () => {
    assert.equal((await ask("chat", "/json")).trim(), "sent");
  });

  for (const way of ["UDP", "TCP"]) {
    await t.test(`it takes in a guest by ${way}`, async (t) => {
      if (way === "TCP") await spoilNetwork(t, BLOCK_BROWSERS_UDP);
      const guest = await openTab(await launch(t));
      await enter(guest, guestLink((await ask("invite")).trim()), "Guest");
      await sees(guest, ADA);
    });
  }

  await t.test("it leaves when asked", async () => {
    const [[code]] = await Promise.all([once(running, "exit"), ask("leave")]);
    assert.equal(code, 0);
  });
});
