import { spawn } from "node:child_process";
import { test } from "node:test";
import { ADA, enter, launch, openTab, sceneOf } from "./harness/browser";
import { freePort, program, startPair, stop } from "./harness/nodes";
import { sees } from "./harness/senses";

test("H.264 from ffmpeg is shown, even in a browser that can decode but not capture", async (t) => {
  const { host, guestState } = await startPair(t, ADA.name);
  const port = await freePort();
  const encode = `-c:v libx264 -tune zerolatency -g 30 -bsf:v dump_extra -f rtp rtp://127.0.0.1:${port}`;
  const feed = [
    spawn(program("tidemesh"), ["publish", "--state", guestState, "--h264", String(port)]),
    spawn("ffmpeg", ["-v", "error", "-re", "-f", "lavfi", "-i", sceneOf(ADA), ...encode.split(" ")]),
  ];
  t.after(() => Promise.all(feed.map((child) => stop(child, "SIGKILL"))));

  const page = await openTab(await launch(t));
  await page.addInitScript("delete window.VideoEncoder, delete window.MediaStreamTrackGenerator");
  await enter(page, host.page, "Viewer");
  await page.getByText("In this browser you can watch and listen").waitFor();
  await sees(page, ADA);
});
