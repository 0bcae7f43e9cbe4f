import assert from "node:assert/strict";
import { test } from "node:test";
import { ADA, BEN, browserOf, joinAs } from "./harness/browser";
import { type DemoNode, startDemo, statusOf } from "./harness/nodes";
import { hears, sees } from "./harness/senses";
import { eventually } from "./harness/patience";
import { jsonMessage, Tap } from "./harness/tap";

const STATUS = 10;

const mediaReceived = async (node: DemoNode) => (await statusOf(node)).counters.media_bytes_received!;

/** Waits until the node has played three more seconds of video and of speech. */
async function playsOn(node: DemoNode): Promise<void> {
  const played = async (wanted: string) =>
    (await statusOf(node)).streams.find(({ track }) => track === wanted)?.frames_played ?? 0;
  const [video, speech] = [await played("video"), await played("speech")];
  await eventually(
    "the call goes on",
    async () => (await played("video")) > video + 90 && (await played("speech")) > speech + 150,
  );
}

test("two browsers see and hear each other through relays at 2% loss, and carry on when those are killed", async (t) => {
  // Behind symmetric NATs, the lab's network passes nothing between the two. Offices watch nothing.
  const demo = await startDemo(
    t,
    "--speakers 0 --guests 2 --strict-nat --offices 3 --loss 0.02 --deadline-ms 2000",
  );
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  const [toAda, adasAddress] = await Tap.before(t, demo.pages[0]);
  // Ada's node is made to say that every stream takes 64 ms.
  toAda.toPage = (message, notice) => {
    if (notice?.type !== "status") return message;
    const status = JSON.parse(message.subarray(1).toString());
    for (const stream of status.streams) stream.delay_ms = 64;
    return jsonMessage(STATUS, status);
  };
  await Promise.all([joinAs(ada, adasAddress, ADA.name), joinAs(ben, demo.pages[1]!, BEN.name)]);
  const converse = () => Promise.all([sees(ada, BEN), hears(ada, BEN), sees(ben, ADA), hears(ben, ADA)]);
  await converse();

  await ada.keyboard.press("h");
  await ada.getByText(/Their voice takes \d+ ms, of which 64 ms in the network/).waitFor();
  await ada.keyboard.press("Escape");

  // Until one is left, so that no relay which the call began with can be what saves it.
  for (const offices = [...demo.offices]; offices.length > 1; ) {
    const before = await Promise.all(offices.map(mediaReceived));
    await converse();
    const relayed = (await Promise.all(offices.map(mediaReceived))).map((bytes, i) => bytes - before[i]!);
    assert.ok(Math.max(...relayed) > 0, "the call passes through an office");
    const [busiest] = offices.splice(relayed.indexOf(Math.max(...relayed)), 1);

    process.kill(busiest!.pid, "SIGKILL");
    // More than a deadline's worth of new frames, so that what is seen and heard next was sent after the kill.
    await Promise.all(demo.guests.map(playsOn));
    await converse();
  }
});
