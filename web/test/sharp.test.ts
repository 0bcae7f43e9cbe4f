// Whoever is watched large sends 720 lines, and a shared clip is sent as video, with its sound.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { openSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { Frame } from "../src/node/model";
import { pixelsNamedBy } from "../src/play/picture_size";
import { isScreen } from "../src/screen/format";
import { ADA, BEN, button, enter, launch, openTab, recordDevices } from "./harness/browser";
import { execute, program, scratchFolder, startPair, stop } from "./harness/nodes";
import { eventually, PATIENCE_MS } from "./harness/patience";
import { hears, hearsNobody } from "./harness/senses";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";
import { Tap } from "./harness/tap";

const FRAME_SIZE = 26;
const CLIP = { ...BEN, name: "the clip" };

declare global {
  interface Window {
    tab: { plays: boolean; sounds: boolean };
  }
}

/** Runs in the page, and stands in for getDisplayMedia: a tab in which stripes can move and a note can sound. */
function installClip(hertz: number): void {
  if (!isSecureContext) return; // a blank tab
  window.tab = { plays: false, sounds: false };
  navigator.mediaDevices.getDisplayMedia = async () => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
    const [pen, context] = [canvas.getContext("2d")!, new AudioContext()];
    const [note, volume] = [
      new OscillatorNode(context, { frequency: hertz }),
      new GainNode(context, { gain: 0 }),
    ];
    const outlet = note.connect(volume).connect(new MediaStreamAudioDestinationNode(context));
    note.start();
    let shift = 0;
    setInterval(() => {
      volume.gain.value = window.tab.sounds ? 0.3 : 0;
      if (window.tab.plays) shift = (shift + 3) % 80;
      for (let x = -80; x < 640; x += 40)
        Object.assign(pen, { fillStyle: x % 80 ? "#246" : "#fc6" }).fillRect(x + shift, 0, 40, 360);
    }, 1000 / 30);
    return new MediaStream([
      ...canvas.captureStream().getTracks(),
      ...(outlet as MediaStreamAudioDestinationNode).stream.getTracks(),
    ]);
  };
}

/** An even one, as RTP wants. */
async function freeRtpPort(): Promise<number> {
  const socket = createSocket("udp4");
  await once(socket.bind(0, "127.0.0.1"), "listening");
  const { port } = socket.address();
  socket.close();
  return port % 2 ? freeRtpPort() : port;
}

const showsLines = (page: Page, tile: string, lines: number) =>
  page.waitForFunction(
    ([tile, lines]) =>
      document.querySelector<HTMLVideoElement>(`${tile} video:not(.mirrored)`)?.videoHeight === lines,
    [tile, lines] as const,
  );

test("a speaker", async (t) => {
  const { host, guest, guestState } = await startPair(t);
  const [, microphone] = await recordDevices(ADA);
  const browser = await launch(t, [microphone!]);
  const [ada, ben] = [await openTab(browser), await openTab(browser)];
  await ada.addInitScript(installClip, CLIP.hertz);
  const [toBen, bensAddress] = await Tap.before(t, guest.page);
  const [toAda, adasAddress] = await Tap.before(t, host.page);
  let frames: Frame[] = [];
  toBen.toPage = (message, notice) => {
    if (notice?.type === "frame" && notice.frame.track === "video") frames.push(notice.frame);
    return message;
  };
  await Promise.all([enter(ada, adasAddress, ADA.name), enter(ben, bensAddress, BEN.name)]);

  await t.test("sends 360 lines until they talk, and then 720", async () => {
    await ada.keyboard.press("v");
    await showsLines(ben, ".tile", 360);
    await eventually("a few seconds have come", () => frames.length > 60);
    assert.equal(Math.max(...frames.map(pixelsNamedBy)), 640 * 360);
    const file = join(scratchFolder(), "ada.ivf");
    const watch = spawn(program("tidemesh"), ["watch", ADA.name, "--ivf", "--state", guestState], {
      stdio: ["ignore", openSync(file, "w"), "ignore"],
    });
    t.after(() => stop(watch));
    const isWatchedAt = (lines: number) =>
      eventually(`ffmpeg decodes ${lines} lines of what watch writes`, async () => {
        const probed = await execute("ffprobe", [
          ..."-v error -show_entries frame=height -of csv".split(" "),
          file,
        ]).catch(() => null);
        return probed?.stdout.includes(`frame,${lines}`);
      });
    await isWatchedAt(360);
    await ada.keyboard.press("m");
    await showsLines(ben, ".tile", 720);
    await isWatchedAt(720);
    await stop(watch);
    await ada.keyboard.press("m");
    assert.deepEqual(new Set(frames.map(({ codec }) => codec)), new Set(["vp9"]));
  });

  await t.test("is given to ffmpeg as RTP", async () => {
    const probe =
      "ffprobe -v error -protocol_whitelist pipe,udp,rtp -f sdp -read_intervals %+#10 -show_entries frame=height -of csv -";
    const watch = `${program("tidemesh")} watch ${ADA.name} --video ${await freeRtpPort()} --state ${guestState}`;
    const { stdout } = await execute("sh", ["-c", `${watch} | ${probe}`], { timeout: PATIENCE_MS });
    assert.ok(stdout.match(/^frame,(360|720)/gm)!.length >= 5, stdout);
  });

  await t.test(
    "sends fewer lines if a key frame is larger than the node says will cross in time",
    async () => {
      const setLimit = (bytes: number) => toAda.tell(Buffer.of(FRAME_SIZE, bytes, 0, 0, 0));
      toAda.toPage = (message) => (message[0] === FRAME_SIZE ? null : message);
      setLimit(100);
      await showsLines(ben, ".tile", 216);
      setLimit(0);
    },
  );

  await t.test("who shares a tab that moves is offered to send it as a clip, and can go back", async () => {
    await ada.keyboard.press("s");
    await ben.locator('#large .screen[data-picture="sharp"] canvas').first().waitFor();
    await ada.evaluate(() => (window.tab.plays = true));
    await button(ada, "Send it smoothly").click();
    await showsLines(ben, "#large .screen", 360);
    await button(ada, "Send it sharply").click();
    await ben.locator("#large .screen canvas").first().waitFor();
    await ada.keyboard.press("s");
    await ben.locator(".screen").waitFor({ state: "detached" });
  });

  await t.test("who shares one that also sounds is seen and heard playing it, though muted", async () => {
    await ada.keyboard.press("s");
    await ada.evaluate(() => (window.tab.sounds = true));
    await ada.getByText("Everybody hears the tab that you share").waitFor();
    await hears(ben, CLIP);
    await showsLines(ben, "#large .screen", 360);
    frames = [];
    // A document has eight at most.
    await eventually("pictures come 24 a second", () => {
      const [first, ...later] = frames.filter((frame) => !isScreen(frame)).slice(-13);
      return later.length === 12 && later[11]!.capturedAt - first!.capturedAt <= 500;
    });
  });

  await t.test("has a sharp screen and their camera again when the clip has ended", async () => {
    await ada.evaluate(() => void Object.assign(window.tab, { plays: false, sounds: false }));
    await ben.locator('#large .screen[data-picture="sharp"] canvas').first().waitFor();
    await ben.locator('#grid [data-picture="live"]').waitFor();
    await hearsNobody(ben);
  });

  await t.test("can share a clip in Spanish, by keyboard and at a phone's width", async () => {
    await ada.close();
    const phone = await spanishPhone(browser);
    await phone.addInitScript(installClip, CLIP.hertz);
    await phone.goto(host.page);
    await phone.locator("#name").fill(ADA.name);
    await phone.keyboard.press("Enter");
    await phone.locator("#stage").press("s");
    await phone.evaluate(() => (window.tab.plays = true));
    await button(phone, "Enviar con fluidez").waitFor();
    await assertSpanishAndWhole(phone, `${ADA.name} ${BEN.name}`);
    await button(phone, "Enviar con fluidez").press("Enter");
    await showsLines(ben, "#large .screen", 360);
    await phone.evaluate(() => (window.tab.sounds = true));
    await phone.getByText("Todos oyen la pestaña que comparte").waitFor();
    await assertSpanishAndWhole(phone, `${ADA.name} ${BEN.name}`);
  });
});
