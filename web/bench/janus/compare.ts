// Started by bench/janus.sh. Four people in three cities all send and watch, and the first one talks.
// One well-connected machine in Miami is Janus's server, or in Tidemesh a member who watches nothing.

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { joinAs } from "../../test/harness/browser";
import { startDemo, statusOf } from "../../test/harness/nodes";
import type { Owner } from "../../test/harness/patience";
import { owning, report, sum } from "../script";
import { watchPictures } from "../studio";
import { OTHERS_TILES, scorePictures, studioTab } from "../viewing";
import { publish, subscribe } from "./client";
import { Path } from "./path";
import { startJanus } from "./server";

const [SECONDS, ROUNDS] = [Number(process.argv[2] ?? 30), Number(process.argv[3] ?? 3)];
const WARM_UP_MS = 15_000;
// From each guest of lab/demo/stage.cpp to its first office: both last miles, and half the cities' round trip.
const ONE_WAY_MS = [9, 23, 26, 9];

interface Call {
  tiles: string;
  /** By each machine, so far. */
  offeredBytes(): Promise<number[]>;
}

async function janus(owner: Owner, pages: Page[], loss: number): Promise<Call> {
  await startJanus(owner);
  const paths = ONE_WAY_MS.map((ms) => new Path(owner, ms, loss));
  const ids = pages.map((_, i) => i + 1);
  for (const page of pages) {
    await page.route("**", (route) => route.fulfill({ contentType: "text/html", body: "<body>" }));
    await page.goto("http://localhost/");
  }
  await Promise.all(pages.map((page, i) => publish(page, paths[i]!, ids[i]!)));
  await sleep(2000); // Janus finishes its half of each handshake after the browser
  await Promise.all(
    pages.map((page, i) =>
      subscribe(
        page,
        paths[i]!,
        ids.filter((id) => id !== ids[i]),
      ),
    ),
  );
  const offered = paths.map((path) => path.offeredBytes);
  return {
    tiles: "video",
    offeredBytes: async () => [
      sum(offered.map(({ janus }) => janus)),
      ...offered.map(({ browser }) => browser),
    ],
  };
}

async function tidemesh(owner: Owner, pages: Page[], loss: number): Promise<Call> {
  const demo = await startDemo(owner, `--speakers 0 --offices 1 --guests ${pages.length} --loss ${loss}`);
  await Promise.all(pages.map((page, i) => joinAs(page, demo.pages[i]!, `Guest ${i}`)));
  const sent = ({ counters }: { counters: Record<string, number> }) =>
    sum(Object.keys(counters).map((name) => (name.startsWith("sent_") ? counters[name]! : 0)));
  return {
    tiles: OTHERS_TILES,
    offeredBytes: async () => (await Promise.all([...demo.offices, ...demo.guests].map(statusOf))).map(sent),
  };
}

async function measure(owner: Owner, system: typeof janus, loss: number): Promise<void> {
  const pages = await Promise.all(ONE_WAY_MS.map((_, i) => studioTab(owner, i === 0)));
  const call = await system(owner, pages, loss);
  await sleep(WARM_UP_MS);
  const before = await call.offeredBytes();
  await Promise.all(pages.map((page) => page.evaluate(watchPictures, call.tiles)));
  await sleep(SECONDS * 1000);
  const seen = await Promise.all(pages.map((page) => page.evaluate(() => window.pictures)));
  const kbps = (await call.offeredBytes()).map((bytes, i) => ((bytes - before[i]!) * 8) / SECONDS / 1000);
  // A camera that was never seen counts as frozen throughout.
  const streams = seen.flatMap((pictures) => pages.slice(1).map((_, place) => pictures[place] ?? []));
  report(`${system.name}, ${loss * 100}% loss`, {
    ...scorePictures(streams, SECONDS),
    busiest_kbps: Math.max(...kbps),
    all_kbps: sum(kbps),
  });
}

for (let round = 0; round < ROUNDS; round++) {
  for (const loss of [0, 0.02, 0.05]) {
    for (const system of [janus, tidemesh]) await owning((owner) => measure(owner, system, loss));
  }
}
