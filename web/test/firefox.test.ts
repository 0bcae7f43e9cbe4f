// Playwright drives only a Firefox of its own making, so Puppeteer drives Debian's.

import { spawn } from "node:child_process";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import puppeteer from "puppeteer-core";
import type { Frame } from "../src/node/model";
import { ADA, browserOf, joinAs, onPath, tileOf } from "./harness/browser";
import { assertExactAfterLoss } from "./harness/exactness";
import { scratchFolder, startPair, stop } from "./harness/nodes";
import { eventually, type Owner, PATIENCE_MS } from "./harness/patience";
import { hears, installEar } from "./harness/senses";
import { installSlides } from "./harness/slides";
import { Tap } from "./harness/tap";

/** Firefox's audio does not run without a device, so it gets a sound server of its own. Returns its address. */
async function startSoundServer(owner: Owner): Promise<string> {
  const home = scratchFolder();
  const socket = join(home, "socket");
  const modules = [`module-native-protocol-unix auth-anonymous=1 socket=${socket}`, "module-null-sink"];
  const flags = ["-n", "--exit-idle-time=-1", ...modules.map((module) => `--load=${module}`)];
  const child = spawn("pulseaudio", flags, { env: { PATH: process.env.PATH, HOME: home }, stdio: "ignore" });
  owner.after(() => stop(child));
  await eventually("the sound server listens", () => existsSync(socket));
  return `unix:${socket}`;
}

test("Firefox sees and hears, is seen and heard, and shares its screen", async (t) => {
  const { host, guest } = await startPair(t, "Fox");
  const ada = await browserOf(t, ADA);
  const toAda = await Tap.on(ada);
  const frames: Frame[] = [];
  toAda.toPage = (message, notice) => (notice?.type === "frame" && frames.push(notice.frame), message);
  await joinAs(ada, host.page, ADA.name);

  const browser = await puppeteer.launch({
    browser: "firefox",
    executablePath: onPath("firefox-esr"),
    timeout: PATIENCE_MS,
    env: { ...process.env, PULSE_SERVER: await startSoundServer(t) },
    extraPrefsFirefox: { "media.navigator.streams.fake": true, "media.navigator.permission.disabled": true },
  });
  t.after(() => browser.close());
  const fox = await browser.newPage();
  fox.setDefaultTimeout(PATIENCE_MS);
  await fox.evaluateOnNewDocument(installEar);
  await fox.goto(guest.page);
  await fox.waitForFunction(() => document.querySelector<HTMLInputElement>("#name")!.value === "Fox");
  await fox.click("#join .primary");
  for (const key of ["v", "m"] as const) await fox.keyboard.press(key);

  await fox.waitForSelector('.tile[data-picture="live"] canvas');
  await tileOf(ada, "Fox").and(ada.locator('[data-picture="live"]')).waitFor();
  // The note of Firefox's own stand-in for a microphone.
  await hears(ada, { ...ADA, name: "Fox", hertz: 1000 });
  await hears(fox as unknown as Page, ADA);

  // Its encoder is another than Chromium's, so the references that its frames name are checked too.
  const video = () => frames.filter(({ codec }) => codec === "vp8");
  await eventually("a long run has come", () => video().length > 60);
  await ada.reload();
  await eventually("and another key frame", () => video().filter(({ key }) => key).length > 1);
  const before = video().length;
  await eventually("and more", () => video().length > before + 60);
  await assertExactAfterLoss(ada, video());

  await fox.evaluate(installSlides);
  await fox.keyboard.press("s");
  await ada.locator('#large [data-picture="sharp"]').waitFor();
});
