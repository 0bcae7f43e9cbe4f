// Cameras and microphones as they really are, and buttons that show what is on the air.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { ADA, button, enter, launch, openTab, tileOf } from "./harness/browser";
import { open } from "./harness/chairing";
import { installOddDevices } from "./harness/odd_devices";
import { startPair } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { hears } from "./harness/senses";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";

/** How the red and blue halves of Ada's picture lie, and its shape. */
const layoutAt = (page: Page) =>
  tileOf(page, ADA.name).evaluate((tile: HTMLElement) => {
    const video = tile.querySelector("video");
    if (!video?.videoWidth || tile.dataset.picture !== "live") return "";
    const pen = new OffscreenCanvas(100, 100).getContext("2d")!;
    pen.drawImage(video, 0, 0, 100, 100);
    const at = (x: number, y: number) => (pen.getImageData(x, y, 1, 1).data[0]! > 128 ? "red" : "blue");
    const shape = (video.videoWidth / video.videoHeight).toFixed(1);
    return `${at(25, 25)} ${at(25, 25) === at(25, 75) ? "left" : "above"} ${shape}`;
  });

test("devices", async (t) => {
  const { host, guest } = await startPair(t);
  const browser = await launch(t, ["--use-fake-device-for-media-stream=device-count=2"]);
  const [ada, ben] = [await openTab(browser), await openTab(browser)];
  await ada.addInitScript(installOddDevices);
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, guest.page, "Ben")]);
  const set = (change: Partial<Window["odd"]>) =>
    ada.evaluate((to) => void Object.assign(window.odd, to), change);
  const live = () =>
    ada.evaluate(() =>
      window.odd.opened
        .filter((track) => track.readyState === "live")
        .map(({ label }) => label)
        .sort(),
    );
  const plugIn = () =>
    ada.evaluate(() => void navigator.mediaDevices.dispatchEvent(new Event("devicechange")));
  const turnBoth = async (on: boolean) => {
    for (const key of ["m", "v"]) await ada.locator("#stage").press(key);
    for (const name of on ? ["Mute", "Stop camera"] : ["Unmute", "Start camera"])
      await button(ada, name).waitFor();
  };
  const shows = (layout: string) =>
    eventually(`Ben sees ${layout}`, async () => (await layoutAt(ben)) === layout);

  await t.test(
    "the second one is used when it is chosen, and another only while it is unplugged",
    async () => {
      await turnBoth(true);
      await open(ada, "Devices");
      const chosen = ["Fake Audio Input 2", "fake_device_1"];
      await ada.getByLabel("Microphone", { exact: true }).selectOption({ label: chosen[0]! });
      await ada.getByLabel("Camera", { exact: true }).selectOption({ label: chosen[1]! });
      const uses = (labels: string[]) =>
        eventually(`${labels} are used`, async () => `${await live()}` === `${labels}`);
      await uses(chosen);
      await set({ unplugged: true });
      await ada.evaluate(() =>
        window.odd.opened.slice(-2).forEach((track) => track.dispatchEvent(new Event("ended"))),
      );
      await uses(["Fake Default Audio Input", "fake_device_0"]);
      await set({ unplugged: false });
      await plugIn();
      await uses(chosen);
      await turnBoth(false);
    },
  );

  await t.test("a press that is taken back while they are busy leaves them off for good", async () => {
    await set({ busy: true });
    for (const key of ["m", "v"]) await ada.locator("#stage").press(key);
    for (const kind of ["camera", "microphone"]) {
      await ada.getByText(`Your ${kind} would not start`).waitFor();
      await button(ada, `Cancel ${kind}`).waitFor();
    }
    await turnBoth(false);
    await set({ busy: false, asked: 0 });
    await plugIn();
    // The page answers a press after it has answered that.
    await button(ada, "Raise hand").click();
    await button(ada, "Lower hand").click();
    assert.deepEqual([await ada.evaluate(() => window.odd.asked), await live()], [0, []]);
  });

  await t.test("M mutes on a Russian keyboard", async () => {
    for (const then of ["Mute", "Unmute"]) {
      await ada.locator("#stage").dispatchEvent("keydown", { key: "ь", code: "KeyM" });
      await button(ada, then).waitFor();
    }
  });

  await t.test("a camera can be stopped after another tab has chosen audio only", async () => {
    await button(ada, "Start camera").click();
    await button(ada, "Stop camera").waitFor();
    const second = await ada.context().newPage();
    await second.goto(host.page);
    await second.getByLabel("Audio only").check();
    await second.close();
    await ada.reload();
    await button(ada, "Stop camera").click();
    await button(ada, "Start camera").waitFor();
    assert.deepEqual(await live(), []);
    await button(ada, "Audio only").click();
    await ada.getByLabel("Audio only").uncheck();
  });

  await t.test("a phone's picture is upright and live, however it is turned or mirrored", async () => {
    await set({ drawn: true, frame: { rotation: 90 } });
    await turnBoth(true);
    await shows("red above 0.6");
    for (const [frame, layout] of [
      [{}, "red left 1.8"],
      [{ rotation: 180 }, "blue left 1.8"],
      [{ rotation: 270 }, "blue above 0.6"],
      [{ flip: true }, "blue left 1.8"],
      [{ displayWidth: 480, displayHeight: 360 }, "red left 1.3"],
    ] as const) {
      await set({ frame });
      await shows(layout);
    }
  });

  await t.test(
    "a voice on the second of two channels is heard, and still when the rate changes",
    async () => {
      await hears(ben, ADA);
      await set({ sampleRate: 16_000, hertz: 900 });
      await hears(ben, { ...ADA, hertz: 900 });
    },
  );

  await t.test("pictures that cannot be encoded are told of, and do not end the capture", async () => {
    await set({ encodes: false });
    await ada.getByText("Your camera is on, but gives no picture").first().waitFor();
    await set({ encodes: true, frame: { rotation: 90 } });
    await shows("red above 0.6");
  });

  await t.test("a browser with no codec in software sends and plays by its others", async () => {
    await ben.addInitScript(installOddDevices);
    await ben.addInitScript(() => window.odd.lacks.push("software"));
    await ben.reload();
    await ben.locator("#title").click(); // or the browser holds the sound back
    await turnBoth(false);
    await set({ lacks: ["software"], frame: { flip: true } });
    await turnBoth(true);
    await shows("blue left 1.8");
  });

  await t.test("a browser with no encoder at all says so", async () => {
    await turnBoth(false);
    await set({ lacks: ["video", "audio"] });
    await turnBoth(true);
    await ada
      .getByText("Your camera is not getting through: this browser cannot encode it.")
      .first()
      .waitFor();
    await ada.getByText("Nobody can hear you: this browser cannot encode your microphone.").waitFor();
    await set({ lacks: [] });
    await hears(ben, { ...ADA, hertz: 900 });
    await ada.getByText("Nobody can hear you").waitFor({ state: "detached" });
  });

  await t.test("a microphone that the system has muted is told of, for as long as that lasts", async () => {
    await turnBoth(false);
    await set({ drawn: false });
    await turnBoth(true);
    const setMuted = (value: boolean) =>
      ada.evaluate((value) => {
        const microphone = window.odd.opened.filter(({ kind }) => kind === "audio").at(-1)!;
        Object.defineProperty(microphone, "muted", { value, configurable: true });
      }, value);
    const notice = ada.getByText("Your microphone is switched off outside this page");
    await setMuted(true);
    await notice.waitFor();
    await setMuted(false);
    await notice.waitFor({ state: "detached" });
  });

  await t.test("their faults are told in Spanish on a phone, which a keyboard can work", async () => {
    await ada.close();
    const phone = await spanishPhone(browser);
    await phone.addInitScript(installOddDevices);
    await phone.goto(host.page);
    await phone.evaluate(() => window.odd.lacks.push("video", "audio"));
    await phone.locator("#name").fill(ADA.name);
    await phone.keyboard.press("Enter");
    for (const key of ["m", "v"]) await phone.locator("#stage").press(key);
    for (const notice of ["Su cámara no llega", "Nadie puede oírle"])
      await phone.getByText(notice).first().waitFor();
    await assertSpanishAndWhole(phone, `${ADA.name} Ben`);
    await phone.keyboard.press("d");
    await phone.getByLabel("Micrófono", { exact: true }).waitFor();
    await assertSpanishAndWhole(phone, `${ADA.name} Ben`);
  });
});
