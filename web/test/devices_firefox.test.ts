// Firefox's own way to a loudspeaker, played on a real sound server.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "puppeteer-core";
import { openFirefox } from "./harness/firefox";
import { scratchFolder, startNode } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { SoundServer } from "./harness/sound_server";

/** Chooses under Devices, once it is offered. */
function chooseSpeaker(page: Page, label: string): Promise<boolean> {
  return eventually(`${label} is offered`, () =>
    page.evaluate((label) => {
      const list = document.querySelector<HTMLSelectElement>("#speaker-device")!;
      const option = [...list.options].find(({ text }) => text === label);
      if (option) Object.assign(list, { value: option.value }).dispatchEvent(new Event("change"));
      return option !== undefined;
    }, label),
  );
}

test("in Firefox the default speaker stands in for a headset while that is unplugged", async (t) => {
  const server = await SoundServer.start(t);
  await server.plugIn("headset");
  const node = await startNode(t, scratchFolder(), "host");
  const page = await openFirefox(t, {
    env: { ...process.env, PULSE_SERVER: server.address },
    extraPrefsFirefox: { "media.navigator.permission.disabled": true },
  });
  await page.goto(node.page);
  await page.waitForSelector("#lobby:not([hidden])");
  await page.click("#check");
  const chimesOn = (device: string) =>
    eventually(`it sounds on ${device}`, async () => {
      await page.click("#chime");
      return server.isSounding(device);
    });

  assert.ok(await chooseSpeaker(page, "headset"));
  await chimesOn("headset");
  await server.unplug("headset");
  await chimesOn(SoundServer.BUILT_IN);
  await server.plugIn("headset");
  await chimesOn("headset");
});
