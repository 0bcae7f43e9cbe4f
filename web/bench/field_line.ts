// A real browser on a field line: 128 kbit/s, 600 ms there and back, and 2% loss each way. Four others talk by
// turns, and its own user talks all the time. Its bridge is then killed, again and again.
// web/isolated bench/field_line.ts [SECONDS] [FURTHER PEOPLE] [KBPS]

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { button, enter, launch, openTab } from "../test/harness/browser";
import { open } from "../test/harness/chairing";
import { addCrowd } from "../test/harness/crowd";
import { invitationOf, type MemberNode, startMember } from "../test/harness/guests";
import { stop, tidemesh } from "../test/harness/nodes";
import { eventually } from "../test/harness/patience";
import { launchSatellite, type Satellite } from "../test/harness/satellite";
import { installSlides, reads } from "../test/harness/slides";
import { Authority, startWebDoor } from "../test/harness/web_doors";
import {
  type Block,
  BLOCK_MS,
  keepNotes,
  listenTo,
  microphoneFlag,
  talkByTurns,
  TURN_MS,
} from "./field_line/voices";
import { owning, quantile, report } from "./script";

const [seconds = 60, crowd = 0, kbps = 128] = process.argv.slice(2).map(Number);
const [TALKERS, BRIDGES] = [4, 5];

const hasTalker = ([, voices]: Block): boolean => voices.slice(0, TALKERS).includes(true);
const hasAnswer = ([, voices]: Block): boolean => voices[TALKERS]!;
const percent = (blocks: Block[], holds: typeof hasAnswer): number =>
  (100 * blocks.filter(holds).length) / blocks.length;

function longestGapS(blocks: Block[], holds: typeof hasAnswer): number {
  let run = 0;
  return (
    (blocks.reduce((most, block) => Math.max(most, (run = holds(block) ? 0 : run + 1)), 0) * BLOCK_MS) / 1000
  );
}

async function secondsFor(work: () => Promise<unknown>): Promise<number> {
  const began = performance.now();
  await work();
  return (performance.now() - began) / 1000;
}

interface Scene {
  line: Satellite;
  far: Page;
  near: Page;
  talkBegan: number;
}

async function measure(
  label: string,
  { line, far, near, talkBegan }: Scene,
  meanwhile: () => Promise<unknown>,
): Promise<void> {
  const takeBlocks = (): Promise<Block[][]> =>
    Promise.all([far, near].map((page) => page.evaluate(() => window.blocks.splice(0))));
  await takeBlocks();
  const counts = [{ ...line.bytes(), at: performance.now() }];
  const timer = setInterval(() => counts.push({ ...line.bytes(), at: performance.now() }), 1000);
  await meanwhile().finally(() => clearInterval(timer));
  const [there = [], here = []] = await takeBlocks();
  const turnEnds = there.filter(
    (block, i) =>
      hasTalker(block) &&
      there[i + 50] &&
      there.slice(i + 1, i + 50).every(([, voices]) => !voices[block[1].indexOf(true)]),
  );
  report(label, {
    hears_percent: percent(there, hasTalker),
    heard_percent: percent(here, hasAnswer),
    hears_itself_percent: percent(there, hasAnswer),
    longest_deaf_s: longestGapS(there, hasTalker),
    longest_unheard_s: longestGapS(here, hasAnswer),
    behind_s:
      quantile(
        turnEnds.map(([at]) => (at - talkBegan) % TURN_MS),
        0.5,
      ) / 1000,
  });
  for (const way of ["down", "up"] as const) {
    const most = (span: number): number =>
      Math.max(
        ...counts.slice(span).map((to, i) => (8 * (to[way] - counts[i]![way])) / (to.at - counts[i]!.at)),
      );
    report(`  kbit/s ${way}`, { mean: most(counts.length - 1), worst_5_s: most(5), worst_1_s: most(1) });
  }
}

await owning(async (owner) => {
  const door = await startWebDoor(
    owner,
    await Authority.found(),
    "call.example.org",
    "host",
    "--guests",
    "0",
  );
  const invitation = await invitationOf(door);
  const join = (name: string, ...flags: string[]): Promise<MemberNode> =>
    startMember(owner, name, "join", invitation, ...flags);
  const several = (count: number, name: string, ...flags: string[]): Promise<MemberNode[]> =>
    Promise.all(Array.from({ length: count }, (_, i) => join(`${name} ${i}`, ...flags)));
  const talkBegan = await talkByTurns(owner, await several(TALKERS, "Talker", "--guests", "0"));
  const bridges = await several(BRIDGES, "Bridge");
  await addCrowd(owner, invitation, crowd, { messages: 200 });
  const near = await openTab(await launch(owner));
  await (await near.context().newCDPSession(near)).send("Page.setBypassCSP", { enabled: true });
  await near.addInitScript(installSlides);
  await enter(near, (await join("Ada", "--guests", "0")).page, "Ada");

  const line = await launchSatellite(owner, kbps);
  const far = await line.home.openBrowser("chromium", [
    await microphoneFlag(),
    "--ignore-certificate-errors",
  ]);
  for (const script of [keepNotes, installSlides]) await far.addInitScript(script);
  report("coming in, s", {
    page: await secondsFor(() => far.goto(invitation)),
    offer: await secondsFor(() => button(far, "Use a field line").click()),
    people: await secondsFor(async () => {
      await far.getByLabel("Your name").fill("Ben");
      await button(far, "Join meeting").click();
      await far.locator(".tile", { hasText: "Talker" }).first().waitFor();
    }),
  });
  await button(far, "Unmute").click();
  await open(far, "Health");
  await sleep(10_000); // by when a page has settled on its loudspeaker's buffer
  await Promise.all([far, near].map(listenTo));

  const scene = { line, far, near, talkBegan };
  await measure("talking", scene, () => sleep(1000 * seconds));
  console.log(`  the page says: ${await far.locator("#health-verdict-title").innerText()}`);
  await measure("with a screen and chat", scene, async () => {
    await button(near, "Share screen").click();
    report("a slide and a message, s", {
      first_seen: await secondsFor(() => far.locator("#large .screen canvas").last().waitFor()),
      message: await secondsFor(async () => {
        await open(far, "Chat");
        await Promise.all([
          tidemesh(door.state, "chat", "The north road is open"),
          far.locator("#chat").getByText("north road is open").waitFor(),
        ]);
      }),
      sharp_after_that: await secondsFor(() => reads(far, 1)),
    });
  });
  await button(near, "Stop sharing").click();
  await open(far, "Health");
  for (let round = 0; round < BRIDGES - 2; round++) {
    const said = far.locator("#health-connection");
    const { child } = await eventually("it has a bridge", () =>
      said.innerText().then((text) => bridges.find(({ name }) => text.includes(name))),
    );
    await measure("its bridge is killed", scene, () => stop(child, "SIGKILL").then(() => sleep(25_000)));
  }
});
