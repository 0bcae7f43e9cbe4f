// Debian's Firefox, by WebDriver BiDi. Puppeteer does all that there, and Playwright most.

import playwright, { type Browser, type BrowserType } from "playwright-core";
import puppeteer, { type LaunchOptions, type Page } from "puppeteer-core";
import { onPath } from "./browser";
import { chooseWholeGallery } from "./choices";
import { type Owner, PATIENCE_MS } from "./patience";
import { installEar } from "./senses";
import { SoundServer } from "./sound_server";

const MADE_UP_DEVICES = { "media.navigator.streams.fake": true, "media.navigator.permission.disabled": true };

/** A blank tab, with Firefox's own stand-ins for a camera and a microphone. */
export async function openFirefox(owner: Owner, options: LaunchOptions = {}): Promise<Page> {
  const browser = await puppeteer.launch({
    browser: "firefox",
    executablePath: onPath("firefox-esr"),
    timeout: PATIENCE_MS,
    env: { ...process.env, PULSE_SERVER: (await SoundServer.start(owner)).address },
    extraPrefsFirefox: MADE_UP_DEVICES,
    ...options,
  });
  owner.after(() => browser.close());
  const fox = await browser.newPage();
  fox.setDefaultTimeout(PATIENCE_MS);
  for (const script of [installEar, chooseWholeGallery]) await fox.evaluateOnNewDocument(script);
  return fox;
}

export async function launchFirefox(owner: Owner): Promise<Browser> {
  const browser = await (playwright as unknown as { _bidiFirefox: BrowserType })._bidiFirefox.launch({
    executablePath: onPath("firefox-esr"),
    timeout: PATIENCE_MS,
    env: { ...process.env, PULSE_SERVER: (await SoundServer.start(owner)).address },
    firefoxUserPrefs: MADE_UP_DEVICES,
  });
  owner.after(() => browser.close());
  return browser;
}
