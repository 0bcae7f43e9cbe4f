// A recorder tells of a guest's speech that was lost on that guest's own line. Run it with ./isolated.

import { spawn } from "node:child_process";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { BEN, browserOf, joinAs } from "./harness/browser";
import { guestLink, invitationOf, spoilNetwork, startMember } from "./harness/guests";
import { program, scratchFolder, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

interface Stream {
  track: string;
  frames_played: number;
}

/** Returns what gives its warnings so far. */
function record(t: TestContext, state: string): () => string {
  const flags = ["record", `${scratchFolder()}/call.mp4`, "--state", state];
  const recorder = spawn(program("tidemesh"), flags, { stdio: ["ignore", "ignore", "pipe"] });
  t.after(() => stop(recorder));
  let warnings = "";
  recorder.stderr.on("data", (text: Buffer) => (warnings += text.toString()));
  return () => warnings;
}

async function speechAt(state: string): Promise<Stream | undefined> {
  const status = JSON.parse(await tidemesh(state, "status", "--json")) as { streams: Stream[] };
  return status.streams.find(({ track }) => track === "speech");
}

await test("a recorder warns when a speaking guest's line has dropped", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
  const warnings = record(t, chair.state);
  const ben = await browserOf(t, BEN);
  await joinAs(ben, guestLink(await invitationOf(chair)), BEN.name);
  await eventually("the guest is heard", async () => (await speechAt(chair.state))?.frames_played);

  await t.test("the cut", async (cut) => {
    await spoilNetwork(cut, "ip saddr 198.51.100.1 drop; ip daddr 198.51.100.1 drop");
    await eventually("the guest is given up", async () => !(await speechAt(chair.state)));
    await eventually("the recorder says so", () => warnings().includes("lost touch"));
    await sleep(3000); // it speaks on
  });
  await eventually("the recorder names it", () => warnings().includes("their speech did not reach"));
});

for (const frozenMs of [2500, 1000])
  await test(`and when a speaking guest's page has frozen for ${frozenMs} ms`, async (t) => {
    const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
    const warnings = record(t, chair.state);
    const ben = await browserOf(t, BEN);
    await joinAs(ben, guestLink(await invitationOf(chair)), BEN.name);
    await eventually("the guest is heard", async () => (await speechAt(chair.state))?.frames_played);
    await ben.evaluate((ms) => {
      for (const until = performance.now() + ms; performance.now() < until; );
    }, frozenMs);
    await eventually("the recorder names it", () => warnings().includes("their speech did not reach"));
  });
