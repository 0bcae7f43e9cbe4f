// Debian's Firefox, by WebDriver BiDi. Puppeteer does all that there, and Playwright most.

import { spawn } from "node:child_process";
import { existsSync } from "node:fs";
import { join } from "node:path";
import playwright, { type Browser, type BrowserType } from "playwright-core";
import puppeteer, { type LaunchOptions, type Page } from "puppeteer-core";
import { onPath } from "./browser";
import { scratchFolder, stop } from "./nodes";
import { eventually, type Owner, PATIENCE_MS } from "./patience";
import { installEar } from "./senses";

const MADE_UP_DEVICES = { "media.navigator.streams.fake": true, "media.navigator.permission.disabled": true };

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

/** A blank tab, with Firefox's own stand-ins for a camera and a microphone. */
export async function openFirefox(owner: Owner, options: LaunchOptions = {}): Promise<Page> {
  const browser = await puppeteer.launch({
    browser: "firefox",
    executablePath: onPath("firefox-esr"),
    timeout: PATIENCE_MS,
    env: { ...process.env, PULSE_SERVER: await startSoundServer(owner) },
    extraPrefsFirefox: MADE_UP_DEVICES,
    ...options,
  });
  owner.after(() => browser.close());
  const fox = await browser.newPage();
  fox.setDefaultTimeout(PATIENCE_MS);
  await fox.evaluateOnNewDocument(installEar);
  return fox;
}

export async function launchFirefox(owner: Owner): Promise<Browser> {
  const browser = await (playwright as unknown as { _bidiFirefox: BrowserType })._bidiFirefox.launch({
    executablePath: onPath("firefox-esr"),
    timeout: PATIENCE_MS,
    env: { ...process.env, PULSE_SERVER: await startSoundServer(owner) },
    firefoxUserPrefs: MADE_UP_DEVICES,
  });
  owner.after(() => browser.close());
  return browser;
}
