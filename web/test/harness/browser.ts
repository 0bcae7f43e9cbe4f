import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";
import { chooseWholeGallery } from "./choices";
import { launchFirefox } from "./firefox";
import { execute, scratchFolder } from "./nodes";
import { type Owner, PATIENCE_MS } from "./patience";
import { installEar } from "./senses";

/** What somebody's camera and microphone give: a square that crosses a coloured wall, and a pulsing note. */
export interface Person {
  name: string;
  rgb: [number, number, number];
  hertz: number;
}

export const ADA: Person = { name: "Ada", rgb: [200, 60, 40], hertz: 500 };
export const BEN: Person = { name: "Ben", rgb: [40, 90, 200], hertz: 1200 };
export const CY: Person = { name: "Cy", rgb: [40, 150, 70], hertz: 800 };

/** What that person's camera sees, as an ffmpeg filter graph. It repeats every four seconds. */
export function sceneOf({ rgb }: Person): string {
  const wall = `color=0x${Buffer.from(rgb).toString("hex")}:s=320x180:r=30[wall]`;
  return `${wall};color=white:s=40x40[square];[wall][square]overlay='mod(t,4)*70':70,format=yuv420p`;
}

export async function recordDevices(person: Person): Promise<string[]> {
  const folder = scratchFolder();
  const [video, audio] = [join(folder, "camera.y4m"), join(folder, "microphone.wav")];
  const make = (source: string, file: string) =>
    execute("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", source, "-t", "4", file]);
  await make(sceneOf(person), video);
  // Pulses, because the browser removes a steady note as noise.
  await make(`aevalsrc='0.5*sin(2*PI*${person.hertz}*t)*lt(mod(t,0.5),0.25)':s=48000`, audio);
  return [`--use-file-for-fake-video-capture=${video}`, `--use-file-for-fake-audio-capture=${audio}`];
}

export const onPath = (name: string): string | undefined =>
  process.env
    .PATH!.split(delimiter)
    .map((folder) => join(folder, name))
    .find(existsSync);

/** BROWSER=firefox plays a test there, with that browser's own made-up devices. */
export const IN_FIREFOX = process.env.BROWSER === "firefox";

export async function launch(
  owner: Owner,
  flags: string[] = [],
  executablePath = process.env.CHROMIUM ?? onPath("chromium"),
): Promise<Browser> {
  if (IN_FIREFOX) return launchFirefox(owner);
  const args = ["--use-fake-device-for-media-stream", ...flags];
  const browser = await chromium.launch({ executablePath, args, timeout: PATIENCE_MS });
  owner.after(() => browser.close());
  return browser;
}

/** A blank tab. An exception that a page in it fails to catch fails the test. */
export async function openTab(browser: Browser, permissions = ["camera", "microphone"]): Promise<Page> {
  const context = await browser.newContext({ permissions: IN_FIREFOX ? [] : permissions, viewport: { width: 1280, height: 720 } });
  context.setDefaultTimeout(PATIENCE_MS);
  for (const script of [installEar, chooseWholeGallery]) await context.addInitScript(script);
  return (await context.newPage()).on("pageerror", (error) => {
    // Firefox gives its notes on a node that does not answer as errors.
    const isNote = /^The connection to ws:\S+ was interrupted while the page was loading/.test(error.message);
    if (error.name !== "WebRTC" && !isNote) throw error;
  });
}

/** A browser of that person's own, with a blank tab. */
export async function browserOf(owner: Owner, person: Person, permissions?: string[]): Promise<Page> {
  return openTab(await launch(owner, await recordDevices(person)), permissions);
}

/** Goes through the lobby, with camera and microphone off as everybody does. */
export async function enter(page: Page, address: string, name: string): Promise<void> {
  await page.goto(address);
  const box = page.getByLabel("Your name");
  // A name that a chair has vouched for is there already, and cannot be changed.
  await box.waitFor();
  await box.fill(name, { force: true });
  await box.press("Enter");
  await page.locator("#lobby").waitFor({ state: "hidden" });
}

/** Enters, and turns camera and microphone on. */
export async function joinAs(page: Page, address: string, name: string): Promise<void> {
  await enter(page, address, name);
  await button(page, "Start camera").click();
  await button(page, "Unmute").click();
}

export const tileOf = (page: Page, name: string) => page.locator(".tile", { hasText: name });
export const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
