// The page as it comes, among fourteen cameras: speaker view, the full screen, and a busy computer. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { PROBE_MS } from "../src/play/lag";
import { assertAccessible } from "./harness/accessibility";
import { button, enter, launch, openTab, tileOf } from "./harness/browser";
import { shoot } from "./harness/cameras";
import { startGallery } from "./harness/gallery";
import { eventually, PATIENCE_MS } from "./harness/patience";
import { installEar, pitch } from "./harness/senses";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";
import { Tap } from "./harness/tap";
import { addVoice, installNoteMeter, recordNote } from "./harness/voices";

const CAMERAS = 14;
const HERTZ = 500;

declare global {
  interface Window {
    /** The computer is too slow for more tiles than this. */
    mostTiles: number;
    /** The lines of each picture that an encoder has been given. */
    encoded: number[];
    /** For how long the loudspeaker says that it has run dry, and whether each context asked for the smallest buffer. */
    buffers: { drySeconds: number; small: boolean[] };
  }
}

/**
 * Runs in the page. While it has too many tiles its thread is really kept busy. Otherwise its probe of the lag is
 * answered early, so that the test's own machine cannot pass for a busy computer.
 */
function installSlowComputer(probeMs: number): void {
  window.mostTiles = Infinity;
  const isTooMuch = () => document.querySelectorAll(".tile").length > window.mostTiles;
  const [wait, now] = [window.setTimeout, performance.now.bind(performance)];
  const probe = (work: () => void) => {
    const askedAt = now();
    if (isTooMuch()) return wait(work, probeMs);
    return wait(() => ((performance.now = () => askedAt), work(), (performance.now = now)), probeMs);
  };
  Reflect.set(window, "setTimeout", (work: () => void, ms: number) =>
    ms === probeMs ? probe(work) : wait(work, ms),
  );
  setInterval(() => {
    for (const until = now() + 90; now() < until && isTooMuch(); );
  }, 100);
}

/** Runs in the page. */
function noteEncodedLines(): void {
  window.encoded = [];
  window.VideoEncoder &&= class extends VideoEncoder {
    lines = 0;
    override configure(config: VideoEncoderConfig): void {
      this.lines = config.height;
      super.configure(config);
    }
    override encode(...given: Parameters<VideoEncoder["encode"]>): void {
      window.encoded.push(this.lines);
      super.encode(...given);
    }
  };
}

/** Runs in the page. Its loudspeaker runs dry only when the test says so, however busy the test's own machine is. */
function installSteadyLoudspeaker(): void {
  window.buffers = { drySeconds: 0, small: [] };
  window.AudioContext = class extends AudioContext {
    origin = 0;
    constructor(options: AudioContextOptions = {}) {
      super(options);
      window.buffers.small.push(options.latencyHint === 0);
      const get = () => ({ underrunDuration: window.buffers.drySeconds });
      Object.defineProperty(this, "playbackStats", { get });
    }
    override getOutputTimestamp(): AudioTimestamp {
      const { contextTime = 0, performanceTime = 0 } = super.getOutputTimestamp();
      if (contextTime > 0) this.origin ||= performanceTime - 1000 * contextTime;
      return { contextTime, performanceTime: this.origin + 1000 * contextTime };
    }
  };
}

/** For how long the note sounds while the page's thread is kept busy. */
const heardWhileHeldUp = (page: Page, ms: number) =>
  page.evaluate(async (ms) => {
    const before = window.noteHeardMs;
    for (const until = performance.now() + ms; performance.now() < until; );
    // What the meter has posted meanwhile is taken first.
    await new Promise((go) => setTimeout(go, 100));
    return window.noteHeardMs - before;
  }, ms);

const largeName = (page: Page) => page.locator("#large .name").textContent();

test("among fourteen cameras", async (t) => {
  const reels = { video: await shoot("320x180", 5, 60), thumbnail: await shoot("160x90", 3, 20) };
  const { offices, sources, link } = await startGallery(t, reels, 2000, CAMERAS);
  const note = await recordNote(HERTZ);
  const [ninth, twelfth] = [await addVoice(t, sources[8]!, note), await addVoice(t, sources[11]!, note)];
  const browser = await launch(t);
  const page = (
    await browser.newPage({
      viewport: { width: 1280, height: 720 },
      permissions: ["camera"],
      bypassCSP: true,
    })
  ).on("pageerror", assert.ifError);
  page.setDefaultTimeout(PATIENCE_MS);
  await page.addInitScript(installEar);
  await page.addInitScript(installNoteMeter);
  await page.addInitScript(installSlowComputer, PROBE_MS);
  const [tap, address] = await Tap.before(t, offices[0]!.page);
  await enter(page, address, "Zoe");
  const watches = (count: number, inFull: number) =>
    eventually(`${count} are watched, ${inFull} in full`, () => {
      const { watched } = tap;
      return watched.length === count && watched.filter(({ small }) => !small).length === inFull;
    });
  const showsLarge = (name: string) =>
    eventually(`${name} is large`, async () => (await largeName(page)) === name);

  await t.test("the page begins in speaker view, which follows whoever talks", async () => {
    await showsLarge("Camera 1");
    for (const [voice, name] of [
      [ninth, "Camera 9"],
      [twelfth, "Camera 12"],
    ] as const) {
      voice.talks = true;
      await showsLarge(name);
      await page.waitForFunction(
        () => document.querySelector<HTMLVideoElement>("#large video")!.videoHeight === 180,
      );
      voice.talks = false;
    }
    assert.equal(tap.watched.filter(({ small }) => !small).length, 1);
    assert.ok(tap.watched.length < CAMERAS);
    await assertAccessible(page);
  });

  await t.test(
    "speech goes on while the page's thread is held up, for a member and for a guest",
    async () => {
      const guest = await openTab(browser);
      await guest.addInitScript(installNoteMeter);
      await enter(guest, link, "Gus");
      twelfth.talks = true;
      // A page that needed its thread could play only what it had in hand, which is under a second.
      for (const listener of [page, guest])
        await eventually(
          "most of three seconds is heard",
          async () => (await heardWhileHeldUp(listener, 3000)) > 2000,
        );
      twelfth.talks = false;
      await guest.close();
    },
  );

  await t.test("the user's own camera is on the first page", async () => {
    await page.keyboard.press("v");
    await page.locator("#grid .tile:first-child .picture:not([hidden]) .mirrored").waitFor();
    await page.keyboard.press("v");
  });

  await t.test("a pin comes before the speaker", async () => {
    await button(page, "Pin Camera 2").click();
    await showsLarge("Camera 2");
    await button(page, "Pin Camera 2").click();
    await showsLarge("Camera 12");
  });

  await t.test("G turns to the gallery, and a reload keeps it", async () => {
    await page.keyboard.press("g");
    await watches(CAMERAS, 0);
    await page.reload();
    await button(page, "Speaker view").waitFor();
    await tileOf(page, "Camera 14").waitFor();
  });

  await t.test("F gives a tile the whole display, and then it alone is fetched", async () => {
    await button(page, "Pin Camera 3").focus();
    await page.keyboard.press("f");
    await page.locator(".tile:fullscreen", { hasText: "Camera 3" }).waitFor();
    await watches(1, 1);
    await button(page, "Full screen").click();
    await watches(CAMERAS, 0);
  });

  await t.test("a busy computer shows and fetches fewer, says so, and still plays speech", async () => {
    await page.evaluate(() => (window.mostTiles = 12));
    await page.getByText("This computer is busy, so the page shows fewer cameras at a time.").waitFor();
    await eventually("nine to twelve are watched", () => tap.watched.length >= 9 && tap.watched.length <= 12);
    twelfth.talks = true;
    await tileOf(page, "Camera 12").waitFor();
    await eventually("the note is heard", async () => Math.abs((await pitch(page)) - HERTZ) < 15);
    twelfth.talks = false;
    await assertAccessible(page);
  });

  await t.test("the cameras come back by themselves when there is room", async () => {
    await page.evaluate(() => (window.mostTiles = Infinity));
    await watches(CAMERAS, 0);
    await page.getByText("This computer is busy").waitFor({ state: "detached" });
  });

  await t.test("the user can have them all on a busy computer too", async () => {
    await page.evaluate(() => (window.mostTiles = 12));
    await page.getByText("This computer is busy").waitFor();
    await page.keyboard.press("d");
    await page.getByLabel("Spare this computer").uncheck();
    await page.getByText("This computer is busy").waitFor({ state: "detached" });
    await eventually("all are watched", () => tap.watched.length === CAMERAS);
    await page.close();
  });

  await t.test(
    "whoever is not watched large encodes only a thumbnail, until somebody pins them",
    async () => {
      const viewer = await openTab(browser);
      await enter(viewer, address, "Zoe");
      for (const [name, way] of [
        ["Gil", link],
        ["Mia", offices[1]!.page],
      ] as const) {
        const sender = await openTab(browser);
        await sender.addInitScript(noteEncodedLines);
        await enter(sender, way, name);
        await sender.keyboard.press("v");
        await sender.waitForFunction(
          () => window.encoded.length >= 90 && !window.encoded.slice(-90).includes(360),
        );
        await sender.keyboard.press("h");
        await sender.getByText("Your video goes out at").waitFor();
        await sender.getByText("gives no picture").first().waitFor({ state: "detached" });
        await button(viewer, `Pin ${name}`).click();
        await viewer.waitForFunction(
          () => document.querySelector<HTMLVideoElement>("#large video")!.videoHeight > 180,
        );
        await button(viewer, `Pin ${name}`).click();
        await sender.close();
      }
      await viewer.close();
    },
  );

  await t.test(
    "a loudspeaker that has run dry gets the usual buffer, and then the small one again",
    async () => {
      const listener = await openTab(browser);
      await listener.addInitScript(installSteadyLoudspeaker);
      await enter(listener, address, "Zoe");
      twelfth.talks = true;
      const playsBy = async (small: boolean[]) => {
        await eventually(`the buffers were ${small}`, async () => {
          if (small.length === 2) await listener.evaluate(() => (window.buffers.drySeconds += 0.1));
          return String(await listener.evaluate(() => window.buffers.small)) === String(small);
        });
        const isSmall = () =>
          listener.evaluate(() => (window.ear!.context as AudioContext).baseLatency < 0.005);
        await eventually(
          "the note is heard by it",
          async () => (await isSmall()) === small.at(-1) && Math.abs((await pitch(listener)) - HERTZ) < 15,
        );
      };
      for (const small of [[true], [true, false], [true, false, true]]) await playsBy(small);
      twelfth.talks = false;
      await listener.close();
    },
  );

  await t.test(
    "a phone in Spanish has both views, says when it is busy, and fetches nothing behind a panel",
    async () => {
      const phone = await spanishPhone(browser, []);
      await phone.addInitScript(installSlowComputer, PROBE_MS);
      await phone.goto(address);
      await phone.locator("#name").fill("Ada");
      await phone.keyboard.press("Enter");
      await phone.locator('#large [data-picture="live"]').waitFor();
      await button(phone, "Más").click();
      await assertSpanishAndWhole(phone, "Ada Zoe Gil Gus Mia Camera Office");
      await button(phone, "Galería").click();
      await phone.evaluate(() => (window.mostTiles = 6));
      await phone.getByText("Este equipo está ocupado: la página muestra menos cámaras").waitFor();
      await assertSpanishAndWhole(phone, "Ada Zoe Gil Gus Mia Camera Office");
      await button(phone, "Chat").click();
      await watches(0, 0);
    },
  );
});
