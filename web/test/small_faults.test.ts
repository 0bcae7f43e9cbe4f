// What the lobby, the waiting room and the votes say in their corners. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { button, enter, launch, openTab } from "./harness/browser";
import { open, order, press } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { installSlides } from "./harness/slides";

void test("a meeting", async (t) => {
  const node = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const link = await invitationOf(node);
  const chair = (...words: string[]): Promise<string> => tidemesh(node.state, "chair", ...words);
  const browser = await launch(t);
  const [ada, gil] = [await openTab(browser), await openTab(browser)];
  await enter(ada, node.page, "Ada");

  await t.test("that is full does not tell a lobby that the chair knows, and takes no name of spaces", async () => {
    await gil.goto(guestLink(link));
    await gil.locator("#notices").getByText("Join, and the chair will be told.").waitFor();
    const name = gil.getByLabel("Your name");
    await name.fill("  ");
    assert.equal(await name.evaluate((box: HTMLInputElement) => box.validationMessage), "Type more than spaces.");
    await gil.goto("about:blank");
  });

  await startMember(t, "Ben", "join", link);

  await t.test("lists those who wait as they came, and tells one whose name is vouched for", async () => {
    await chair("door", "waiting-room");
    await open(ada, "People");
    const names = ["Zoe", "Gil", "Max"];
    for (const name of names) {
      await enter(name === "Gil" ? gil : await openTab(browser), guestLink(link), name);
      await button(ada, `Admit: ${name}`).waitFor();
    }
    assert.deepEqual((await ada.locator("#waiting").innerText()).match(/Zoe|Gil|Max/g), names);
    await chair("admit", "Gil", "--name", "Gilbert");
    await gil.getByText(/A chair has vouched for you as .?Gilbert/).waitFor();
  });

  await t.test("dates each question", async () => {
    await chair("ask", "Where to?", "north", "south");
    await press(ada, "Votes");
    await ada.locator(".vote time", { hasText: /20\d\d/ }).waitFor();
  });

  await t.test("leaves a small phone room for the chat beside a screen and captions", async () => {
    await chair("captioner", "Ada");
    await ada.evaluate(installSlides);
    await press(ada, "Share screen");
    await ada.locator("#caption-text").fill("Look at the map");
    await gil.locator("#notices").getByRole("button", { name: "Show captions" }).click();
    await gil.locator('#large [data-picture="sharp"]').waitFor();
    await open(gil, "Chat");
    await gil.setViewportSize({ width: 360, height: 640 });
    await eventually("three lines fit", async () => (await gil.locator("#chat-log").boundingBox())!.height > 60);
    await gil.setViewportSize({ width: 1280, height: 720 });
  });

  await t.test("does not tell a guest who removes its own host of a refusal", async () => {
    await chair("appoint", "Gilbert");
    await gil.getByText("You are now a chair.").waitFor();
    await order(gil, { name: "Ben" }, "Remove from the meeting");
    await gil.locator("#confirm").getByRole("button", { name: "Remove", exact: true }).click();
    await eventually("he is removed", async () => /Removed.*Ben/s.test(await chair("show")));
    await gil.locator("#summary", { hasText: "Not connected" }).waitFor();
    assert.doesNotMatch(await gil.locator("#notices").innerText(), /refused|did not answer|not have been done/i);
  });
});
