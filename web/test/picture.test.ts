// What reaches a decoder, and what an encoder is made to do.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Frame } from "../src/node/model";
import { ADA, BEN, browserOf, button, enter, joinAs, tileOf } from "./harness/browser";
import { assertExactAfterLoss } from "./harness/exactness";
import { startPair } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { look, sees } from "./harness/senses";
import { Tap } from "./harness/tap";

const [PUBLISH, REQUEST_KEY_FRAME, TARGET] = [4, 6, 6];
const PLAY_BY_OFFSET = 62;
const pass = (message: Buffer) => message;

/** Runs in the page, and on its speech's thread. Counts what its decoders are given, and notes how its encoder is set. */
function spyOnCodecs(): void {
  const spy = Object.assign(globalThis, { decoded: 0, bitrate: 0 });
  for (const { prototype } of [VideoDecoder, AudioDecoder]) {
    const decode = prototype.decode as (chunk: unknown) => void;
    prototype.decode = function (chunk: unknown) {
      spy.decoded++;
      decode.call(this, chunk);
    };
  }
  const configure = VideoEncoder.prototype.configure;
  VideoEncoder.prototype.configure = function (config) {
    if (config.framerate === 30) spy.bitrate = config.bitrate ?? 0;
    configure.call(this, config);
  };
}

test("pictures", async (t) => {
  const { host, guest } = await startPair(t);
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  const [fromAda, adasAddress] = await Tap.before(t, host.page);
  const [toBen, bensAddress] = await Tap.before(t, guest.page);
  await Promise.all([ada, ben].map((page) => page.addInitScript(spyOnCodecs)));
  await Promise.all([joinAs(ada, adasAddress, ADA.name), enter(ben, bensAddress, BEN.name)]);
  await button(ben, "Unmute").click();
  await sees(ben, ADA);
  t.afterEach(() => (fromAda.toPage = toBen.toPage = toBen.toNode = pass));

  /** Waits for `count` more frames to come from Ben's node, and passes each through `change`. */
  async function spoil(
    count: number,
    change: (frame: Frame, message: Buffer) => Buffer | null,
  ): Promise<void> {
    toBen.toPage = (message, notice) =>
      notice?.type === "frame" ? (count--, change(notice.frame, message)) : message;
    await eventually("frames have come", () => count <= 0);
  }

  await t.test("are exact after any loss, because each frame names its true reference", async () => {
    const frames: Frame[] = [];
    await ben.reload();
    await spoil(0, (frame, message) => (frame.track === "video" && frames.push(frame), message));
    await eventually(
      "a long run follows a key frame",
      () => frames.length - frames.findIndex(({ key }) => key) > 90 && frames.some(({ key }) => key),
    );
    await assertExactAfterLoss(ben, frames);
  });

  await t.test(
    "are held after a lost reference, with a note, until the key frame that the page asks for",
    async () => {
      // Since its reload a busy page may have shown nothing yet, and no key frame will get through.
      await sees(ben, ADA);
      const asked = toBen.requestsOfType(REQUEST_KEY_FRAME).length;
      let lost = false;
      const loseOne = (frame: Frame, message: Buffer) => {
        const drop = frame.track === "video" && (frame.key || (frame.layer === 0 && !lost));
        lost ||= drop;
        return drop ? null : message;
      };
      await spoil(1, loseOne);
      await tileOf(ben, ADA.name).getByText("Picture held: a frame was lost").waitFor();
      await spoil(200, loseOne);
      const held = await look(ben, ADA.name);
      await spoil(50, loseOne);
      assert.ok(held && held.square >= 0);
      assert.deepEqual(await look(ben, ADA.name), held);
      assert.ok(toBen.requestsOfType(REQUEST_KEY_FRAME).length > asked);
      toBen.toPage = pass;
      await sees(ben, ADA);
    },
  );

  await t.test("and speech never reach a decoder after their play_by", async () => {
    // The node's own last reading of its clock is the latest moment that is surely past.
    let nodeNow = 0;
    let late = 0;
    toBen.toPage = (message, notice) => {
      if (notice?.type === "clock") nodeNow = notice.now;
      if (notice?.type !== "frame") return message;
      message.writeBigInt64LE(BigInt(Math.floor(nodeNow * 1000)), PLAY_BY_OFFSET);
      late++;
      return message;
    };
    await ben.reload();
    const speech = await eventually("speech has its thread", () =>
      ben.workers().find((each) => each.url().endsWith("speech.js")),
    );
    await speech.evaluate(spyOnCodecs);
    late = 0;
    await eventually("many late frames have come", () => late > 200);
    assert.deepEqual([await ben.evaluate("decoded"), await speech.evaluate("decoded")], [0, 0]);
    toBen.toPage = pass;
    await sees(ben, ADA);
    await eventually("speech is decoded", () => speech.evaluate<boolean>("decoded > 0"));
  });

  await t.test("are encoded at the node's target, and not at all while that is zero", async () => {
    fromAda.toPage = (message) => (message[0] === TARGET ? null : message);
    const setTarget = (kbps: number) => fromAda.tell(Buffer.of(TARGET, kbps & 255, kbps >> 8, 0, 0));
    const sent = (track: number) =>
      fromAda.requestsOfType(PUBLISH).filter((message) => message[1] === track).length;
    setTarget(123);
    await ada.waitForFunction(() => Reflect.get(window, "bitrate") === 123_000);

    setTarget(0);
    await ada.getByText("Not sent: the meeting has no room").waitFor();
    const speech = sent(1);
    await eventually("what was under way has passed", () => sent(1) > speech + 25);
    const [video, thumbnails] = [sent(0), sent(2)];
    await eventually("speech goes on", () => sent(1) > speech + 75);
    assert.deepEqual([sent(0), sent(2)], [video, thumbnails]);
    setTarget(400);
    await eventually("video resumes", () => sent(0) > video && sent(2) > thumbnails);
  });
});
