import { test } from "node:test";
import type { Page } from "playwright-core";
import type { Frame } from "../src/node/model";
import { ADA, browserOf, joinAs, tileOf } from "./harness/browser";
import { assertExactAfterLoss } from "./harness/exactness";
import { openFirefox } from "./harness/firefox";
import { startPair } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { hears } from "./harness/senses";
import { installSlides } from "./harness/slides";
import { Tap } from "./harness/tap";

test("Firefox sees and hears, is seen and heard, and shares its screen", async (t) => {
  const { host, guest } = await startPair(t, "Fox");
  const ada = await browserOf(t, ADA);
  const [toAda, adasAddress] = await Tap.before(t, host.page);
  const frames: Frame[] = [];
  toAda.toPage = (message, notice) => (notice?.type === "frame" && frames.push(notice.frame), message);
  await joinAs(ada, adasAddress, ADA.name);

  const fox = await openFirefox(t);
  await fox.goto(guest.page);
  // In Firefox 140 the page's security policy forbids what waitForFunction() does.
  await eventually("its name is filled in", () =>
    fox.evaluate(() => document.querySelector<HTMLInputElement>("#name")!.value === "Fox"),
  );
  await fox.click("#join .primary");
  for (const key of ["v", "m"] as const) await fox.keyboard.press(key);

  await fox.waitForSelector('.tile[data-picture="live"] canvas');
  await tileOf(ada, "Fox").and(ada.locator('[data-picture="live"]')).waitFor();
  // The note of Firefox's own stand-in for a microphone.
  await hears(ada, { ...ADA, name: "Fox", hertz: 1000 });
  await hears(fox as unknown as Page, ADA);

  // Its encoder is another than Chromium's, so the references that its frames name are checked too.
  const video = () => frames.filter(({ track }) => track === "video");
  await eventually("a long run has come", () => video().length > 60);
  await ada.reload();
  await eventually("and another key frame", () => video().filter(({ key }) => key).length > 1);
  const before = video().length;
  await eventually("and more", () => video().length > before + 60);
  await assertExactAfterLoss(ada, video());

  await fox.reload();
  await fox.waitForSelector('.tile[data-picture="live"] canvas');
  await fox.click("#title");
  await hears(ada, { ...ADA, name: "Fox", hertz: 1000 });

  await fox.evaluate(installSlides);
  await fox.keyboard.press("s");
  await ada.locator('#large [data-picture="sharp"]').waitFor();
});
