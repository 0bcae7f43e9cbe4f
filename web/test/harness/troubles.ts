// A small call behind real routers, and the troubles that its chair should be told of.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import type { Locator, Page } from "playwright-core";
import { request } from "../../src/node/messages";
import { enter } from "./browser";
import { Cameras, shoot } from "./cameras";
import { open } from "./chairing";
import { guestLink, invitationOf, type MemberNode } from "./guests";
import { Home } from "./homes";
import { program, stop } from "./nodes";
import type { Owner } from "./patience";

export interface Viewer {
  name: string;
  home: Home;
  page?: Page;
}

export interface Call {
  chair: Page;
  chairsNode: MemberNode;
  /** The only one who takes guests. */
  relay: MemberNode;
  speaker: Viewer;
  addViewer(owner: Owner, name: string, kind: "node" | "member" | "guest"): Promise<Viewer>;
}

/** Two cameras, which a chair in a browser watches. */
export async function startCall(owner: Owner, deadlineMs: number): Promise<Call> {
  const cap = ["--cap-kbps", "50000"];
  const plain = [...cap, "--guests", "0"];
  const office = await Home.build(owner, "forwarded", 1);
  const hosting = ["host", "--title", "Morning call", "--deadline-ms", String(deadlineMs)];
  const chairsNode = await office.startMember("Amara", ...hosting, ...plain, "--place", "Miami");
  const invitation = await invitationOf(chairsNode);
  const relays = await Home.build(owner, "forwarded", 1);
  const relay = await relays.startMember("Relay", "join", invitation, "--relay", ...cap);
  const cameras = new Cameras({ video: await shoot("320x180", 15, 400) });
  const speaker = { name: "Dana", home: await Home.build(owner, "cone", 2) };
  await cameras.add(owner, await speaker.home.startMember(speaker.name, "join", invitation, ...plain));
  const second = await Home.build(owner, "cone", 2);
  await cameras.add(owner, await second.startMember("Emil", "join", invitation, ...plain));

  const chair = await office.openBrowser("chromium");
  await enter(chair, chairsNode.page, "Amara");
  await open(chair, "Chair");
  await chair.getByRole("tab", { name: "Reception" }).click();

  const addViewer: Call["addViewer"] = async (its, name, kind) => {
    const home = await Home.build(its, "cone", 2);
    const node = kind === "guest" ? null : await home.startMember(name, "join", invitation, ...plain);
    if (node && kind === "node") {
      const flags = ["watch", speaker.name, "--ivf", "--state", node.state];
      const watcher = spawn(program("tidemesh"), flags, { stdio: "ignore" });
      its.after(() => stop(watcher, "SIGKILL"));
    } else {
      const page = await home.openBrowser("chromium");
      await enter(page, node?.page ?? guestLink(invitation), name);
      return { name, home, page };
    }
    return { name, home };
  };
  return { chair, chairsNode, relay, speaker, addViewer };
}

export const rowOf = (chair: Page, name: string, cause: string): Locator =>
  chair.locator(".troubled", { hasText: name }).filter({ hasText: cause });

/** All on that machine run for a tenth of each period, as under a processor's quota. Returns what ends that. */
export async function starve({ home }: Viewer, periodMs: number): Promise<() => Promise<void>> {
  const pids = await home.pids();
  const signal = (name: NodeJS.Signals): void => {
    for (const pid of pids) {
      try {
        process.kill(pid, name);
      } catch {
        // It has ended.
      }
    }
  };
  const ended = new AbortController();
  const starving = (async (): Promise<void> => {
    while (!ended.signal.aborted) {
      signal("SIGSTOP");
      await sleep(0.9 * periodMs);
      signal("SIGCONT");
      await sleep(0.1 * periodMs);
    }
  })();
  return () => (ended.abort(), starving);
}

export async function setCap({ socket }: MemberNode, kbps: number): Promise<void> {
  const line = connect(socket).resume();
  line.write(request.hello());
  await once(line.end(request.setCap(kbps)), "close");
}
