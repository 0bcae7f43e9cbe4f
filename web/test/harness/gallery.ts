// Forty cameras, each at a real node, for guests to watch.

import type { Page } from "playwright-core";
import { launch, openTab } from "./browser";
import { Cameras, installWitness, type Reels } from "./cameras";
import { openFirefox } from "./firefox";
import { guestLink, invitationOf, type MemberNode, startMember } from "./guests";
import { eventually, type Owner } from "./patience";

export const CAMERAS = 40;

export async function startGallery(
  owner: Owner,
  footage: Reels,
  deadlineMs: number,
  count = CAMERAS,
  first = footage,
) {
  const founder = await startMember(owner, "Office 1", "host", "--deadline-ms", String(deadlineMs));
  const join = async (name: string, ...flags: string[]) =>
    startMember(owner, name, "join", await invitationOf(founder), ...flags);
  const offices: MemberNode[] = [founder, await join("Office 2"), await join("Office 3")];
  const link = guestLink(await invitationOf(founder));
  const cameras = new Cameras(footage);
  const sources: MemberNode[] = [];
  for (let i = 1; i <= count; i++) {
    sources.push(await join(`Camera ${i}`, "--guests", "0"));
    await cameras.add(owner, sources.at(-1)!, i === 1 ? first : footage);
  }
  return { offices, sources, cameras, link };
}

export async function watchGallery(
  owner: Owner,
  browser: "chromium" | "firefox",
  link: string,
  count = CAMERAS,
  script?: () => void,
): Promise<Page> {
  const page =
    browser === "chromium"
      ? await openTab(await launch(owner))
      : ((await openFirefox(owner)) as unknown as Page);
  if (script) await (page.addInitScript ?? Reflect.get(page, "evaluateOnNewDocument")).call(page, script);
  await enterGallery(page, browser, link, count, { width: 1440, height: 810 });
  return page;
}

/** Joins, and waits until every camera has a picture. Only what Playwright and Puppeteer share is used. */
export async function enterGallery(
  page: Page,
  name: string,
  link: string,
  count: number,
  viewport: { width: number; height: number },
): Promise<void> {
  await (page.setViewportSize ?? Reflect.get(page, "setViewport")).call(page, viewport);
  await (page.addInitScript ?? Reflect.get(page, "evaluateOnNewDocument")).call(page, installWitness);
  await page.goto(link);
  await page.waitForSelector("#lobby:not([hidden]) #name");
  await page.type("#name", name);
  await page.click("#join .primary");
  const live = () => page.evaluate(() => document.querySelectorAll('.tile[data-picture="live"]').length);
  await eventually("every camera is seen at once", async () => (await live()) >= count);
}
