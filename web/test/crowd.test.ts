// Real pages in a meeting that is too large for them to be told of everybody. Run it with ./isolated.

import { test } from "node:test";
import type { Page } from "playwright-core";
import { button, enter, launch, openTab } from "./harness/browser";
import { open } from "./harness/chairing";
import { addCrowd } from "./harness/crowd";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

const countIs = (page: Page, selector: string, count: number): Promise<boolean> =>
  eventually(`there are ${count} of ${selector}`, async () => (await page.locator(selector).count()) === count);

await test("in a meeting of 197", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
  const invitation = await invitationOf(chair);
  await addCrowd(t, invitation, 195, { messages: 300 });
  await eventually("all is said", async () => (await tidemesh(chair.state, "chat")).split("\n").length > 300);
  const browser = await launch(t);
  const [ada, jose] = [await openTab(browser), await openTab(browser)];
  await enter(ada, chair.page, "Ada");
  await enter(jose, guestLink(invitation), "José Núñez");

  for (const [whose, page] of [["a member's", ada] as const, ["a guest's", jose] as const]) {
    await t.test(`${whose} page counts all, turns pages, and finds a name`, async () => {
      await page.locator("#headcount").getByText("197 people").waitFor();
      await open(page, "People");
      await countIs(page, "#people-list .person", 50);
      await button(page, "Previous page of people").click();
      await page.getByText("Page 4 of 4").waitFor();
      await countIs(page, "#people-list .person", 47);
      await page.locator("#search").fill("SE nun");
      await page.getByText("1 of 197 found").waitFor();
      await page.locator("#people-list").getByText("José Núñez").waitFor();
    });

    await t.test(`${whose} page fetches earlier messages`, async () => {
      await open(page, "Chat");
      await countIs(page, "#chat-list .message", 200);
      await button(page, "Show earlier messages").click();
      await countIs(page, "#chat-list .message", 300);
      await button(page, "Show earlier messages").waitFor({ state: "hidden" });
    });
  }

  await t.test("the chat marks an author who is removed", async () => {
    await tidemesh(chair.state, "chair", "remove", "Guest 130");
    await jose.locator("#chat-list").getByText("Removed by a chair").first().waitFor();
    await jose.locator("#headcount").getByText("196 people").waitFor();
  });
});
