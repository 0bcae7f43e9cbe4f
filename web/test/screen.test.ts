import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { chromium } from "playwright-core";
import { RequestType } from "../src/node/messages";
import { isScreen, readScreenFrame } from "../src/screen/format";
import { ADA, BEN, browserOf, button, enter, onPath, openTab, tileOf } from "./harness/browser";
import { wallAnywhereIn } from "./harness/movie";
import { scratchFolder, start, startPair } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { sees } from "./harness/senses";
import { installSlides, reads } from "./harness/slides";
import { Tap } from "./harness/tap";

const pass = (message: Buffer) => message;

test("a shared screen", async (t) => {
  const { host, guest } = await startPair(t);
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  const [toBen, bensAddress] = await Tap.before(t, guest.page);
  await Promise.all([ada, ben].map((page) => page.addInitScript(installSlides)));
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, bensAddress, BEN.name)]);
  const turnTo = (slide: number) => ada.evaluate((slide) => window.turnTo(slide), slide);
  const setCap = async (mbps: string) => {
    await ada.getByLabel("Upload cap").fill(mbps);
    await ada.keyboard.press("Enter");
  };
  await ada.keyboard.press("h");

  await t.test(
    "full of small print gets through a cap of 3 Mbit/s in small frames, beside the camera",
    async () => {
      let largest = 0;
      toBen.toPage = (message, notice) => {
        if (notice?.type === "frame" && isScreen(notice.frame))
          largest = Math.max(largest, notice.frame.data.length);
        return message;
      };
      await setCap("3");
      await button(ada, "Share screen").click();
      await reads(ben, 1);
      await ben.getByText("2 people · 0 cameras").waitFor();
      await button(ada, "Start camera").click();
      await turnTo(0);
      await reads(ben, 0);
      await sees(ben, ADA);
      assert.ok(largest > 0 && largest < 8000, `${largest} bytes`);
    },
  );

  await t.test("never keeps a part of the last slide when a change is lost", async () => {
    await turnTo(1);
    await reads(ben, 1);
    // The figures in the middle change from slide to slide. All that would replace one block of them is lost.
    const [column, row] = [3, 2];
    toBen.toPage = (message, notice) => {
      const frame =
        notice?.type === "frame" && isScreen(notice.frame) ? readScreenFrame(notice.frame.data) : null;
      return frame?.patches.some((patch) => !patch.sharp || (patch.column === column && patch.row === row))
        ? null
        : message;
    };
    await turnTo(2);
    const colour = () =>
      ben
        .locator("#large canvas:first-child")
        .evaluate(
          (canvas: HTMLCanvasElement, [x, y]) =>
            [...canvas.getContext("2d")!.getImageData(x!, y!, 1, 1).data].join(),
          [column * 128 + 5, row * 128 + 5],
        );
    await eventually("the block is blank", async () => (await colour()) === "33,45,56,255");
    await ben.getByText("Some of the screen is still on its way").waitFor();
    toBen.toPage = pass;
    await reads(ben, 2);
  });

  await t.test("that stands still reaches a latecomer, who can give it the whole display", async () => {
    await ben.reload();
    await reads(ben, 2);
    await button(ben, "Full screen").click();
    await ben.locator(".screen:fullscreen").waitFor();
    await button(ben, "Full screen").click();
  });

  await t.test("is not fetched for audio only, and the user is told what they miss", async () => {
    await button(ben, "Devices").click();
    await ben.getByLabel("Audio only").check();
    await eventually("nothing is watched", () => toBen.requestsOfType(17).at(-1)?.length === 2);
    await ben.getByText("Ada is sharing a screen, and you have chosen audio only.").waitFor();
    await button(ben, "Show video").click();
    await reads(ben, 2);
  });

  await t.test("that cannot get through tells its sharer why, and comes back when it can", async () => {
    await setCap("0.1");
    await ada
      .locator("#notices")
      .getByText("Your screen is not getting through: your upload cap of 100 kbit/s")
      .waitFor();
    await turnTo(3);
    await setCap("");
    await reads(ben, 3);
    await ada.locator("#notices").getByText("Your screen").waitFor({ state: "detached" });
    await button(ada, "Stop sharing").click();
    await tileOf(ben, "Ada’s screen").waitFor({ state: "detached" });
    await sees(ben, ADA);
  });
});

test("a tab that is chosen in the browser's own picker is seen until the browser ends that", async (t) => {
  const { host, guest } = await startPair(t);
  const picking = await chromium.launch({
    executablePath: onPath("chromium"),
    args: ["--auto-select-tab-capture-source-by-title=Supplies"],
  });
  t.after(() => picking.close());
  const [ada, ben] = await Promise.all([openTab(picking), browserOf(t, BEN)]);
  const slide = await ada.context().newPage();
  await slide.setContent('<title>Supplies</title><body style="background: rgb(40, 150, 70)">');
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, guest.page, BEN.name)]);
  await ada.bringToFront();
  await button(ada, "Share screen").click();
  await eventually("Ben sees that tab's green", () =>
    ben.locator("#large .screen canvas:first-child").evaluate((canvas: HTMLCanvasElement) => {
      const { data } = canvas.getContext("2d")!.getImageData(canvas.width / 2, canvas.height / 2, 1, 1);
      return [40, 150, 70].every((shade, index) => Math.abs(data[index]! - shade) < 25);
    }),
  );
  await slide.close();
  await button(ada, "Share screen").waitFor();
  await tileOf(ben, "Ada’s screen").waitFor({ state: "detached" });
});

test("a recording shows the cameras once a shared screen has stopped coming", async (t) => {
  const { host, guest, guestState } = await startPair(t);
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  const [fromAda, adasAddress] = await Tap.before(t, host.page);
  await Promise.all([ada, ben].map((page) => page.addInitScript(installSlides)));
  await Promise.all([enter(ada, adasAddress, ADA.name), enter(ben, guest.page, BEN.name)]);
  await button(ben, "Start camera").click();
  await button(ada, "Share screen").click();
  await reads(ben, 1);
  fromAda.toNode = (message) => (message[0] === RequestType.publish ? null : message);
  const file = join(scratchFolder(), "stalled.mp4");
  await start(t, "tidemesh", ["record", file, "--height", "360", "--state", guestState], /^Recording/);
  await eventually("the film shows Ben", () => wallAnywhereIn(file, BEN));
});
