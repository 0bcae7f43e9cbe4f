// What one more guest costs its host, and one more viewer of the same frames costs Janus, at the same time.
// web/isolated bench/janus/cost.ts [VIEWERS] [SECONDS]

import type { ChildProcess } from "node:child_process";
import { createSocket } from "node:dgram";
import { readdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { launch, openTab } from "../../test/harness/browser";
import { Cameras, type Footage, shoot } from "../../test/harness/cameras";
import { watchGallery } from "../../test/harness/gallery";
import { guestLink, invitationOf, startMember } from "../../test/harness/guests";
import type { Owner } from "../../test/harness/patience";
import { owning, report, sum } from "../script";
import { withoutCandidates } from "./path";
import { attach, startJanus } from "./server";

const [VIEWERS, SECONDS] = [Number(process.argv[2] ?? 8), Number(process.argv[3] ?? 10)];
const PORTS = Array.from({ length: 8 }, (_, camera) => 5004 + 2 * camera);
const RTP_PAYLOAD_BYTES = 1180;
const SETTLE_MS = 6000;

interface System {
  name: string;
  child: ChildProcess;
  /** Returns a count of the frames that this viewer has had. */
  addViewer(): Promise<() => Promise<number>>;
}

/** As RFC 7741 has it. */
function sendRtp(owner: Owner, port: number, { fps, frames }: Footage): void {
  const socket = createSocket("udp4");
  let [number, sequence] = [0, 0];
  const timer = setInterval(() => {
    const frame = frames[number++ % frames.length] ?? Buffer.alloc(0);
    for (let at = 0; at < frame.length; at += RTP_PAYLOAD_BYTES) {
      const header = Buffer.alloc(13);
      header.writeUInt16BE(at + RTP_PAYLOAD_BYTES < frame.length ? 0x8060 : 0x80e0, 0);
      header.writeUInt16BE(sequence++ % 65536, 2);
      header.writeUInt32BE((number * 90_000) / fps, 4);
      header.writeUInt32BE(port, 8);
      header.writeUInt8(at === 0 ? 0x10 : 0, 12);
      socket.send([header, frame.subarray(at, at + RTP_PAYLOAD_BYTES)], port, "127.0.0.1");
    }
  }, 1000 / fps);
  owner.after(() => {
    clearInterval(timer);
    socket.close();
  });
}

async function watchJanus(page: Page): Promise<() => Promise<number>> {
  const ask = await attach("streaming");
  const offer = await ask({ request: "watch", id: 1 });
  const connection = await page.evaluateHandle(async (sdp) => {
    const made = new RTCPeerConnection();
    await made.setRemoteDescription({ type: "offer", sdp });
    await made.setLocalDescription();
    return made;
  }, offer.sdp);
  const answer = await connection.evaluate(({ localDescription }) => localDescription?.sdp ?? "");
  await ask({ request: "start" }, { type: "answer", sdp: withoutCandidates(answer) });
  return () =>
    connection.evaluate(async (self) => {
      let frames = 0;
      (await self.getStats()).forEach((each: RTCInboundRtpStreamStats) => {
        if (each.type === "inbound-rtp") frames += each.framesReceived ?? 0;
      });
      return frames;
    });
}

async function janus(owner: Owner, video: Footage): Promise<System> {
  const media = PORTS.map(
    (port) => `{ type = "video"; mid = "${port}"; port = ${port}; pt = 96; codec = "vp8" }`,
  );
  const child = await startJanus(
    owner,
    "streaming",
    `all: { type = "rtp"; id = 1; media = (${media.join()}) }`,
  );
  for (const port of PORTS) {
    sendRtp(owner, port, video);
    await sleep(1000 / video.fps / PORTS.length); // real cameras are not in step
  }
  return { name: "janus", child, addViewer: async () => watchJanus(await openTab(await launch(owner))) };
}

async function tidemesh(owner: Owner, video: Footage): Promise<System> {
  const host = await startMember(owner, "Host", "host");
  const [invitation, cameras] = [await invitationOf(host), new Cameras({ video })];
  for (const port of PORTS)
    await cameras.add(owner, await startMember(owner, `Camera ${port}`, "join", invitation, "--guests", "0"));
  async function addViewer(): Promise<() => Promise<number>> {
    const page = await watchGallery(owner, "chromium", guestLink(invitation), PORTS.length);
    return () => page.evaluate(() => window.sightings.length);
  }
  return { name: "tidemesh", child: host.child, addViewer };
}

function millisecondsUsed({ pid }: ChildProcess): number {
  const tasks = `/proc/${String(pid)}/task`;
  return (
    sum(readdirSync(tasks).map((task) => parseInt(readFileSync(`${tasks}/${task}/schedstat`, "utf8")))) / 1e6
  );
}

await owning(async (owner) => {
  const video = await shoot("320x180", 30, 400);
  const systems = [await janus(owner, video), await tidemesh(owner, video)].map((system) => ({
    ...system,
    viewers: [] as (() => Promise<number>)[],
    withOne: 0,
  }));
  // The first guest also makes its host fetch and check the streams, as any member does.
  for (const count of [1, VIEWERS]) {
    for (const system of systems)
      while (system.viewers.length < count) system.viewers.push(await system.addViewer());
    await sleep(SETTLE_MS);
    await Promise.all(
      systems.map(async (system) => {
        const frames = async (): Promise<number> =>
          sum(await Promise.all(system.viewers.map((had) => had())));
        const [framesBefore, before] = [await frames(), millisecondsUsed(system.child)];
        await sleep(SECONDS * 1000);
        const millicores = (millisecondsUsed(system.child) - before) / SECONDS;
        const fps = ((await frames()) - framesBefore) / SECONDS / count / PORTS.length;
        system.withOne ||= millicores;
        const further = count > 1 ? { for_each_further: (millicores - system.withOne) / (count - 1) } : null;
        report(`${system.name}, ${count} watching`, { fps, millicores, ...further });
      }),
    );
  }
});
