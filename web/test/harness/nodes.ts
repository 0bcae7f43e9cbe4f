import { type ChildProcess, execFile, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { eventually, type Owner } from "./patience";

export const execute = promisify(execFile);
export const program = (name: string) => resolve(process.env.TIDEMESH_BUILD!, name);

const SCRATCH = mkdtempSync(join(tmpdir(), "tidemesh-page-"));
process.on("exit", () => rmSync(SCRATCH, { recursive: true, force: true }));
export const scratchFolder = (): string => mkdtempSync(`${SCRATCH}/`);

export async function stop(child: ChildProcess, signal: NodeJS.Signals = "SIGTERM"): Promise<void> {
  if (child.kill(signal)) await once(child, "exit");
}

/** Starts a program, and waits for it to print a line that matches. */
export async function start(owner: Owner, name: string, flags: string[], awaited: RegExp) {
  const env = { ...process.env, XDG_CONFIG_HOME: scratchFolder() };
  const child = spawn(program(name), flags, { env, stdio: ["ignore", "pipe", "inherit"] });
  owner.after(() => stop(child));
  const printed = await new Promise<string>((found, failed) => {
    createInterface(child.stdout).on("line", (line) => awaited.test(line) && found(line.trim()));
    child.on("error", failed).on("exit", () => failed(new Error(`${name} ended too soon`)));
  });
  return { child, printed };
}

/** How long it has been ready to run and had no core. Zero where the kernel does not say. */
export function waitedForCoreMs({ pid }: ChildProcess): number {
  try {
    return Number(readFileSync(`/proc/${pid}/schedstat`, "utf8").split(" ")[1]) / 1e6;
  } catch {
    return 0;
  }
}

export async function freePort(): Promise<number> {
  const socket = createSocket("udp4").bind(0, "127.0.0.1");
  await once(socket, "listening");
  const { port } = socket.address();
  socket.close();
  return port;
}

/** Runs a command against the node with that state folder, and returns what it printed. */
export async function tidemesh(state: string, ...command: string[]): Promise<string> {
  return (await execute(program("tidemesh"), [...command, "--state", state])).stdout;
}

/** What `chair show --json` prints once it exits 0. It may exit 3 first, while the node catches up. */
export function wholeMeetingAt(state: string): Promise<string> {
  return eventually("its answer is whole", () =>
    tidemesh(state, "chair", "show", "--json").catch((error: unknown) => {
      if ((error as { code: number }).code !== 3) throw error;
      return "";
    }),
  );
}

/** Runs a command that prints the record, and must exit 3 for that reason. */
export async function withinReach(why: RegExp, state: string, ...command: string[]): Promise<string> {
  const { code, stdout, stderr } = await execute(program("tidemesh"), [...command, "--state", state]).then(
    (output) => ({ ...output, code: 0 }),
    (error: unknown) => error as { code: number; stdout: string; stderr: string },
  );
  if (code !== 3 || !why.test(stderr.trim())) throw new Error(`${command[0]} exits ${code}: ${stderr}`);
  return stdout;
}

/** One node on loopback, with nothing emulated. */
export async function startNode(owner: Owner, state: string, ...command: string[]) {
  const listen = command.includes("--listen") ? [] : ["--listen", "127.0.0.1:0"];
  const flags = ["--state", state, ...listen, "--no-port-mapping", "--log-level", "warn"];
  const { child, printed } = await start(owner, "tidemesh", [...command, ...flags], /http:\/\//);
  return { child, page: printed };
}

export interface DemoNode {
  pid: number;
  socket: string;
}

export interface Demo {
  pages: [string, ...string[]];
  offices: DemoNode[];
  guests: DemoNode[];
}

/** Real nodes behind the lab's network, which loses 2% of datagrams unless told otherwise. */
export async function startDemo(owner: Owner, flags: string): Promise<Demo> {
  const all = ["--json", "--seconds", "3600", ...flags.split(" ")];
  return JSON.parse((await start(owner, "tidemesh-demo", all, /^\{/)).printed);
}

interface NodeStatus {
  streams: { track: string; frames_played: number; frames_missed: number }[];
  counters: Record<string, number>;
}

export async function statusOf({ socket }: Pick<DemoNode, "socket">): Promise<NodeStatus> {
  return JSON.parse((await execute(program("tidemesh"), ["status", "--json", "--socket", socket])).stdout);
}

/** Two nodes on loopback in one meeting, with a deadline that a loaded machine can keep. */
export async function startPair(owner: Owner, guestName = "Guest") {
  const [hostState, guestState] = [scratchFolder(), scratchFolder()];
  const host = await startNode(owner, hostState, "host", "--deadline-ms", "2000");
  const stdout = await tidemesh(hostState, "invite");
  const guest = await startNode(
    owner,
    guestState,
    "join",
    stdout.match(/tidemesh1\S+/)![0],
    "--name",
    guestName,
  );
  return { host, guest, hostState, guestState };
}
