// A real browser on a field line: 128 kbit/s, 600 ms there and back, and 2% loss each way. Four others talk by
// turns, and its own user talks all the time. Its bridge is then killed, again and again.
// web/isolated bench/field_line.ts [SECONDS] [FURTHER PEOPLE] [KBPS]
// BROWSER=firefox takes that. PARTS=screen or PARTS=deaths leaves the other out, and PARTS=none both.
// SPEECH=1 has synthetic speech for the notes. The rates then hold for speech, and the shares mean nothing.
// TRACE=FILE lists each gap in the sound, and keeps the line's packets in that file.

import { copyFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { button, enter, launch, openTab } from "../test/harness/browser";
import { open } from "../test/harness/chairing";
import { addCrowd } from "../test/harness/crowd";
import { guestLink, invitationOf, type MemberNode, startMember } from "../test/harness/guests";
import { stop, tidemesh } from "../test/harness/nodes";
import { eventually } from "../test/harness/patience";
import { busiestKbps, launchSatellite, type Satellite } from "../test/harness/satellite";
import { installSlides, wrongPixels } from "../test/harness/slides";
import { Authority, startWebDoor } from "../test/harness/web_doors";
import {
  type Block,
  BLOCK_MS,
  humInstead,
  keepNotes,
  listenTo,
  microphoneFlag,
  PITCHES,
  talkByTurns,
  TURN_MS,
} from "./field_line/voices";
import { owning, quantile, report, sum } from "./script";

const [seconds = 60, crowd = 0, kbps = 128] = process.argv.slice(2).map(Number);
const { BROWSER, PARTS = "screen deaths", TRACE } = process.env;
const [TALKERS, BRIDGES] = [4, 5];

const hasTalker = ([, voices]: Block): boolean => voices.slice(0, TALKERS).includes(true);
const hasAnswer = ([, voices]: Block): boolean => voices[TALKERS]!;
const percent = (blocks: Block[], holds: typeof hasAnswer): number =>
  (100 * blocks.filter(holds).length) / blocks.length;

function gapsIn(blocks: Block[], holds: typeof hasAnswer): { at: number; ms: number }[] {
  const gaps: { at: number; ms: number }[] = [];
  blocks.forEach((block, i) => {
    if (holds(block)) return;
    if (i === 0 || holds(blocks[i - 1]!)) gaps.push({ at: block[0], ms: 0 });
    gaps.at(-1)!.ms += BLOCK_MS;
  });
  return gaps;
}

// Firefox is not driven by Playwright, so these do without its locators.
const textsOf = (page: Page, selector: string): Promise<string[]> =>
  page.$$eval(selector, (all) => all.flatMap((each) => (each.checkVisibility() ? each.textContent : [])));
const shows = (page: Page, selector: string, text = ""): Promise<unknown> =>
  eventually(`${selector} ${text} is there`, async () =>
    (await textsOf(page, selector)).some((each) => each.includes(text)),
  );
const press = (page: Page, label: string): Promise<unknown> =>
  eventually(`${label} is pressed`, () =>
    page.$$eval(
      "button",
      (all, label) => {
        const found = all.find(
          (each) => each.checkVisibility() && (each.ariaLabel ?? each.textContent).trim().startsWith(label),
        );
        found?.click();
        return !!found;
      },
      label,
    ),
  );

/** Of all stretches since then, wherever they begin. */
function reportRates(line: Satellite, since: number): void {
  for (const way of ["down", "up"] as const) {
    const packets = line.packets().filter((each) => each.way === way && each.at >= since);
    report(`  kbit/s ${way}`, {
      mean: (8 * sum(packets.map(({ bytes }) => bytes))) / (Date.now() - since),
      worst_2_s: busiestKbps(packets, 2000),
      worst_1_s: busiestKbps(packets, 1000),
    });
  }
  if (TRACE) copyFileSync(line.log, TRACE);
  if (TRACE) console.log(`  from ${since} to ${Date.now()}`);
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
  const began = Date.now();
  await meanwhile();
  const [there = [], here = []] = await takeBlocks();
  const turnEnds = there.filter(
    (block, i) =>
      hasTalker(block) &&
      there[i + 50] &&
      there.slice(i + 1, i + 50).every(([, voices]) => !voices[block[1].indexOf(true)]),
  );
  const [deaf, unheard] = [gapsIn(there, hasTalker), gapsIn(here, hasAnswer)];
  report(label, {
    hears_percent: percent(there, hasTalker),
    heard_percent: percent(here, hasAnswer),
    hears_itself_percent: percent(there, hasAnswer),
    longest_deaf_s: Math.max(0, ...deaf.map(({ ms }) => ms)) / 1000,
    longest_unheard_s: Math.max(0, ...unheard.map(({ ms }) => ms)) / 1000,
    behind_s:
      quantile(
        turnEnds.map(([at]) => (at - talkBegan) % TURN_MS),
        0.5,
      ) / 1000,
  });
  for (const [name, gaps] of TRACE ? Object.entries({ deaf, unheard }) : [])
    console.log(`  ${name}:`, gaps.map(({ at, ms }) => `${at % 1e6}+${ms}`).join(" "));
  reportRates(line, began);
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
  const isFirefox = BROWSER === "firefox";
  // The browser's own calls home are not the page's.
  const noOtherNames = "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE call.example.org";
  const flags = [await microphoneFlag(), "--ignore-certificate-errors", noOtherNames];
  const far = await line.home.openBrowser(isFirefox ? "firefox" : "chromium", flags);
  let turnedOnAt = 0;
  report("coming in, s", {
    page: await secondsFor(() => far.goto(isFirefox ? guestLink(invitation) : invitation)),
    offer: await secondsFor(() => press(far, "Use a field line")),
    people: await secondsFor(async () => {
      turnedOnAt = Date.now();
      await far.evaluate(isFirefox ? humInstead : keepNotes, PITCHES[TALKERS]!);
      await far.evaluate(installSlides);
      await far.locator("#name").fill("Ben");
      await far.click("#join .primary");
      await shows(far, ".tile", "Talker");
    }),
  });
  await press(far, "Unmute");
  await press(far, "Health");
  await Promise.all([far, near].map(listenTo));
  await sleep(10_000); // by when a page has settled on its loudspeaker's buffer
  reportRates(line, turnedOnAt);

  const scene = { line, far, near, talkBegan };
  await measure("talking", scene, () => sleep(1000 * seconds));
  console.log(`  the page says: ${await textsOf(far, "#health-verdict-title, #health-connection")}`);
  if (PARTS.includes("screen")) {
    await measure("with a screen and chat", scene, async () => {
      await button(near, "Share screen").click();
      await Promise.all([press(far, "Chat"), open(near, "Chat")]);
      report("  these took, s", {
        blurred_slide: await secondsFor(() => shows(far, "#large .screen canvas")),
        message_in: await secondsFor(() =>
          Promise.all([
            tidemesh(door.state, "chat", "The north road is open"),
            shows(far, "#chat", "north road is open"),
          ]),
        ),
        hand: await secondsFor(() => Promise.all([press(far, "Raise hand"), shows(near, ".tile .hand")])),
        long_message_out: await secondsFor(async () => {
          await far.locator("#chat textarea").fill(`${"Water is short. ".repeat(60)}Over.`);
          await far.keyboard.press("Enter");
          await shows(near, "#chat", "Over.");
        }),
        sharp_after_that: await secondsFor(async () => {
          await shows(far, '#large [data-picture="sharp"]');
          await eventually("the slide is right", async () => (await wrongPixels(far, 1)) === 0);
        }),
      });
    });
    await button(near, "Stop sharing").click();
    await press(far, "Health");
  }
  for (let round = 0; PARTS.includes("deaths") && round < BRIDGES - 2; round++) {
    const { child } = await eventually("it has a bridge", () =>
      textsOf(far, "#health-connection").then(([text]) => bridges.find(({ name }) => text?.includes(name))),
    );
    await measure("its bridge is killed", scene, () => stop(child, "SIGKILL").then(() => sleep(25_000)));
  }
  console.log("since it was turned on");
  reportRates(line, turnedOnAt);
});
