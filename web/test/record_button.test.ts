import assert from "node:assert/strict";
import { readdirSync, readFileSync, statSync, writeFileSync, rmSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { assertAccessible } from "./harness/accessibility";
import { ADA, browserOf, button, enter, joinAs } from "./harness/browser";
import { press } from "./harness/chairing";
import { execute, scratchFolder, start, startNode, startPair, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

void test("the Record button", async (t) => {
  const videos = join((process.env.HOME = scratchFolder()), "Videos");
  const { host, guest, hostState, guestState } = await startPair(t);
  const ada = await browserOf(t, ADA);
  const ben = await ada.context().newPage();
  await joinAs(ada, host.page, ADA.name);
  await enter(ben, guest.page, "Ben");

  await t.test("says why it cannot record", async () => {
    writeFileSync(videos, "");
    await press(ben, "Record");
    const notice = ben.locator(".notice", { hasText: `Tidemesh cannot record: cannot make ${videos}` });
    await notice.getByRole("button").click();
    await press(ben, "Record");
    await notice.waitFor();
    rmSync(videos);
  });

  await t.test("is not needed for a stream, of which everybody is told too", async () => {
    const flags = ["record", `${scratchFolder()}/call.m3u8`, "--height", "360", "--state", guestState];
    const { child } = await start(t, "tidemesh", flags, /Streaming/);
    await ada
      .getByTitle(/streamed live by .*Ben/)
      .getByText("Live")
      .waitFor();
    await stop(child);
    await ada.locator("#recording").waitFor({ state: "hidden" });
  });

  await t.test("records in everybody's sight, through a reload, to a file that plays", async () => {
    await press(ben, "Record");
    await ada.locator("#recording").waitFor();
    await ben.reload();
    await button(ben, "Stop recording").waitFor();
    await assertAccessible(ben);
    const file = join(videos, await eventually("there is a file", () => readdirSync(videos)[0]));
    const peak = async (): Promise<number> => {
      const { stderr } = await execute("ffmpeg", [
        "-i",
        file,
        "-vn",
        "-af",
        "volumedetect",
        "-f",
        "null",
        "-",
      ]);
      assert.match(stderr, /Video: h264/);
      return Number(/max_volume: (\S+)/.exec(stderr)?.[1]);
    };
    await eventually(
      "her voice is in it",
      async () => statSync(file).size > 0 && (await peak().catch(() => NaN)) > -40,
    );
    await press(ben, "Stop recording");
    await ben.getByText(`The recording is saved as ${file}`).waitFor();
    await ada.locator("#recording").waitFor({ state: "hidden" });
    assert((await peak()) > -40);
  });

  await t.test("stops when its user leaves", async () => {
    await press(ben, "Record");
    await ada.locator("#recording").waitFor();
    await button(ben, "Stop recording").waitFor();
    await press(ben, "Leave");
    await ben.getByText("The recording is saved").waitFor();
    assert.equal(readdirSync(videos).length, 2);
    await eventually("his visit is over", async () =>
      /Ben.*,left/.test(await tidemesh(hostState, "attendance").catch(() => "")),
    );
  });

  await t.test("shows in a tab that was open before, and is stopped by Leave there", async () => {
    await button(ben, "Join meeting").click();
    const other = await ben.context().newPage();
    await enter(other, guest.page, "Ben");
    await press(other, "Record");
    await button(ben, "Stop recording").waitFor();
    await other.close();
    await press(ben, "Leave");
    await ada.locator("#recording").waitFor({ state: "hidden" });
  });

  await t.test(
    "does not claim to record while its node is gone, and names the file afterwards",
    async (t) => {
      await button(ben, "Join meeting").click();
      await press(ben, "Record");
      await ben.getByText("Recording to").waitFor();
      await stop(guest.child, "SIGKILL");
      await ben.getByText("Recording to").waitFor({ state: "hidden" });
      await startNode(t, guestState, "join");
      await ben.getByText(`Anything that it had is in ${videos}`).waitFor();
    },
  );

  await t.test("tells of a recording that broke off while the page was closed", async () => {
    await press(ada, "Record");
    await button(ada, "Stop recording").waitFor();
    await ada.goto("about:blank");
    const recorder = () => readFileSync(`/proc/${host.child.pid}/task/${host.child.pid}/children`, "utf8");
    process.kill(Number(await eventually("it runs", recorder)), "SIGKILL");
    await ada.goto(host.page);
    await ada.getByText("The recording has broken off").waitFor();
  });
});
