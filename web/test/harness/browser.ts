import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { type Browser, chromium, type Page } from "playwright-core";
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

/** What that person's camera sees, as an ffmpeg filter graph. It repeats every four seconds. */
export function sceneOf({ rgb }: Person): string {
  const wall = `color=0x${Buffer.from(rgb).toString("hex")}:s=320x180:r=30[wall]`;
  return `${wall};color=white:s=40x40[square];[wall][square]overlay='mod(t,4)*70':70,format=yuv420p`;
}

async function recordDevices(person: Person): Promise<string[]> {
  const folder = scratchFolder();
  const [video, audio] = [join(folder, "camera.y4m"), join(folder, "microphone.wav")];
  const make = (source: string, file: string) =>
    execute("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", source, "-t", "4", file]);
  await make(sceneOf(person), video);
  // Pulses, because the browser removes a steady note as noise.
  await make(`aevalsrc='0.5*sin(2*PI*${person.hertz}*t)*lt(mod(t,0.5),0.25)':s=48000`, audio);
  return [`--use-file-for-fake-video-capture=${video}`, `--use-file-for-fake-audio-capture=${audio}`];
}

export async function launch(owner: Owner, flags: string[] = []): Promise<Browser> {
  const onPath = process.env.PATH!.split(delimiter).map((folder) => join(folder, "chromium"));
  const executablePath = process.env.CHROMIUM ?? onPath.find(existsSync);
  const args = ["--use-fake-device-for-media-stream", ...flags];
  const browser = await chromium.launch({ executablePath, args, timeout: PATIENCE_MS });
  owner.after(() => browser.close());
  return browser;
}

/** A blank tab. An exception that a page in it fails to catch fails the test. */
export async function openTab(browser: Browser, permissions = ["camera", "microphone"]): Promise<Page> {
  const context = await browser.newContext({ permissions, viewport: { width: 1280, height: 720 } });
  context.setDefaultTimeout(PATIENCE_MS);
  await context.addInitScript(installEar);
  return (await context.newPage()).on("pageerror", (error) => {
    throw error;
  });
}

/** A browser of that person's own, with a blank tab. */
export async function browserOf(owner: Owner, person: Person, permissions?: string[]): Promise<Page> {
  return openTab(await launch(owner, await recordDevices(person)), permissions);
}

export async function joinAs(page: Page, address: string, name: string): Promise<void> {
  await page.goto(address);
  await page.getByLabel("Your name").fill(name);
  await page.keyboard.press("Enter");
  await page.locator(".tile").first().waitFor();
}

export const tileOf = (page: Page, name: string) => page.locator(".tile", { hasText: name });
export const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });
