// A guest's page when its host dies, or a chair takes something back. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { button, enter, launch, openTab } from "./harness/browser";
import { open, press } from "./harness/chairing";
import { guestLink, invitationOf, spoilNetwork, startMember } from "./harness/guests";
import { stop, tidemesh, wholeMeetingAt } from "./harness/nodes";
import { eventually } from "./harness/patience";

void test("a guest's page", async (t) => {
  const organiser = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const link = await invitationOf(organiser);
  const host = await startMember(t, "Ben", "join", link);
  const writer = await startMember(t, "Max", "join", link, "--guests", "0");
  const chair = (...order: string[]): Promise<boolean> =>
    eventually(order.join(" "), () =>
      tidemesh(organiser.state, "chair", ...order).then(
        () => true,
        () => false,
      ),
    );
  const browser = await launch(t);
  const page = await openTab(browser);
  await enter(page, guestLink(link), "Gil");

  await t.test("ends a visit at Leave, though no host is in reach", async () => {
    const visits = async (): Promise<string[]> =>
      (await tidemesh(organiser.state, "attendance").catch(() => "")).match(/^"Gil".*/gm) ?? [];
    await eventually("it has a visit", async () => (await visits()).length === 1);
    await page.evaluate(() => void (RTCDataChannel.prototype.send = (): void => {}));
    await press(page, "Leave");
    await page.reload();
    await page.getByText("Looking for the meeting").first().waitFor({ state: "hidden" });
    await page.getByLabel("Your name").fill("Gil");
    await button(page, "Join meeting").click();
    await eventually("it has two", async () => /^[^|]*,left,[^|]*\|[^|]*$/.test((await visits()).join("|")));
  });

  await t.test("drops a hidden author's words, and shows them again once they are let back in", async () => {
    await chair("admit", "Max");
    await open(page, "Chat");
    const message = page.locator("#chat-list").getByText("The ford is open");
    await chair("captioner", "Max");
    const desk = await openTab(browser);
    await enter(desk, writer.page, "Max");
    await desk.locator("#caption-text").fill("Good morning");
    await desk.keyboard.press("Enter");
    await page.locator("#notices").getByRole("button", { name: "Show captions" }).click();
    const caption = page.locator('#caption-lines [aria-hidden="false"]');
    for (const words of [caption, message]) {
      if (words === message) await tidemesh(writer.state, "chat", "The ford is open");
      await words.waitFor();
      await chair("remove", "Max", "--hide");
      await words.waitFor({ state: "detached" });
      await desk.locator("#outside").waitFor();
      await chair("admit", "Max");
      await words.waitFor();
      await desk.locator("#meeting").waitFor();
    }
  });

  await t.test(
    "answers its chair while it has no host, and takes an unconfirmed order to the next",
    async () => {
      await chair("appoint", "Gil");
      await open(page, "Chair");
      await spoilNetwork(t, `ip saddr ${host.address} ip daddr 203.0.113.0/24 drop`);
      await page.locator("#meeting-title").fill("Given once");
      await page.keyboard.press("Enter");
      await page.locator("#title", { hasText: "Given once" }).waitFor();
      await stop(host.child, "SIGKILL");
      await page.locator("#summary", { hasText: "Not connected" }).waitFor();
      await page.getByRole("radio", { name: "Locked" }).click();
      const answer = page.locator(".notice", { hasText: "That may not have been done" });
      await answer.getByRole("button", { name: "Dismiss" }).click();
      await answer.waitFor({ state: "hidden" });
      await page.locator("#mute-all").click();
      await answer.waitFor();
      await startMember(t, "Cy", "join", link);
      await eventually("the organiser has it", async () =>
        (await wholeMeetingAt(organiser.state)).includes("Given once"),
      );
    },
  );

  await t.test("keeps a notice readable beside the chat on a small phone", async () => {
    await chair("ask", "Shall we meet again tomorrow?", "yes", "no");
    await open(page, "Chat");
    await page.setViewportSize({ width: 568, height: 320 });
    const words = page.locator(".notice p", { hasText: "A chair asks" });
    assert.ok((await words.boundingBox())!.width > 150);
  });

  await t.test("closes its dialogs when its user is removed", async () => {
    await press(page, "Invite");
    await button(page, "Done").waitFor();
    await chair("dismiss", "Gil");
    await chair("remove", "Gil");
    await page.locator("#outside-title", { hasText: "A chair has removed you" }).waitFor();
    assert.ok(await page.locator("#invitation").isHidden());
  });
});
