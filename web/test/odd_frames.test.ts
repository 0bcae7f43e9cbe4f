// What one member's frames can do to everybody else's page, and what a page does without its node's scripts.

import assert from "node:assert/strict";
import { test } from "node:test";
import { concat, write } from "../src/node/bytes";
import { ADA, BEN, browserOf, button, enter, tileOf } from "./harness/browser";
import { shoot } from "./harness/cameras";
import { open } from "./harness/chairing";
import { startPair } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { hears, sees } from "./harness/senses";
import { installSlides, reads } from "./harness/slides";
import { jsonMessage, Tap } from "./harness/tap";

const [MEETING, CHAT] = [14, 15];
const [VP8, VP9] = [1, 4];
const [KEY_FLAG_FROM_END, CODEC_FROM_END] = [29, 27];

/** `head` is all of a frame's notice but its data. */
function frameOf(head: Buffer, key: number, data: Uint8Array): Buffer {
  const message = Buffer.concat([head, data]);
  message[head.length - KEY_FLAG_FROM_END] = key;
  return message;
}

declare global {
  interface Window {
    widest: number;
  }
}

/** Runs in the page. Notes the widest picture that any decoder is told of. */
function watchDecoders(): void {
  window.widest = 0;
  const { configure, decode } = VideoDecoder.prototype;
  VideoDecoder.prototype.configure = function (config) {
    configure.call(Object.assign(this, { isVp8: config.codec === "vp8" }), config);
  };
  VideoDecoder.prototype.decode = function (chunk) {
    const bytes = new Uint8Array(chunk.byteLength);
    chunk.copyTo(bytes);
    const vp8 = bytes[0]! & 1 ? 0 : bytes[6]! | (bytes[7]! << 8);
    const vp9 = bytes[0]! & 4 ? 0 : ((new DataView(bytes.buffer).getUint32(4) >> 12) & 0xffff) + 1;
    window.widest = Math.max(window.widest, Reflect.get(this, "isVp8") ? vp8 : vp9);
    decode.call(this, chunk);
  };
}

test("a page", async (t) => {
  const { host, guest } = await startPair(t);
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  const [toBen, bensAddress] = await Tap.before(t, guest.page);
  for (const page of [ada, ben]) await page.addInitScript(installSlides);
  await ben.addInitScript(watchDecoders);
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, bensAddress, BEN.name)]);
  await button(ada, "Start camera").click();
  await open(ben, "Chat");
  await sees(ben, ADA);

  const chat = (text: string) =>
    jsonMessage(CHAT, [{ id: text, order: text, from: "", name: "Cy", time: 0, text, state: "received" }]);
  const shows = (text: string) => ben.locator("#chat-list").getByText(text).waitFor();

  /** Until the work is done, Ada's pictures come as the spoiler makes them. */
  async function spoiling(
    spoil: (head: Buffer, data: Uint8Array) => Buffer | null,
    work: () => Promise<unknown>,
  ) {
    toBen.toPage = (message, notice) =>
      notice?.type === "frame"
        ? spoil(message.subarray(0, -notice.frame.data.length), notice.frame.data)
        : message;
    await work().finally(() => (toBen.toPage = (message) => message));
    await sees(ben, ADA);
  }

  await t.test("loses nothing to frames that are marked as key frames and are none", () => {
    let told = 0;
    return spoiling(
      (head, data) => {
        // A key frame in no known codec comes first, since only a new decoder looks into what it is given.
        const unknown = frameOf(head, 1, data).fill(
          0,
          head.length - CODEC_FROM_END,
          head.length - CODEC_FROM_END + 1,
        );
        const isKey = head[head.length - KEY_FLAG_FROM_END];
        if (!isKey && told < 20)
          toBen.tell(unknown, frameOf(head, 1, data), chat(`After false key ${++told}.`));
        return null;
      },
      async () => {
        for (let each = 1; each <= 20; each++) await shows(`After false key ${each}.`);
      },
    );
  });

  await t.test("gives no decoder a huge picture, whatever the frame is marked as", async () => {
    const huge = Buffer.from((await shoot("64x36", 1, 20)).frames[0]!);
    huge.set(concat([write.u16(5000), write.u16(5000)]), 6);
    const hugeVp9 = Buffer.from("824983420138713876000000", "hex"); // 5000 by 5000 too
    for (const [key, codec, data] of [
      [0, VP9, hugeVp9],
      [0, VP8, hugeVp9],
      [1, VP9, hugeVp9],
      [1, VP8, huge],
    ] as const)
      await spoiling(
        (head) =>
          frameOf(head, key, data).fill(
            codec,
            head.length - CODEC_FROM_END,
            head.length - CODEC_FROM_END + 1,
          ),
        () => tileOf(ben, ADA.name).getByText("cannot show this video").waitFor(),
      );
    assert.ok((await ben.evaluate(() => window.widest)) <= 640);
  });

  await t.test("takes the next notice after one that it cannot read, or fails on", async () => {
    const errors: Error[] = [];
    ben.removeAllListeners("pageerror");
    ben.on("pageerror", (error) => errors.push(error));
    toBen.tell(Buffer.of(MEETING, 0), jsonMessage(CHAT, null), chat("After two faults"));
    await shows("After two faults");
    await eventually("both are reported", () => errors.length >= 2);
    ben.on("pageerror", assert.ifError);
  });

  await t.test("does not show the last shared window when the next sharing begins", async () => {
    await button(ada, "Share screen").click();
    await reads(ben, 1);
    await button(ada, "Stop sharing").click();
    await ben.locator("#large .screen").waitFor({ state: "detached" });
    // The next window gives no picture.
    await ada.evaluate(() => {
      const { getDisplayMedia } = navigator.mediaDevices;
      navigator.mediaDevices.getDisplayMedia = async () => {
        navigator.mediaDevices.getDisplayMedia = getDisplayMedia;
        return new MediaStream([
          Reflect.construct(Reflect.get(window, "MediaStreamTrackGenerator"), ["video"]) as MediaStreamTrack,
        ]);
      };
    });
    await button(ada, "Share screen").click();
    await ben.locator("#large .screen[data-picture]").waitFor();
    const canvases = await ben.locator("#large .screen canvas").count();
    await button(ada, "Stop sharing").click();
    await ben.locator("#large .screen").waitFor({ state: "detached" });
    assert.equal(canvases, 0);
  });

  await t.test("shares a screen whose script could not be fetched at first", async () => {
    await ada.evaluate(() => {
      let tries = 0;
      window.Worker = new Proxy(Worker, {
        construct: (Real, [script, options]) => new Real(tries++ < 2 ? "missing.js" : script, options),
      });
    });
    await button(ada, "Share screen").click();
    await button(ada, "Stop sharing").waitFor();
    await ada.evaluate(() => window.turnTo(2));
    await reads(ben, 2);
  });

  await t.test(
    "is heard by way of a worklet, as in Firefox, whose script could not be fetched at first",
    async () => {
      await ada.evaluate(() => {
        Reflect.deleteProperty(window, "MediaStreamTrackProcessor");
        let tries = 0;
        const { addModule } = Worklet.prototype;
        Worklet.prototype.addModule = function (script) {
          return addModule.call(this, tries++ < 2 ? "missing.js" : script);
        };
      });
      await button(ada, "Unmute").click();
      await hears(ben, ADA);
    },
  );
});
