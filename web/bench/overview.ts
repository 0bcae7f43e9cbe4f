// How soon a chair's page names each trouble, with real nodes and browsers: web/isolated bench/overview.ts

import { setTimeout as sleep } from "node:timers/promises";
import { rowOf, setCap, startCall, starve, type Viewer } from "../test/harness/troubles";

const DEADLINE_MS = 150;
const CALM_MS = 20_000;
const GIVE_UP_MS = 20_000;
const AMPLE_KBPS = 1_000_000;

const undoings: (() => unknown)[] = [];
const owner = { after: (undo: () => unknown): number => undoings.unshift(undo) };
const call = await startCall(owner, DEADLINE_MS);
const { chair } = call;
const listed = async (): Promise<string> =>
  (await chair.locator(".troubled .who").allInnerTexts()).join("; ").replace(/\n+/g, ", ");

type Undo = () => Promise<unknown>;

async function time(what: string, who: Viewer, cause: string, begin: () => Promise<Undo>): Promise<void> {
  if (process.argv[2] && !new RegExp(process.argv[2]).test(what)) return;
  await chair.getByText("Everybody hears and sees well").waitFor();
  await sleep(5000);
  const began = performance.now();
  const undo = await begin();
  let ms = 0;
  for (; ms < GIVE_UP_MS && !(await rowOf(chair, who.name, cause).count()); await sleep(50))
    ms = performance.now() - began;
  const then = await listed();
  await sleep(5000);
  const took = ms < GIVE_UP_MS ? `${(ms / 1000).toFixed(1)} s` : "never";
  console.log(`${what}: ${took}\n  then: ${then}\n  5 s later: ${await listed()}`);
  await undo();
}

async function narrow({ home }: Viewer, way: "up" | "down", kbps: number): Promise<Undo> {
  await home.narrow(way, kbps);
  return () => home.narrow(way, AMPLE_KBPS);
}

try {
  const member = await call.addViewer(owner, "Ben", "member");
  const guest = await call.addViewer(owner, "Carmen", "guest");
  await chair.getByRole("button", { name: "Unmute", exact: true }).click();
  await chair.getByText("5 people, 1 in a browser").waitFor();
  await sleep(5000);
  const named = new Set<string>();
  for (const until = performance.now() + CALM_MS; performance.now() < until; await sleep(200))
    named.add(await listed());
  console.log(`a healthy call named: ${[...named].filter(Boolean).join(" | ") || "nobody"}`);

  await time("a full host", guest, "No host has room", async () => {
    await setCap(call.relay, 900);
    return () => setCap(call.relay, 50_000);
  });
  for (const [kind, who] of Object.entries({ member, guest })) {
    await time(`a ${kind}'s thin download`, who, "download", () => narrow(who, "down", 500));
    await time(`a ${kind}'s starved processor`, who, "computer", () => starve(who, 400));
    await time(`a far ${kind}`, who, "too far", async () => {
      await who.home.setDelay(170);
      return () => who.home.setDelay(2);
    });
  }
  await time("a speaker's thin upload", call.speaker, "own line", () => narrow(call.speaker, "up", 200));
} finally {
  for (const undo of undoings) await undo();
}
