// How long a shared screen takes to become sharp, and what a killed recorder loses: web/run bench/screen.ts
// Five cameras are on, the network loses 2%, and the sharer's camera is on too.

import { join } from "node:path";
import { button, enter, launch, openTab } from "../test/harness/browser";
import { lengthOf } from "../test/harness/movie";
import { scratchFolder, start, startDemo, stop } from "../test/harness/nodes";
import { installSlides } from "../test/harness/slides";
import { owning, report } from "./script";

const SETTLE_MS = 8000;
const GIVE_UP_MS = 40_000;

await owning(async (owner) => {
  const demo = await startDemo(owner, "--speakers 5 --guests 2");
  const [sharer, viewer] = await Promise.all([openTab(await launch(owner)), openTab(await launch(owner))]);
  await sharer.addInitScript(installSlides);
  await Promise.all([enter(sharer, demo.pages[0], "Sharer"), enter(viewer, demo.pages[1]!, "Viewer")]);
  for (const name of ["Health", "Start camera", "Share screen"]) await button(sharer, name).click();

  /** Seconds from now until the viewer's screen is in each of these states, one after the other. */
  async function secondsUntil(...states: string[]): Promise<number[]> {
    const [from, seconds] = [performance.now(), [] as number[]];
    for (const state of states) {
      const reached = viewer.waitForFunction(
        (state) => document.querySelector(`#large .tile${state}`),
        state,
        { polling: 20, timeout: GIVE_UP_MS },
      );
      seconds.push(
        await reached.then(
          () => (performance.now() - from) / 1000,
          () => Infinity,
        ),
      );
    }
    return seconds;
  }
  const SHARP = '[data-picture="sharp"]';

  for (const cap of ["30", "3", "1", "0.5"]) {
    await sharer.getByLabel("Upload cap").fill(cap);
    await sharer.keyboard.press("Enter");
    await sharer.waitForTimeout(SETTLE_MS);
    for (const [name, slide] of [
      ["small print", 0],
      ["a table", 2],
    ] as const) {
      await sharer.evaluate((slide) => window.turnTo(slide), slide);
      const [draft, sharp] = await secondsUntil(`:not(${SHARP})`, SHARP);
      await viewer.reload();
      const [latecomer] = await secondsUntil(SHARP);
      report(`${cap} Mbit/s, ${name}`, { draft_s: draft!, sharp_s: sharp!, latecomer_s: latecomer! });
    }
    console.log(" ", await sharer.locator("#health-camera").textContent());
  }

  for (let run = 0; run < 5; run++) {
    const file = join(scratchFolder(), "killed.mp4");
    const { child } = await start(
      owner,
      "tidemesh",
      ["record", file, "--grid", "--socket", demo.guests[1]!.socket],
      /^Recording/,
    );
    const from = performance.now();
    await viewer.waitForTimeout(5000 + 110 * run);
    const recorded = (performance.now() - from) / 1000;
    await stop(child, "SIGKILL");
    report("kill -9", { recorded_s: recorded, lost_s: recorded - (await lengthOf(file)) });
  }
});
