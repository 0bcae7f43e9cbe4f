// A guest on a phone. Safari cannot be run here, so this is Chromium with what Safari lacks taken away.

import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { assertAccessible } from "./harness/accessibility";
import { ADA, BEN, browserOf, button, enter, launch, openTab, tileOf } from "./harness/browser";
import { open } from "./harness/chairing";
import { guestLink, invitationOf, keepBrowsersAway, startMember } from "./harness/guests";
import { wallAnywhereIn } from "./harness/movie";
import { scratchFolder, start, stop, tidemesh } from "./harness/nodes";
import { PASTED } from "./harness/pasted";
import { eventually } from "./harness/patience";
import { hears, sees } from "./harness/senses";
import { installSlides, reads } from "./harness/slides";

const [UPRIGHT, SIDEWAYS] = [
  { width: 360, height: 660 },
  { width: 740, height: 330 },
];

/** Runs in the page. */
function takeAwayWhatSafariLacks(): void {
  for (const name of ["MediaStreamTrackProcessor", "MediaStreamTrackGenerator"])
    Reflect.deleteProperty(window, name);
  Reflect.deleteProperty(AudioContext.prototype, "setSinkId");
  const { play } = HTMLMediaElement.prototype;
  HTMLVideoElement.prototype.play = function () {
    if (!this.playsInline) reportError(new Error("an iPhone would not play this video in place"));
    return play.call(this);
  };
  const withoutWebp = `{
    const { convertToBlob } = OffscreenCanvas.prototype;
    OffscreenCanvas.prototype.convertToBlob = function (wish) {
      return convertToBlob.call(this, wish.type === "image/webp" ? {} : wish);
    };
  }`;
  addEventListener("DOMContentLoaded", () => document.getElementById("screen.js")?.prepend(withoutWebp));
}

const boxOf = async (page: Page, selector: string) => (await page.locator(selector).first().boundingBox())!;

async function assertOneLineOfControls(page: Page, along: "x" | "y"): Promise<void> {
  const boxes = await page
    .locator("footer button:visible")
    .evaluateAll((all) => all.map((each) => each.getBoundingClientRect()));
  const { width, height } = page.viewportSize()!;
  assert.equal(boxes.length, 7);
  assert.equal(new Set(boxes.map((box) => box[along])).size, 1);
  assert.ok(
    boxes.every((box) => box.right <= width && box.bottom <= height && box.width >= 40 && box.height >= 40),
  );
}

test("a guest on a phone", async (t) => {
  const host = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
  const [ada, phone] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  await Promise.all([ada, phone].map((page) => page.addInitScript(installSlides)));
  await phone.addInitScript(takeAwayWhatSafariLacks);
  await phone.setViewportSize(UPRIGHT);
  const link = guestLink(await invitationOf(host));
  await enter(ada, host.page, ADA.name);

  await t.test("is not told that it relays, and can join without scrolling", async () => {
    await phone.goto(link);
    const { y, height } = (await button(phone, "Join meeting").boundingBox())!;
    assert.ok(y + height <= UPRIGHT.height);
    assert.doesNotMatch(await phone.locator("#lobby").innerText(), /relay/);
  });

  await t.test("has one row of controls, and is seen and heard", async () => {
    await enter(phone, link, BEN.name);
    await assertOneLineOfControls(phone, "y");
    for (const name of ["Start camera", "Unmute"]) await button(phone, name).click();
    await Promise.all([sees(ada, BEN), hears(ada, BEN)]);
    await button(phone, "More").click();
    await assertAccessible(phone);
    await button(phone, "Health").click();
    await phone.getByText("You are a guest").waitFor();
    assert.ok(await button(phone, "Invite").isHidden());
    await button(phone, "Close").click();
  });

  await t.test("pastes text as a member does", async () => {
    for (const page of [ada, phone]) await open(page, "Chat");
    for (const [i, [pasted, read]] of PASTED.entries()) {
      await eventually(
        "the box is empty",
        async () => (await phone.locator("#chat-text").inputValue()) === "",
      );
      await phone.locator("#chat-text").fill(pasted);
      await button(phone, "Send").click();
      assert.equal(await ada.locator(".message .text").nth(i).textContent(), read);
    }
    await button(phone, "Close").click();
  });

  await t.test("is still upright when the keyboard leaves less height than width", async () => {
    await open(phone, "Chat");
    await phone.setViewportSize({ ...UPRIGHT, height: 340 });
    await assertOneLineOfControls(phone, "y");
    assert.ok((await boxOf(phone, "#chat-text")).width > 0.6 * UPRIGHT.width);
    assert.ok((await boxOf(phone, "#chat-log")).height > 100);
    assert.equal(await button(phone, "Chat").getAttribute("aria-expanded"), "true");
    await button(phone, "Chat").click();
  });

  await t.test("sideways, a long title gives way to the signs beside it", async () => {
    await phone.setViewportSize(SIDEWAYS);
    await tidemesh(host.state, "chair", "title", "Flood response: the daily call of all the northern districts");
    await tidemesh(host.state, "chair", "door", "locked");
    await phone.locator("#title").getByText("Flood").waitFor();
    const [sign, summary] = [await boxOf(phone, "#locked:visible"), await boxOf(phone, "#summary")];
    assert.ok(sign.x + sign.width <= summary.x);
    await tidemesh(host.state, "chair", "door", "open");
  });

  await t.test("sideways, has a shared map fill the screen, and can read the chat", async () => {
    await phone.setViewportSize(SIDEWAYS);
    await button(ada, "Share screen").click();
    await reads(phone, 1);
    await assertOneLineOfControls(phone, "x");
    const map = await boxOf(phone, "#large .screen");
    assert.ok(map.height * map.width > 0.8 * SIDEWAYS.height * SIDEWAYS.width, JSON.stringify(map));
    await open(phone, "Chat");
    assert.ok((await boxOf(phone, "#chat-log")).height > 0.6 * SIDEWAYS.height);
    await assertAccessible(phone);
    await button(phone, "Close").click();
  });

  await t.test("sideways beside the chat, a warning on the map is clear of the header", async () => {
    await open(phone, "Chat");
    const top = await phone.locator("#large .tile-note").evaluate((note) => {
      const warning = note.appendChild(new Text("A warning"));
      const { top } = note.getBoundingClientRect();
      return (warning.remove(), top);
    });
    const header = await boxOf(phone, "#meeting header");
    assert.ok(top >= header.y + header.height);
  });

  await t.test("sideways under the keyboard, no control covers another", async () => {
    await phone.setViewportSize({ ...SIDEWAYS, height: 140 });
    const boxes = await phone
      .locator("footer > button:visible > svg, #chat-text, #chat-log")
      .evaluateAll((all) => all.map((each) => each.getBoundingClientRect()));
    assert.equal(boxes.length, 9);
    for (const [i, a] of boxes.entries()) {
      assert.ok(a.top >= 0 && a.bottom <= 140 && a.right <= SIDEWAYS.width && a.height >= 36);
      for (const b of boxes.slice(i + 1))
        assert.ok(a.right <= b.left || b.right <= a.left || a.bottom <= b.top || b.bottom <= a.top);
    }
    await phone.setViewportSize(SIDEWAYS);
    await button(phone, "Close").click();
  });

  await t.test(
    "shares a screen with no WebP, which can be read and is recorded; and is told of another",
    async () => {
      await button(ada, "Stop sharing").click();
      await button(phone, "Stop camera").click();
      await phone.locator("#stage").press("s");
      await reads(ada, 1);
      const file = join(scratchFolder(), "screen.mp4");
      const { child } = await start(
        t,
        "tidemesh",
        ["record", file, "--height", "360", "--state", host.state],
        /^Recording/,
      );
      await eventually("the film has the slide's banner", () =>
        wallAnywhereIn(file, { ...ADA, rgb: [20, 80, 92] }),
      );
      await stop(child);

      // Sideways, a second screen has no tile.
      await button(ada, "Share screen").click();
      await phone.setViewportSize(UPRIGHT);
      await tileOf(phone, "Your screen").getByRole("button").click();
      await phone.setViewportSize(SIDEWAYS);
      await phone.locator("#notices").getByText("Ada is sharing a screen").waitFor();
      await button(phone, "Show it").click();
      await reads(phone, 1);
      await button(phone, "Stop sharing").click();
    },
  );

  await t.test("keeps a raised hand through a reload", async () => {
    await button(phone, "Raise hand").click();
    await button(phone, "Lower hand").waitFor();
    await phone.reload();
    await open(phone, "Chat");
    await phone.locator("#chat-text").fill("Back");
    await eventually("it is sent", async () => {
      await button(phone, "Send").click();
      return ada.getByText("Back", { exact: true }).isVisible();
    });
    await eventually(
      "it is up",
      async () => JSON.parse(await tidemesh(host.state, "chair", "show", "--json")).hands.length,
    );
  });
});

test("a guest who cannot take part is told why", async (t) => {
  const host = await startMember(t, "Ada", "host");
  const link = guestLink(await invitationOf(host));
  const page = await openTab(await launch(t));

  await t.test("too far away for the deadline", async (far) => {
    await keepBrowsersAway(far, 400);
    await enter(page, link, BEN.name);
    await page.locator('#summary[data-tone="bad"]').getByText("Too far away").click();
    await page.getByText("this meeting allows 150 ms").waitFor();
  });

  await t.test("too early, or with a link that reaches nobody", async () => {
    await stop(host.child);
    await page.goto("about:blank");
    await enter(page, link, BEN.name);
    await page.getByRole("heading", { name: "Waiting for the meeting" }).waitFor();
    await button(page, "Leave").click();
    await button(page, "Use another link").click();
    await page.getByLabel("Paste the invitation").waitFor();
  });
});
