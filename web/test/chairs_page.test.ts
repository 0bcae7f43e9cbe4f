// What a chair's page offers, and what it says of what it has done.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Locator } from "playwright-core";
import { button, enter, IN_FIREFOX, launch, openTab } from "./harness/browser";
import { open, order, press } from "./harness/chairing";
import { scratchFolder, startNode, stop, tidemesh } from "./harness/nodes";
import { eventually, PATIENCE_MS } from "./harness/patience";

/** Playwright is told of no download in Firefox, so this takes the file as the page hands it over. */
async function offeredBy(pressed: Locator): Promise<{ name: string; text: string }> {
  const offer = await pressed.page().evaluateHandle(() => ({
    file: new Promise<{ name: string; text: string }>((take) => {
      let last: Blob;
      URL.createObjectURL = (blob): string => ((last = blob as Blob), "about:blank");
      HTMLAnchorElement.prototype.click = function (): void {
        void last.text().then((text) => take({ name: this.download, text }));
      };
    }),
  }));
  await pressed.click();
  return offer.evaluate(({ file }) => file);
}

async function saved(pressed: Locator): Promise<{ name: string; text: string }> {
  if (IN_FIREFOX) return offeredBy(pressed);
  const [file] = await Promise.all([pressed.page().waitForEvent("download"), pressed.click()]);
  return { name: file.suggestedFilename(), text: readFileSync(await file.path(), "utf8") };
}

void test("a chair's page", async (t) => {
  const state = scratchFolder();
  const host = await startNode(t, state, "host");
  const browser = await launch(t);
  // Its date is not that of UTC, and is at least half an hour from changing.
  const isLate = new Date(Date.now() + 30 * 60_000).getUTCHours() >= 11;
  const timeZone = isLate ? "Pacific/Kiritimati" : "Pacific/Pago_Pago";
  const ada = await browser.newPage({ timezoneId: timeZone });
  ada.setDefaultTimeout(PATIENCE_MS);
  await enter(ada, host.page, "Ada");
  const say = async (words: string): Promise<void> => {
    await open(ada, "Chat");
    await ada.keyboard.type(`${words}\n`);
    await ada.locator("#chat-list").getByText(words).waitFor();
  };
  await say("Before he came");
  await tidemesh(state, "chair", "door", "waiting-room");
  const deputy = await startNode(t, scratchFolder(), "join", (await tidemesh(state, "invite")).trim());
  const ben = await openTab(browser);

  await t.test("warns of a namesake at the door, and of leaving them there", async () => {
    await enter(ben, deputy.page, "ada");
    await open(ada, "People");
    await ada.locator("#waiting").getByText("Somebody who is in has the same name").waitFor();
    await press(ada, "Leave");
    await ada.locator("#confirm").getByRole("button", { name: "Cancel" }).click();
  });

  await t.test("admits somebody, to whom the earlier chat is no news", async () => {
    await button(ben, "Back to the device check").click();
    await ben.getByLabel("Your name").fill("Ben");
    await button(ben, "Join meeting").click();
    await button(ada, "Admit: Ben").click();
    await button(ben, "Leave").waitFor();
    await say("Welcome");
    await ben.locator("#announcements", { hasText: "Welcome" }).waitFor({ state: "attached" });
    assert.equal(await button(ben, "Chat").getAttribute("aria-description"), "1 unread");
  });

  await t.test("saves a transcript under the local date, and says that a line was open", async () => {
    await order(ada, { name: "Ben" }, "Make the captioner");
    await ada.locator("footer").getByRole("button", { name: "Show captions" }).click();
    await ben.locator("#caption-text").fill("Good morning");
    await ben.keyboard.type("\nWe need");
    for (const words of ["Good morning", "We need"])
      await ada.locator("#caption-lines").getByText(words).waitFor();
    const { name, text } = await saved(ada.locator("#caption-save"));
    assert.equal(name, `transcript-${new Date().toLocaleDateString("sv", { timeZone })}.txt`);
    assert.match(text, /We need|still being written/);
  });

  await t.test("still leads to the transcript after the captions have ended, and a reload", async () => {
    await order(ada, { name: "Ben" }, "End the captions");
    await ben.getByText("You are no longer writing the captions.").waitFor();
    await ada.reload();
    await ada.locator("#caption-save").waitFor();
  });

  await t.test(
    "appoints a deputy, whose notice follows the language, and dismisses him after Leave",
    async () => {
      await open(ben, "Devices");
      await order(ada, { name: "Ben" }, "Make a chair");
      await ben.getByText("You are now a chair.").waitFor();
      await ben.locator("#language").selectOption("es");
      assert.equal(await ben.getByText("You are now a chair.").count(), 0);
      await ben.locator('[data-action="leave"]').click();
      await ada.getByText("Chair · Only relaying").waitFor();
      await ada.locator("#people-count", { hasText: /· 1 only relaying$/ }).waitFor();
      await order(ada, { name: "Ben" }, "Dismiss as chair");
      await ada.getByText("Chair · Only relaying").waitFor({ state: "hidden" });
    },
  );

  await t.test(
    "replaces the link though it is first in, and its calendar file replaces the last",
    async (t) => {
      const eventOffered = async (): Promise<string> => {
        await ada.locator("#guest-page").fill("https://example.org/guest.html");
        await ada.locator("#event-start").fill("2030-03-04T09:00");
        const { text } = await saved(button(ada, "Download a calendar file"));
        await button(ada, "Done").click();
        return /^UID:.*/m.exec(text)![0];
      };
      await press(ada, "Invite");
      const first = await eventOffered();
      for (const { child } of [host, deputy]) await stop(child);
      await startNode(t, state, "host");
      await eventually("it has caught up", () => tidemesh(state, "invite").catch(() => ""));
      await ada.getByText("Tidemesh is not running").waitFor({ state: "hidden" });
      await open(ada, "Chair");
      for (const label of ["Replace the link", "Replace", "Do it now"]) await button(ada, label).click();
      assert.equal(await eventOffered(), first);
    },
  );
});
