// A page on a small computer, in a meeting of 40 cameras and one voice at 2% loss, with its own camera and microphone on:
// web/isolated bench/laptop.ts CASE...     A case is BROWSER:ROLE:CORES:VIEW, such as chromium:guest:1:gallery.
// ROLE is guest or member. VIEW is speaker, gallery, or all: the gallery with no shedding. Add :effects for
// noise suppression and background blur, or :usual to keep the page from the small audio buffer.
// The browser, and a member's node, get the last cores that this script may use, and the meeting gets all but two.
// $CAMERA and $MICROPHONE name a .y4m and a .wav for Chromium's devices. $SCREENSHOTS names a folder.

import { spawn } from "node:child_process";
import { setPriority } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import puppeteer, { type Page as Tab } from "puppeteer-core";
import { shoot } from "../test/harness/cameras";
import { openFirefox } from "../test/harness/firefox";
import { CAMERAS, startGallery } from "../test/harness/gallery";
import { invitationOf, LOSE_2_PERCENT, spoilNetwork, startMember } from "../test/harness/guests";
import { stop } from "../test/harness/nodes";
import type { Owner } from "../test/harness/patience";
import { installEar } from "../test/harness/senses";
import { installNoteMeter } from "../test/harness/voices";
import { confine, confined, CORES } from "./cores";
import { browserSeconds } from "./processor";
import { owning, quantile, report } from "./script";
import { busiestThreads, threadSeconds } from "./threads";

const SECONDS = Number(process.env.SECONDS_MEASURED ?? 20);
const SETTLE_MS = 10_000;
const VIEWPORT = { width: 1366, height: 768 };

/** Runs in the page. Counts the refreshes of the screen at which each canvas had been painted anew. */
function countPaintings(): void {
  const painted = new Set<HTMLCanvasElement>();
  const draw = CanvasRenderingContext2D.prototype.drawImage;
  const count = () => {
    for (const canvas of painted) Reflect.set(canvas, "shown", (Reflect.get(canvas, "shown") ?? 0) + 1);
    painted.clear();
  };
  CanvasRenderingContext2D.prototype.drawImage = function (
    this: CanvasRenderingContext2D,
    ...given: unknown[]
  ) {
    if (painted.size === 0) requestAnimationFrame(count);
    painted.add(this.canvas);
    Reflect.apply(draw, this, given);
  };
}

/** Runs in the page. What each other person's tile has put on the screen, and what was heard. */
function readPage() {
  const pictures = document.querySelectorAll(".tile :is(video, canvas):not(.mirrored)");
  const shown = [...pictures].map((each) => {
    const quality = each instanceof HTMLVideoElement ? each.getVideoPlaybackQuality() : null;
    const count = quality
      ? quality.totalVideoFrames - quality.droppedVideoFrames
      : Reflect.get(each, "shown");
    return [each.closest(".tile")!.querySelector(".name")!.textContent!, Number(count ?? 0)] as const;
  });
  const says = ["#summary", "#notices"].map((each) => document.querySelector<HTMLElement>(each)!.innerText);
  return {
    at: performance.now(),
    shown,
    heardMs: window.noteHeardMs,
    bufferMs: 1000 * ((window.ear?.context as AudioContext | undefined)?.baseLatency ?? NaN),
    says: says.join(" ").replace(/\s+/g, " "),
  };
}

async function openBrowser(owner: Owner, name: string, cores: number[]): Promise<Page> {
  const executablePath = confined(name === "firefox" ? "firefox-esr" : name, cores);
  const scripts = [installNoteMeter, countPaintings];
  // A driver that is told of each message on the page's WebSocket takes a tenth of a core for that.
  const options = { executablePath, defaultViewport: VIEWPORT, networkEnabled: false };
  if (name === "firefox") {
    const fox = await openFirefox(owner, options);
    for (const script of scripts) await fox.evaluateOnNewDocument(script);
    return fox as unknown as Page;
  }
  const { CAMERA, MICROPHONE } = process.env;
  const devices = [
    ...(CAMERA ? [`--use-file-for-fake-video-capture=${CAMERA}`] : []),
    ...(MICROPHONE ? [`--use-file-for-fake-audio-capture=${MICROPHONE}`] : []),
  ];
  const args = [
    "--no-sandbox",
    "--use-fake-device-for-media-stream",
    "--use-fake-ui-for-media-stream",
    ...devices,
  ];
  const browser = await puppeteer.launch({ ...options, args });
  owner.after(() => browser.close());
  const page = await browser.newPage();
  await page.setBypassCSP(true);
  for (const script of [installEar, ...scripts]) await page.evaluateOnNewDocument(script);
  return page as unknown as Page;
}

async function measure(label: string, page: Page): Promise<void> {
  const [before, seconds, threads] = [await page.evaluate(readPage), browserSeconds().all, threadSeconds()];
  await sleep(SECONDS * 1000);
  const [cores, threadsAfter] = [(browserSeconds().all - seconds) / SECONDS, threadSeconds()];
  const after = await page.evaluate(readPage);
  const [ms, earlier] = [after.at - before.at, new Map(before.shown)];
  const fps = after.shown.map(([name, count]) => (1000 * (count - (earlier.get(name) ?? 0))) / ms);
  report(label, {
    cores,
    speech_percent: (100 * (after.heardMs - before.heardMs)) / ms,
    buffer_ms: (before.bufferMs + after.bufferMs) / 2,
    tiles: fps.length,
    tiles_at_14: fps.filter((each) => each >= 14).length,
    fps_median: quantile(fps, 0.5),
    fps_lowest: quantile(fps, 0),
    fps_highest: quantile(fps, 1),
  });
  report("  threads", busiestThreads(threads, threadsAfter, SECONDS));
  console.log(`  it says: ${after.says}`);
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${label}.png`) });
}

await owning(async (owner) => {
  await confine(process.pid, CORES.slice(0, -2));
  await spoilNetwork(owner, LOSE_2_PERCENT);
  const reels = { video: await shoot("640x360", 30, 400), thumbnail: await shoot("320x180", 15, 60) };
  // The first camera is the talker's, which a page would send sharp.
  const sharp = { ...reels, video: await shoot("1280x720", 30, 400, "vp9") };
  const { link, offices, sources } = await startGallery(owner, reels, 150, CAMERAS, sharp);
  const talker = spawn("./run", ["bench/talker.ts", sources[0]!.socket], { stdio: "inherit" });
  owner.after(() => stop(talker));
  // In a real meeting the silent cameras are on other computers, and never keep the voice from a core.
  for (const { child } of sources.slice(1)) setPriority(child.pid!, 10);
  for (const label of process.argv.slice(2))
    await owning(async (owner) => {
      const [browser, role, count, view, extra] = label.split(":") as [
        string,
        string,
        string,
        string,
        string?,
      ];
      const cores = CORES.slice(-Number(count));
      const invitation = await invitationOf(offices[0]!);
      const node =
        role === "member" ? await startMember(owner, "Laptop", "join", invitation, "--guests", "0") : null;
      if (node) await confine(node.child.pid!, cores);
      const page = await openBrowser(owner, browser, cores);
      if (extra === "usual")
        await (page as unknown as Tab).evaluateOnNewDocument("delete AudioContext.prototype.playbackStats");
      await page.goto(node?.page ?? link);
      const choices = {
        view: view === "speaker" ? view : "gallery",
        fitsComputer: view !== "all",
        suppressesNoise: extra === "effects",
        blursBackground: extra === "effects",
      };
      await page.evaluate(
        (choices) => choices.forEach(([key, value]) => localStorage.setItem(key, JSON.stringify(value))),
        Object.entries(choices),
      );
      await page.reload();
      await page.waitForSelector("#lobby:not([hidden]) #name");
      await sleep(3000);
      await page.type("#name", "Laptop");
      await page.keyboard.press("Enter");
      await page.waitForSelector("#meeting:not([hidden])");
      for (const key of ["v", "m"]) await page.keyboard.press(key);
      await sleep(SETTLE_MS);
      await measure(label, page);
    });
});
