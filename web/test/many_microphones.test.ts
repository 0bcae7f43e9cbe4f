// Among many open microphones, real pages are heard if they are louder. Run it with ./isolated.

import { spawn } from "node:child_process";
import { connect, type Socket } from "node:net";
import { test } from "node:test";
import { request } from "../src/node/messages";
import { ADA, BEN, browserOf, button, CY, enter } from "./harness/browser";
import { guestLink, invitationOf, type MemberNode, startMember } from "./harness/guests";
import { freePort, program, statusOf, stop } from "./harness/nodes";
import { eventually, type Owner } from "./harness/patience";
import { hears, hearsNobody } from "./harness/senses";

const MOST_FETCHED = 16;

/** It sends levels and no sound, so that only the pages are heard. */
function openMicrophone(owner: Owner, node: MemberNode, level: () => number): void {
  const socket: Socket = connect(node.socket)
    .on("error", () => {})
    .resume();
  socket.write(request.hello());
  socket.write(request.setMicrophone(true));
  const timer = setInterval(() => socket.write(request.setSpeechLevel(level())), 200);
  owner.after(() => {
    clearInterval(timer);
    socket.destroy();
  });
}

/** It sends a tone at a constant rate, and no levels. */
async function startFeed(owner: Owner, node: MemberNode): Promise<void> {
  const port = await freePort();
  const tone = `-v error -re -f lavfi -i sine=${CY.hertz} -c:a libopus -b:a 32k -vbr off -f rtp rtp://127.0.0.1:${port}`;
  const feed = [
    spawn(program("tidemesh"), ["publish", "--state", node.state, "--opus", String(port)], {
      stdio: "ignore",
    }),
    spawn("ffmpeg", tone.split(" "), { stdio: "ignore" }),
  ];
  owner.after(() => Promise.all(feed.map((child) => stop(child, "SIGKILL"))));
}

await test("a member, a guest and a feed are heard among many microphones while they are louder", async (t) => {
  const invitation = await invitationOf(await startMember(t, "Chair", "host", "--deadline-ms", "1000"));
  const home = await startMember(t, "Ada", "join", invitation);
  let crowdDb = -70;
  for (let room = 0; room <= MOST_FETCHED; room++)
    openMicrophone(t, await startMember(t, `Room ${room}`, "join", invitation), () => crowdDb);
  const [ada, ben] = [await browserOf(t, ADA), await browserOf(t, BEN)];
  await enter(ada, home.page, ADA.name);
  await enter(ben, guestLink(invitation), BEN.name);
  for (const page of [ada, ben]) await button(page, "Unmute").click();
  await Promise.all([hears(ada, BEN), hears(ben, ADA)]);
  await eventually("few are fetched", async () => (await statusOf(home)).streams.length <= MOST_FETCHED);

  crowdDb = 0;
  await Promise.all([hearsNobody(ada), hearsNobody(ben)]);

  crowdDb = -70;
  await Promise.all([hears(ada, BEN), hears(ben, ADA)]);

  for (const page of [ada, ben]) await button(page, "Mute").click();
  await startFeed(t, await startMember(t, CY.name, "join", invitation));
  await Promise.all([hears(ada, CY), hears(ben, CY)]);
});
