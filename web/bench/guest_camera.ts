// How long a camera's frames take from a browser to its host, beyond the path, by a recorded encoder's frame sizes.
// web/isolated bench/guest_camera.ts browser=firefox,rtt=60 carrier=rtp,loss=0 ...
// Each argument is one trial. `carrier=rtp` is the rival: the browser's own RTP sender, to a second browser, and
// `floor` then tells it the least rate that its estimate may have. See journal/guest-camera-carrier.md.

import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { readNotices, request } from "../src/node/messages";
import { launch, openTab } from "../test/harness/browser";
import { invitationOf, type MemberNode, spoilNetwork } from "../test/harness/guests";
import { Home } from "../test/harness/homes";
import { execute, scratchFolder, startNode } from "../test/harness/nodes";
import type { Owner } from "../test/harness/patience";
import { buildSendingPage } from "../test/harness/sending_guest";
import type { Shot } from "../test/harness/sending_page";
import type { Arrival } from "./guest_camera/page";
import { owning, quantile, report } from "./script";

const USUAL = {
  browser: "chromium",
  carrier: "guest",
  rtt: 30,
  loss: 2,
  kbps: 1200,
  up: 0,
  floor: 0,
  seconds: 20,
};
type Trial = typeof USUAL;
const HOST = "11.0.0.250";
const TRACE_KBPS = 400;
const SETTLE_MS = 3000;

function shotsAt(kbps: number): Shot[] {
  const rows = readFileSync("../lab/traces/headset-vp8.csv", "utf8").trim().split("\n").slice(1);
  return rows
    .map((row) => row.split(","))
    .map(([bytes, key]) => ({ data: Math.round((Number(bytes) * kbps) / TRACE_KBPS), key: key === "1" }));
}

/** Starts the camera, and returns what reads its frames' arrivals. */
type Carrier = (owner: Owner, camera: Page, trial: Trial) => Promise<() => Promise<Arrival[]>>;

const asGuest: Carrier = async (owner, camera, { kbps }) => {
  const state = scratchFolder();
  await startNode(owner, state, "host", "--cap-kbps", "100000", "--listen", `${HOST}:7400`);
  const link = await invitationOf({ state } as MemberNode);
  const script = { link, shots: shotsAt(kbps), camera: 0, kbps };
  const source = await camera.evaluate((given) => window.sending.start(given), script);
  const socket = connect(join(state, "api.sock"));
  owner.after(() => socket.destroy());
  socket.write(Buffer.concat([request.hello(), request.watch([{ source, small: false }])]));
  const dates = new Map<number, number>();
  let unread = Buffer.alloc(0);
  socket.on("data", (more) => {
    unread = Buffer.concat([unread, more]);
    while (unread.length >= 4 && unread.length >= 4 + unread.readUInt32LE()) {
      const [notice] = readNotices(unread.subarray(0, 4 + unread.readUInt32LE()));
      unread = unread.subarray(4 + unread.readUInt32LE());
      if (notice?.type !== "frame") continue;
      const { data } = notice.frame;
      dates.set(Buffer.from(data).readUInt32BE(data.length - 4), Date.now());
    }
  });
  return async () => {
    const sentAt = await camera.evaluate(() => window.sending.sentAt);
    return [...dates].map(([number, date]) => [number, date - sentAt[number]!]);
  };
};

const byRtp: Carrier = async (owner, camera, { kbps, floor }) => {
  const host = await openTab(await launch(owner, ["--disable-features=WebRtcHideLocalIpsWithMdns"]));
  await host.goto(page);
  const offer = await camera.evaluate((shots) => window.trial.offerRtp(shots), shotsAt(kbps));
  const answer = await host.evaluate((sdp) => window.trial.answerRtp(sdp), offer);
  const hint = `$&a=fmtp:$1 x-google-min-bitrate=${floor};x-google-start-bitrate=${floor}\r\n`;
  const told = floor ? answer.replace(/a=rtpmap:(\d+) VP8\/90000\r\n/, hint) : answer;
  await camera.evaluate((sdp) => window.trial.acceptRtp(sdp), told);
  return () => host.evaluate(() => window.trial.arrivals);
};

async function play(owner: Owner, name: string, trial: Trial): Promise<void> {
  const home = await Home.build(owner, "cone", trial.rtt / 2);
  await execute("ip", ["address", "replace", `${HOST}/24`, "dev", "internet"]);
  await spoilNetwork(
    owner,
    `iifname internet meta l4proto udp numgen random mod 1000 < ${trial.loss * 10} drop`,
  );
  await spoilNetwork(owner, "iifname internet meta l4proto tcp drop");
  if (trial.up) await home.narrow("up", trial.up);
  const camera = await home.openBrowser(trial.browser as "chromium" | "firefox");
  await camera.goto(page);
  const read = await (trial.carrier === "rtp" ? byRtp : asGuest)(owner, camera, trial);
  const countAfter = (ms: number): Promise<number> =>
    sleep(ms).then(() => camera.evaluate(() => window.sending.sentAt.length));
  const [from, to] = [await countAfter(SETTLE_MS), await countAfter(trial.seconds * 1000)];
  await sleep(500);
  // RTP can deliver a frame twice.
  const arrivals = [...new Map((await read()).reverse())].filter(([number]) => number >= from && number < to);
  const shots = shotsAt(trial.kbps);
  const extra = (some: Arrival[]): number[] => some.map(([, ms]) => ms - trial.rtt / 2);
  const within = (ms: number): number =>
    (100 * extra(arrivals).filter((each) => each <= ms).length) / Math.max(to - from, trial.seconds * 30);
  const keys = extra(arrivals.filter(([number]) => shots[number % shots.length]!.key));
  report(name, {
    fps: (to - from) / trial.seconds,
    within_20_ms: within(20),
    within_50_ms: within(50),
    p50_ms: quantile(extra(arrivals), 0.5),
    p99_ms: quantile(extra(arrivals), 0.99),
    key_p50_ms: quantile(keys, 0.5),
    key_most_ms: quantile(keys, 1),
    target_kbps: await camera.evaluate(() => window.sending.targetKbps),
  });
}

const page = await buildSendingPage("bench/guest_camera/page.ts");
for (const name of process.argv.slice(2)) {
  const pairs = name.split(",").map((pair) => pair.split("="));
  const asked = Object.fromEntries(
    pairs.map(([key, value]) => [key, isNaN(Number(value)) ? value : Number(value)]),
  );
  await owning((owner) => play(owner, name, { ...USUAL, ...asked }));
}
