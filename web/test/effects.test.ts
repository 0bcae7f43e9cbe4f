// Noise suppression and background blur, for a member and for a guest. Run it with ./isolated.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { assertAccessible } from "./harness/accessibility";
import { button, enter, launch, openTab, tileOf } from "./harness/browser";
import { openFirefox } from "./harness/firefox";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { execute, scratchFolder } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { hearsNobody, pitch } from "./harness/senses";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";

declare global {
  interface Window {
    room: { talks: boolean; workers: Worker[] };
    /** Of each picture that a decoder has given: how much its neighbouring stripes differ. */
    contrasts: number[];
  }
}

/** Runs in the page. Its camera sees a striped wall, and its microphone hears typing or a voice. */
function installRoom(voice: number[]): void {
  if (!isSecureContext) return; // a blank tab
  window.room = { talks: false, workers: [] };
  window.Worker = new Proxy(Worker, {
    construct: (Made, [address, options]) =>
      window.room.workers[window.room.workers.push(new Made(address, options)) - 1]!,
  });
  navigator.mediaDevices.getUserMedia = async (wanted) => {
    if (wanted?.video) {
      const pen = Object.assign(document.createElement("canvas"), { width: 640, height: 360 }).getContext(
        "2d",
      )!;
      setInterval(() => {
        for (let x = 0; x < 640; x += 8)
          Object.assign(pen, { fillStyle: x % 16 ? "#222" : "#ddd" }).fillRect(x, 0, 8, 360);
      }, 100);
      return pen.canvas.captureStream();
    }
    const context = new AudioContext({ sampleRate: 48_000 });
    const [outlet, typing] = [
      context.createMediaStreamDestination(),
      context.createBuffer(1, 48_000, 48_000),
    ];
    typing.copyToChannel(
      Float32Array.from({ length: 48_000 }, (_, i) => (Math.random() - 0.5) * Math.exp(-(i % 9600) / 530)),
      0,
    );
    const buffers = [typing, await context.decodeAudioData(Uint8Array.from(voice).buffer)];
    buffers.forEach((buffer, isVoice) => {
      const [source, volume] = [
        new AudioBufferSourceNode(context, { buffer, loop: true }),
        new GainNode(context),
      ];
      source.connect(volume).connect(outlet);
      source.start();
      setInterval(() => (volume.gain.value = Number(window.room.talks === !!isVoice)), 50);
    });
    return outlet.stream;
  };
}

/** Runs in the page. */
function noteContrasts(): void {
  window.contrasts = [];
  const pen = new OffscreenCanvas(640, 360).getContext("2d", { willReadFrequently: true })!;
  const note = (picture: VideoFrame) => {
    pen.drawImage(picture, 0, 0, 640, 360);
    const { data } = pen.getImageData(0, 20, 640, 1);
    const steps = Array.from({ length: 39 }, (_, i) =>
      Math.abs(data[4 * (16 * i + 4)]! - data[4 * (16 * i + 12)]!),
    );
    window.contrasts.push(steps.reduce((sum, step) => sum + step) / steps.length);
  };
  window.VideoDecoder &&= new Proxy(VideoDecoder, {
    construct: (Made, [{ output, error }]) =>
      new Made({ error, output: (picture) => (note(picture), output(picture)) }),
  });
}

const [BLURRED_BELOW, SHARP_ABOVE] = [15, 100];

test("the effects", async (t) => {
  const voice = join(scratchFolder(), "voice.wav");
  await execute("flite", [
    "-voice",
    "slt",
    "-t",
    "The convoy reached the north bridge this morning.",
    "-o",
    voice,
  ]);
  const office = await startMember(t, "Ben", "host", "--deadline-ms", "2000");
  const invitation = await invitationOf(office);
  const member = await startMember(t, "Ada", "join", invitation, "--guests", "0");
  const browser = await launch(t);
  const ben = await openTab(browser);
  await ben.addInitScript(noteContrasts);
  await enter(ben, office.page, "Ben");
  const forgetPictures = () => ben.evaluate(() => void (window.contrasts = []));
  const pictures = (count: number) =>
    eventually("pictures have come", () =>
      ben.evaluate((count) => (window.contrasts.length >= count ? window.contrasts : null), count),
    );
  const seesWall = (isRight: (contrast: number) => boolean) =>
    eventually("the wall is as it should be", async () => (await pictures(5)).slice(-5).every(isRight));
  const isHeard = () => eventually("there is sound", async () => (await pitch(ben)) > 0);
  const turn = async (page: Page, label: string) => {
    await page.getByLabel(label).focus();
    await page.keyboard.press("Space");
  };

  for (const [role, address] of [
    ["member", member.page],
    ["guest", guestLink(invitation)],
  ] as const) {
    const ada = await openTab(browser);
    const fetched: string[] = [];
    ada.on(
      "request",
      (request) =>
        /blur|quiet|\/[0-9a-f]{64}-/.test(request.url().slice(0, 200)) && fetched.push(request.url()),
    );
    await ada.addInitScript(installRoom, [...readFileSync(voice)]);
    await enter(ada, address, "Ada");

    await t.test(`take a ${role}'s typing out, and leave their voice`, async () => {
      await ada.keyboard.press("m");
      await isHeard();
      assert.deepEqual(fetched, []);
      await ada.keyboard.press("d");
      await turn(ada, "Suppress noise");
      await hearsNobody(ben);
      await ada.evaluate(() => (window.room.talks = true));
      await isHeard();
      await button(ada, "Mute").click();
    });

    await t.test(`blur a ${role}'s wall from the first picture on`, async () => {
      await forgetPictures();
      await turn(ada, "Blur my background");
      await button(ada, "Start camera").click();
      assert.ok(Math.max(...(await pictures(20))) < BLURRED_BELOW);
      await assertAccessible(ada);
    });

    await t.test(`stop a ${role}'s camera when the blur fails`, async () => {
      await ada.evaluate(() => window.room.workers.at(-1)!.postMessage({ picture: "none" }));
      await ada.getByText("Your background could not be blurred, so your camera is off.").waitFor();
      await tileOf(ben, "Ada").and(ben.locator('[data-picture="off"]')).waitFor();
      assert.ok(Math.max(...(await pictures(1))) < BLURRED_BELOW);
      await turn(ada, "Blur my background");
      await button(ada, "Start camera").click();
      await seesWall((contrast) => contrast > SHARP_ABOVE);
      await button(ada, "Leave").click();
      await tileOf(ben, "Ada").waitFor({ state: "detached" });
      await ada.close();
    });
  }

  await t.test("work for a guest in Firefox", async (t) => {
    const fox = await openFirefox(t);
    await fox.evaluateOnNewDocument(installRoom, [...readFileSync(voice)]);
    await fox.goto(guestLink(invitation));
    await fox.waitForSelector("#lobby:not([hidden])");
    for (const box of ["#suppress-noise", "#blur-background"]) await fox.click(box);
    await fox.type("#name", "Ada");
    await fox.keyboard.press("Enter");
    await fox.waitForSelector("#meeting:not([hidden])");
    await forgetPictures();
    for (const key of ["v", "m"] as const) await fox.keyboard.press(key);
    assert.ok(Math.max(...(await pictures(20))) < BLURRED_BELOW);
    await hearsNobody(ben);
    await fox.evaluate(() => (window.room.talks = true));
    await isHeard();
  });

  await t.test("are offered in Spanish on a phone, whose preview is never unblurred", async () => {
    const phone = await spanishPhone(browser);
    await phone.goto(guestLink(invitation));
    await phone.getByLabel("Desenfocar mi fondo").check();
    await phone.locator("#check").click();
    await phone.getByText("El desenfoque se descarga al entrar.").waitFor();
    assert.equal(
      await phone.locator("#preview").evaluate((video: HTMLVideoElement) => video.srcObject),
      null,
    );
    await assertSpanishAndWhole(phone, "Ben");
  });
});
