// Working groups, an interpreter and private words, for a member and two guests. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { assertAccessible } from "./harness/accessibility";
import {
  ADA,
  BEN,
  browserOf,
  button,
  CY,
  enter,
  joinAs,
  launch,
  recordDevices,
  tileOf,
} from "./harness/browser";
import { open, order } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { stop, tidemesh } from "./harness/nodes";
import { hears, hearsNobody, sees } from "./harness/senses";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";

const isIn = (page: Page, room: string) => page.locator("#room-chip").getByText(room).waitFor();

async function write(page: Page, box: string, text: string): Promise<void> {
  await page.locator(box).fill(text);
  await page.locator(box).press("Enter");
}

test("a meeting divides, writes in private, comes back and is interpreted", async (t) => {
  const chair = await startMember(t, ADA.name, "host", "--deadline-ms", "2000", "--guests", "0");
  const invitation = await invitationOf(chair);
  const dee = await startMember(t, "Dee", "join", invitation);
  const [ada, ben, cy] = await Promise.all([
    browserOf(t, ADA),
    browserOf(t, BEN),
    launch(t, await recordDevices(CY)).then(spanishPhone),
  ]);
  await cy.goto(guestLink(invitation));
  await Promise.all([
    enter(ada, chair.page, ADA.name),
    joinAs(ben, guestLink(invitation), BEN.name),
    write(cy, "#name", CY.name),
  ]);
  await hears(ada, BEN);
  await hears(cy, BEN);
  const written = "Ada Ben Cy Dee the well is dry pump mind press help Kreyòl";

  await t.test("a room is seen and heard only by its people, and a move mutes", async () => {
    await open(ada, "Chair");
    await button(ada, "Working groups").click();
    await ada.getByLabel("Assign people").selectOption("hand");
    await button(ada, "Open the rooms").click();
    await isIn(ada, "Main room");
    await order(ada, BEN, "Move them");
    await tidemesh(chair.state, "chair", "assign", BEN.name, "1");
    await isIn(ben, "Room 1");
    await button(ben, "Unmute").click();
    await tileOf(ada, BEN.name).waitFor({ state: "hidden" });
    await Promise.all([hearsNobody(ada), hearsNobody(cy)]);
    await assert.rejects(tidemesh(dee.state, "room", "1"), /not your room/);

    for (const name of [CY.name, "Dee"]) await tidemesh(chair.state, "chair", "assign", name, "1");
    await Promise.all([hears(cy, BEN), sees(cy, BEN)]);
    await cy.locator("#room-chip").click();
    await assertSpanishAndWhole(cy, written);
    await assertAccessible(cy);
    assert.match(await tidemesh(dee.state, "rooms"), /You are in room 1/);
  });

  await t.test(
    "its chat passes between pages and nodes, and a chair who visits later reads none",
    async () => {
      await open(ben, "Chat");
      await write(ben, "#chat-text", "the well is dry");
      await assert.rejects(tidemesh(dee.state, "chat", "the pump"), /not sent to everybody/);
      assert.match(await tidemesh(dee.state, "chat", "--room", "1", "the pump"), / to room 1/);
      for (const text of ["the well is dry", "the pump"])
        await ben.locator("#chat-list").getByText(text).waitFor();
      assert.match(await tidemesh(dee.state, "chat"), /the well is dry/);

      await ada.locator("#room-chip").click();
      await button(ada, "Enter: Room 1").press("Enter");
      await Promise.all([hears(ada, BEN), sees(ada, BEN)]);
      assert.doesNotMatch(await tidemesh(chair.state, "chat"), /well|pump/);
      assert.doesNotMatch(await tidemesh(chair.state, "chat", "--saved"), /room 1/);
      assert.match(await tidemesh(dee.state, "chat", "--saved"), /room 1.*the pump/);
    },
  );

  await t.test("a private word reaches its reader alone", async () => {
    await order(ben, CY, "Write in private");
    await write(ben, "#words-text", "mind the press");
    await ben.locator("#words-list").getByText("Delivered").waitFor();
    await cy.keyboard.press("w");
    await cy.locator("#words-list").getByText("mind the press").waitFor();
    await assertSpanishAndWhole(cy, written);
    await assertAccessible(cy);
    assert.match(await cy.locator("#words-to :checked").innerText(), /Ben/);
    await cy.locator("#words-to").selectOption("chairs");
    await write(cy, "#words-text", "help");
    await ada.getByText("has written to you in private").first().waitFor();
    assert.match(await tidemesh(chair.state, "whisper"), /^.*to the chairs.*Cy: help\n$/);
    assert.equal(await tidemesh(dee.state, "whisper", BEN.name, "the pump"), "delivered\n");
  });

  await t.test("guests keep their room when their host dies, and its chat when they reload", async () => {
    await startMember(t, "Eve", "join", invitation);
    await stop(dee.child, "SIGKILL");
    await button(ben, "Mute").click();
    await ben.reload();
    await isIn(ben, "Room 1");
    await open(ben, "Chat");
    await ben.locator("#chat-list").getByText("the pump").waitFor();
    await hearsNobody(cy);
    await button(ben, "Unmute").click();
    await Promise.all([hears(cy, BEN), hears(ada, BEN)]);
  });

  await t.test("after a recall, an interpreter is heard by those who choose that language", async () => {
    await tidemesh(chair.state, "chair", "captioner", BEN.name);
    await ben.getByText("You are writing the captions.").first().waitFor();
    assert.ok(await ben.locator("#caption-text").isHidden(), "a caption can be typed in a room");
    await ben.locator("#chat-text").fill("between us");
    await button(ada, "Recall everybody").click();
    await button(ada, "Recall").click();
    await ben.locator("#room-chip").waitFor({ state: "hidden" });
    for (let again = 0; again < 3; again++) await ben.locator("#chat-text").press("Enter");
    await ben.getByText("You began that in another room").first().waitFor();
    await ben.locator("#chat-text").fill("we are back");
    await button(ben, "Send it to everybody").click();
    await ben.locator("#chat-list").getByText("we are back").waitFor();
    assert.doesNotMatch(await ben.locator("#chat-list").innerText(), /between us/);
    await ben.locator("#caption-text").waitFor();
    await tidemesh(chair.state, "chair", "captioner");
    await button(ben, "Unmute").waitFor();
    await tidemesh(chair.state, "chair", "interpreter", BEN.name, "Kreyòl");
    await isIn(ben, "Interpreting");
    await button(ben, "Unmute").click();
    await cy.locator("#room-chip").click();
    await cy.locator("#rooms-language").selectOption("Kreyòl");
    await hearsNobody(ada);
    await button(ada, "Unmute").click();
    await Promise.all([hears(ben, ADA), hears(cy, BEN)]);
    await cy.locator("#rooms-language").selectOption("");
    await hears(cy, ADA);
  });
});
