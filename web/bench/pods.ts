// Real browsers, each behind a NAT of its own at 2% loss, play a guest's 720p camera through a host whose cap
// could feed half of them. Then the tab that has relayed most is killed. It needs about 16 quiet cores.
// web/isolated bench/pods.ts consent=0 consent=1,firefox=3 ...
// Each argument is one trial. See journal/pods-in-the-page.md.

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { Cameras, shoot } from "../test/harness/cameras";
import { guestLink, invitationOf } from "../test/harness/guests";
import { Home } from "../test/harness/homes";
import { tidemesh } from "../test/harness/nodes";
import type { Owner } from "../test/harness/patience";
import { joinPod, linksOf, sightingsOf } from "../test/harness/pods";
import { buildSendingPage } from "../test/harness/sending_guest";
import { owning, quantile, report, sum } from "./script";

const USUAL = {
  chromium: 12,
  firefox: 2,
  consent: 1,
  forgers: 0,
  kbps: 1200,
  cap: 14_000,
  settle: 15,
  seconds: 20,
};
type Trial = typeof USUAL;
const [DEADLINE_MS, FPS] = [150, 30];
const [GRACE_MS, AFTER_MS] = [2000, 10_000];

async function startCamera(owner: Owner, kbps: number) {
  const [video, sendingPage] = [await shoot("1280x720", FPS, kbps), await buildSendingPage()];
  const shots = video.frames.map((frame, place) => ({ data: frame.toString("base64"), key: place === 0 }));
  const page = await (await Home.build(owner, "cone", 8)).openBrowser("chromium");
  await page.goto(sendingPage);
  return {
    start: (link: string) =>
      page.evaluate((script) => window.sending.start(script), { link, shots, camera: 0, kbps }),
    mark: (): Promise<number> => page.evaluate(() => window.sending.sentAt.length),
    async sent(): Promise<Cameras> {
      const cameras = new Cameras({ video });
      cameras.addSentElsewhere(await page.evaluate(() => window.sending.sentAt));
      return cameras;
    },
  };
}

async function judge(
  label: string,
  pages: Page[],
  sent: () => Promise<Cameras>,
  from: number,
  to: number,
): Promise<void> {
  const sightings = await Promise.all(pages.map(sightingsOf));
  // Only now, so that it has every frame that they have seen.
  const cameras = await sent();
  const verdicts = sightings.map((each) => cameras.judge(each, DEADLINE_MS, [from], [to]));
  const [shares, delays] = [
    verdicts.map(({ shares }) => 100 * shares[0]!),
    verdicts.flatMap(({ delaysMs }) => delaysMs),
  ];
  report(label, {
    "played%": sum(shares) / shares.length,
    "worst%": Math.min(...shares),
    "guests>=98%": shares.filter((share) => share >= 98).length,
    of: shares.length,
    delay_p50: quantile(delays, 0.5),
    delay_p99: quantile(delays, 0.99),
    wrong: sum(verdicts.map(({ wrong, misordered }) => wrong + misordered)),
    late: sum(verdicts.map(({ late }) => late)),
  });
}

async function play(owner: Owner, trial: Trial): Promise<void> {
  const host = await (
    await Home.build(owner, "forwarded", 2)
  ).startMember("Host", "host", "--cap-kbps", `${trial.cap}`);
  const link = await invitationOf(host);
  const camera = await startCamera(owner, trial.kbps);
  const kinds = (["chromium", "firefox"] as const).flatMap((kind) =>
    Array<typeof kind>(trial[kind]).fill(kind),
  );
  const homes: Home[] = [];
  for (const [place] of kinds.entries()) homes.push(await Home.build(owner, "cone", 5 + (place % 5)));
  const pages = await Promise.all(kinds.map((kind, place) => homes[place]!.openBrowser(kind)));
  // They decode all 720 lines, but with no graphics card it is drawing them that takes the cores.
  for (const page of pages)
    await (page.setViewportSize ?? Reflect.get(page, "setViewport")).call(page, { width: 400, height: 400 });
  await Promise.all(
    pages.map((page, place) => joinPod(page, `Guest ${place}`, guestLink(link), trial.consent > 0)),
  );
  await camera.start(link);
  await sleep(1000 * trial.settle);

  for (const page of pages.slice(0, trial.forgers)) await page.evaluate(() => window.behave("forges"));
  const began = await camera.mark();
  await sleep(1000 * trial.seconds);
  const calmUntil = await camera.mark();
  await sleep(2 * DEADLINE_MS);
  const links = await Promise.all(pages.map(linksOf));
  console.log((await tidemesh(host.state, "status")).match(/Upload.*/)![0]);
  console.log(
    links.map(({ open, sent }, place) => `${kinds[place]![0]}:${open}/${sent}`).join(" "),
    "(links/copies sent)",
  );

  const busiest = links.findIndex(({ sent }) => sent === Math.max(...links.map((each) => each.sent)));
  const [others, pids] = [pages.filter((_, place) => place !== busiest), await homes[busiest]!.pids()];
  await judge("calm", pages, camera.sent, began, calmUntil);
  await sleep(GRACE_MS);
  const killed = await camera.mark();
  for (const pid of pids) process.kill(pid, "SIGKILL");
  const [graced, ended] = [await sleep(GRACE_MS).then(camera.mark), await sleep(AFTER_MS).then(camera.mark)];
  await sleep(2 * DEADLINE_MS);
  await judge("2 s after the kill", others, camera.sent, killed, graced);
  await judge("the next 10 s", others, camera.sent, graced, ended);
}

for (const words of process.argv.length > 2 ? process.argv.slice(2) : ["consent=1"]) {
  const given = words
    .split(",")
    .map((pair) => pair.split("="))
    .map(([name, value]) => [name, Number(value)]);
  console.log(words);
  await owning((owner) => play(owner, { ...USUAL, ...Object.fromEntries(given) }));
}
