// The orders that meeting.test.ts does not give.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertAccessible } from "./harness/accessibility";
import { ADA, BEN, browserOf, button, enter, tileOf } from "./harness/browser";
import { open, order } from "./harness/chairing";
import { scratchFolder, startNode, startPair, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { sees } from "./harness/senses";

test("a chair", async (t) => {
  const { host, guest, hostState, guestState } = await startPair(t);
  const oldLink = (await tidemesh(hostState, "invite")).match(/tidemesh\d\S+/)![0];
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, guest.page, BEN.name)]);
  const knock = async (link: string, name: string) => {
    const page = await ben.context().newPage();
    await enter(page, (await startNode(t, scratchFolder(), "join", link, "--name", name)).page, name);
    return page;
  };

  await t.test("is the only one who is offered orders", async () => {
    await open(ben, "People");
    await ben.getByLabel("Options for Ada").click();
    const offered = await ben.locator("#person button:visible").allTextContents();
    assert.deepEqual(offered, ["Pin for me", "Write in private", "Close"]);
    await ben.keyboard.press("Escape");
    assert.equal(await button(ben, "Chair").count(), 0);
  });

  await t.test("gives out the camera places, and the rest wait in a line that all can see", async () => {
    await open(ada, "Chair");
    await ada.getByLabel("Camera places", { exact: true }).fill("1");
    await ada.keyboard.press("Enter");
    await button(ada, "Start camera").click();
    await sees(ben, ADA);
    await button(ben, "Start camera").click();
    await ben.locator("#notices").getByText("You are number 1 in the line").waitFor();
    await open(ada, "People");
    await button(ada, "Give a place: Ben").click();
    await sees(ada, BEN);
    await ben.locator("#line-list").getByText("Ada").waitFor();
  });

  await t.test("stops a camera, which stays off when it is allowed again", async () => {
    await order(ada, BEN, "Stop their camera and screen");
    await ben.getByText("A chair has stopped your camera").waitFor();
    await sees(ben, ADA);
    await order(ada, BEN, "Allow their camera and screen");
    await eventually("he may start it", () => button(ben, "Start camera").isEnabled());
  });

  await t.test("vouches for a name, which then looks different from one that is only claimed", async () => {
    await ben.locator("#people-list li", { hasText: "Ben" }).getByText("Name not checked").waitFor();
    await ada.locator("#people-list").getByLabel("Options for Ben").click();
    await assertAccessible(ada);
    await ada.getByLabel("The name to vouch for").fill("Ben Okoro");
    await ada.keyboard.press("Enter");
    await tileOf(ben, "Ben Okoro").getByLabel("vouched for").waitFor();
    assert.equal(
      await ben.locator("#people-list li", { hasText: "Ben" }).getByText("Name not checked").count(),
      0,
    );
  });

  await t.test("replaces the link, and the old one leads to the waiting room", async () => {
    await open(ada, "Chair");
    await button(ada, "Replace the link").click();
    await button(ada, "Replace").click();
    await button(ada, "Done").click();
    const newLink = (await ada.locator("#invitation-line").inputValue()).split(" ").at(-1)!;
    const late = await knock(oldLink, "Late");
    await late.getByText("Waiting for a chair to let you in").waitFor();
    await assertAccessible(late);
    await ada.getByText("1 person is waiting to be let in").waitFor();
    const invited = await knock(newLink, "Invited");
    await sees(invited, ADA);
    await Promise.all([late.close(), invited.close()]);
  });

  await t.test("locks the door, and a newcomer is told", async () => {
    await ada.getByLabel("Locked").check();
    await ben.locator("#locked").waitFor();
    await (await knock(oldLink, "Stranger"))
      .getByRole("heading", { name: "This meeting is locked" })
      .waitFor();
  });

  await t.test("removes somebody by mistake, and lets them back in", async () => {
    await order(ada, { name: "Ben Okoro" }, "Remove from the meeting");
    await button(ada, "Remove").click();
    await ben.getByRole("heading", { name: "A chair has removed you" }).waitFor();
    await open(ada, "Chair");
    await button(ada, "Let back in: Ben Okoro").click();
    await button(ben, "Leave").waitFor();
    assert.equal(await ben.getByText("A chair says that you may speak").count(), 0);
    await sees(ben, ADA);
    await eventually("he is counted again", async () => {
      const { people } = JSON.parse(await tidemesh(guestState, "chair", "show", "--json"));
      return people[0].present;
    });
  });
});

test("somebody who chooses another camera keeps their place, and gives it up if that one fails", async (t) => {
  const { host, guest, hostState } = await startPair(t);
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, guest.page, BEN.name)]);
  await tidemesh(hostState, "chair", "places", "1");
  await button(ada, "Start camera").click();
  await sees(ben, ADA);
  await button(ben, "Start camera").click();
  const waiting = ben.locator("#notices").getByText("You are number 1 in the line");
  await waiting.waitFor();
  const chooseCamera = (works: boolean) =>
    ada.evaluate(async (works) => {
      navigator.mediaDevices.getUserMedia = async (wish) => {
        await new Promise((done) => setTimeout(done, 1000));
        if (!works) throw new Error();
        return MediaDevices.prototype.getUserMedia.call(navigator.mediaDevices, wish);
      };
      document.querySelector("#camera-device")!.dispatchEvent(new Event("change"));
      await new Promise((done) => setTimeout(done, 2000));
    }, works);

  await chooseCamera(true);
  assert(await waiting.isVisible(), "Ben has taken her place");
  await sees(ben, ADA);
  await chooseCamera(false);
  await sees(ada, BEN);
});
