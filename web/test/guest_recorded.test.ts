// A recorder tells of a guest's speech that was lost on that guest's own line. Run it with ./isolated.

import { spawn } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BEN, browserOf, joinAs } from "./harness/browser";
import { guestLink, invitationOf, spoilNetwork, startMember } from "./harness/guests";
import { program, scratchFolder, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

interface Stream {
  track: string;
  frames_played: number;
}

await test("a recorder warns when a speaking guest's line has dropped", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
  const flags = ["record", `${scratchFolder()}/call.mp4`, "--state", chair.state];
  const recorder = spawn(program("tidemesh"), flags, { stdio: ["ignore", "ignore", "pipe"] });
  t.after(() => stop(recorder));
  let warnings = "";
  recorder.stderr.on("data", (text: Buffer) => (warnings += text.toString()));
  const speech = async (): Promise<Stream | undefined> => {
    const status = JSON.parse(await tidemesh(chair.state, "status", "--json")) as { streams: Stream[] };
    return status.streams.find(({ track }) => track === "speech");
  };
  const ben = await browserOf(t, BEN);
  await joinAs(ben, guestLink(await invitationOf(chair)), BEN.name);
  await eventually("the guest is heard", async () => (await speech())?.frames_played);

  await t.test("the cut", async (cut) => {
    await spoilNetwork(cut, "ip saddr 198.51.100.1 drop; ip daddr 198.51.100.1 drop");
    await eventually("the guest is given up", async () => !(await speech()));
    await eventually("the recorder says so", () => warnings.includes("lost touch"));
    await sleep(3000); // it speaks on
  });
  await eventually("the recorder names it", () => warnings.includes("their speech did not reach"));
});
