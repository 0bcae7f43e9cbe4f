// Each tile takes the size of picture that it needs.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import type { Frame, Size } from "../src/node/model";
import { ADA, BEN, browserOf, button, enter, joinAs } from "./harness/browser";
import { assertExactAfterLoss } from "./harness/exactness";
import { startPair } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { sees } from "./harness/senses";
import { Tap } from "./harness/tap";

/** From now on, counts the refreshes of the screen at which the other person's tile lacks their red wall. */
function countBlanks(page: Page): Promise<void> {
  return page.evaluate(() => {
    const counter = Object.assign(window, { blanks: 0 });
    const copy = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true })!;
    const check = () => {
      const video = document.querySelector<HTMLVideoElement>(".tile video:not(.mirrored)");
      copy.clearRect(0, 0, 1, 1);
      if (video?.checkVisibility()) copy.drawImage(video, 0, 0, 4, 4, 0, 0, 1, 1);
      if (copy.getImageData(0, 0, 1, 1).data[0]! < 150) counter.blanks++;
      requestAnimationFrame(check);
    };
    check();
  });
}

test("a tile", async (t) => {
  const { host, guest } = await startPair(t);
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  const [toBen, bensAddress] = await Tap.before(t, guest.page);
  let frames: Frame[] = [];
  toBen.toPage = (message, notice) => {
    if (notice?.type === "frame" && notice.frame.track !== "speech") frames.push(notice.frame);
    return message;
  };
  const getsOnly = (size: Size) =>
    eventually(
      `only the ${size} comes`,
      () => frames.length >= 30 && frames.slice(-30).every(({ track }) => track === size),
    );
  await ben.setViewportSize({ width: 340, height: 640 });
  await Promise.all([joinAs(ada, host.page, ADA.name), enter(ben, bensAddress, BEN.name)]);

  await t.test("that is small shows the thumbnail, which is exact after any loss", async () => {
    await sees(ben, ADA);
    await getsOnly("thumbnail");
    const thumbnails = () => frames.filter(({ track }) => track === "thumbnail");
    await eventually("a long run has come", () => thumbnails().length > 90);
    await assertExactAfterLoss(ben, thumbnails());
  });

  await t.test("changes size when it is pinned and unpinned, and is never blank", async () => {
    await countBlanks(ben);
    for (const size of ["video", "thumbnail"] as const) {
      frames = [];
      await button(ben, `Pin ${ADA.name}`).click();
      await getsOnly(size);
      await sees(ben, ADA);
    }
    assert.equal(await ben.evaluate("blanks"), 0);
  });
});
