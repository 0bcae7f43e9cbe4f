import { spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { test } from "node:test";
import { ADA, joinAs, launch, openTab, sceneOf } from "./harness/browser";
import { program, startPair, stop } from "./harness/nodes";
import { sees } from "./harness/senses";

async function freePort(): Promise<number> {
  const socket = createSocket("udp4").bind(0, "127.0.0.1");
  await once(socket, "listening");
  const { port } = socket.address();
  socket.close();
  return port;
}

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
  await page.addInitScript(
    "delete window.MediaStreamTrackProcessor, delete window.MediaStreamTrackGenerator",
  );
  await joinAs(page, host.page, "Viewer");
  await page.getByText("In this browser you can watch and listen").waitFor();
  await sees(page, ADA);
});
