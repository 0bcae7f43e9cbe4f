// A guest has a browser and a link, and nothing else. Run it with ./isolated.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { assertAccessible } from "./harness/accessibility";
import { ADA, BEN, browserOf, button, CY, enter, joinAs, launch, openTab, tileOf } from "./harness/browser";
import { open, order } from "./harness/chairing";
import { openFirefox } from "./harness/firefox";
import {
  BLOCK_BROWSERS_UDP,
  guestLink,
  invitationOf,
  LOSE_2_PERCENT,
  spoilNetwork,
  startMember,
} from "./harness/guests";
import { program, startNode, statusOf, stop, tidemesh } from "./harness/nodes";
import { eventually, PATIENCE_MS } from "./harness/patience";
import { hears, hearsNobody, sees } from "./harness/senses";
import { installSlides } from "./harness/slides";

const HOST = ["host", "--deadline-ms", "2000"];

test("a guest at 2% loss", async (t) => {
  await spoilNetwork(t, LOSE_2_PERCENT);
  const chair = await startMember(t, "Ada", ...HOST, "--guests", "0");
  const join = async (name: string) => startMember(t, name, "join", await invitationOf(chair));
  const offices = [await join("Geneva"), await join("Nairobi")];
  const [ada, ben] = [await browserOf(t, ADA), await browserOf(t, BEN)];
  await joinAs(ada, chair.page, ADA.name);
  await joinAs(ben, guestLink(await invitationOf(chair)), BEN.name);
  const meetBothWays = async () =>
    void (await Promise.all([sees(ben, ADA), hears(ben, ADA), sees(ada, BEN), hears(ada, BEN)]));

  await t.test("sees and hears, and is seen and heard", meetBothWays);

  await t.test("chats, raises a hand and is in the attendance", async () => {
    for (const page of [ada, ben]) await open(page, "Chat");
    await ben.getByLabel("Write to everybody").fill("Two trucks have arrived");
    await ben.keyboard.press("Enter");
    await ada.locator("#chat").getByText("Two trucks have arrived").waitFor();
    await ada.getByLabel("Write to everybody").fill("Send one on");
    await ada.keyboard.press("Enter");
    await ben.locator("#chat").getByText("Send one on").waitFor();
    await button(ben, "Raise hand").click();
    await open(ada, "People");
    await ada.locator("#hands-list").getByText(BEN.name).waitFor();
    assert.match(await tidemesh(chair.state, "attendance"), /Ben/);
  });

  await t.test("shares a screen", async () => {
    await ben.evaluate(installSlides);
    await button(ben, "Share screen").click();
    await ada.locator('#large [data-picture="sharp"]').waitFor();
    await button(ben, "Stop sharing").click();
  });

  await t.test("goes on when its node is killed", async () => {
    await button(ben, "Health").click();
    const hostShown = async () => {
      const text = await ben.locator("#health-connection").innerText();
      return offices.find(({ name }) => text.includes(name));
    };
    const first = await eventually("its host is named", hostShown);
    assert((await statusOf(first)).counters.sent_guest_bytes! > 0);
    await stop(first.child, "SIGKILL");
    await eventually("it has moved", async () => ((await hostShown()) ?? first) !== first);
    await meetBothWays();
    await ada.locator("#hands-list").getByText(BEN.name).waitFor();
    assert.equal(await tileOf(ada, BEN.name).count(), 1);
    assert.equal((await tidemesh(chair.state, "attendance")).match(/Ben/g)?.length, 1);
  });

  await t.test("is muted and removed like anyone", async () => {
    await order(ada, BEN, "Mute");
    await hearsNobody(ada);
    await ben.getByText("A chair has muted you").waitFor();
    await order(ada, BEN, "Remove from the meeting");
    await button(ada, "Remove").click();
    await ben.getByRole("heading", { name: "A chair has removed you" }).waitFor();
    await hearsNobody(ben);
    await tileOf(ada, BEN.name).waitFor({ state: "detached" });
    await ben.reload();
    await ben.getByRole("heading", { name: "A chair has removed you" }).waitFor();
  });
});

test("a guest whose UDP is blocked waits at the door, and then takes part by TCP", async (t) => {
  await spoilNetwork(t, BLOCK_BROWSERS_UDP);
  const chair = await startMember(t, "Ada", ...HOST);
  await tidemesh(chair.state, "chair", "door", "waiting-room");
  const [ada, cy] = [await browserOf(t, ADA), await browserOf(t, CY)];
  await joinAs(ada, chair.page, ADA.name);
  await enter(cy, guestLink(await invitationOf(chair)), CY.name);
  await cy.getByRole("heading", { name: "Waiting for a chair to let you in" }).waitFor();
  await open(ada, "People");
  await button(ada, `Admit: ${CY.name}`).click();
  await button(cy, "Start camera").click();
  await button(cy, "Unmute").click();
  await Promise.all([sees(cy, ADA), hears(cy, ADA), sees(ada, CY), hears(ada, CY)]);
});

test("a guest in Firefox is seen and heard, by UDP and then by TCP", async (t) => {
  const chair = await startMember(t, "Ada", ...HOST);
  const [ada, fox] = [await browserOf(t, ADA), await openFirefox(t)];
  await joinAs(ada, chair.page, ADA.name);
  await fox.goto(guestLink(await invitationOf(chair)));
  await fox.waitForSelector("#lobby:not([hidden]) #name");
  await fox.type("#name", "Fox\n");
  await fox.waitForSelector("#meeting:not([hidden])");
  for (const key of ["v", "m"] as const) await fox.keyboard.press(key);
  await tileOf(ada, "Fox").and(ada.locator('[data-picture="live"]')).waitFor();
  // The note of Firefox's own stand-in for a microphone.
  await hears(ada, { ...ADA, name: "Fox", hertz: 1000 });

  await spoilNetwork(t, BLOCK_BROWSERS_UDP);
  await fox.reload();
  await fox.waitForSelector('.tile[data-picture="live"] canvas');
});

test("a link with a DNS name holds for guests when its host has moved", async (t) => {
  const before = await startMember(t, "Ada", ...HOST, "--door", "call.example:7400");
  const link = guestLink(await invitationOf(before));
  await stop(before.child);
  await startNode(t, before.state, "host", "--listen", "203.0.113.200:7400");
  const page = await openTab(await launch(t, ["--host-resolver-rules=MAP call.example* 203.0.113.200"]));
  await page.goto(link);
  await page.getByText("Nobody else is here yet").waitFor();
});

test("where there is no room, guest and chair are told, until there is", async (t) => {
  const chair = await startMember(t, "Ada", ...HOST, "--cap-kbps", "280");
  const browser = await launch(t);
  const [ada, ben] = [await openTab(browser), await openTab(browser)];
  await enter(ada, chair.page, ADA.name);
  await enter(ben, guestLink(await invitationOf(chair)), BEN.name);
  await ben.getByText("no room for another guest").waitFor();
  await ada.getByText("1 guest cannot get in").waitFor();

  await startMember(t, "Geneva", "join", await invitationOf(chair));
  await ben.getByText("no room for another guest").waitFor({ state: "detached" });
  await ada.getByText("1 guest cannot get in").waitFor({ state: "detached" });
  await ben.getByText("3 people").first().waitFor();
});

test("on a phone, from an HTTPS host, with a link that has been replaced", async (t) => {
  const chair = await startMember(t, "Ada", ...HOST);
  const ada = await browserOf(t, ADA);
  await joinAs(ada, chair.page, ADA.name);
  await tidemesh(chair.state, "chair", "new-link");
  const invitation = await invitationOf(chair);

  const viewport = { width: 390, height: 664 };
  const context = await (
    await launch(t)
  ).newContext({ viewport, isMobile: true, hasTouch: true, permissions: ["camera", "microphone"] });
  const fetched: string[] = [];
  await context.route(/^http/, (route) => {
    fetched.push(route.request().url());
    return route.fulfill({ contentType: "text/html", body: readFileSync(program("tidemesh-guest.html")) });
  });
  const phone = await context.newPage();
  phone.setDefaultTimeout(PATIENCE_MS);
  await phone.goto("https://relief.example/call");
  await phone.getByLabel("Paste the invitation").fill(invitation.slice(0, -1));
  await button(phone, "Continue").tap();
  await phone.getByText("cut short or mistyped").waitFor();
  await assertAccessible(phone);
  await phone.getByLabel("Paste the invitation").fill(`tidemesh join ${invitation}`);
  await button(phone, "Continue").tap();
  await phone.getByLabel("Your name").fill("Dee");
  await phone.locator("#join .primary").tap();
  await sees(phone, ADA);
  await button(phone, "Start camera").tap();
  await tileOf(ada, "Dee").and(ada.locator('[data-picture="live"]')).waitFor();

  for (const control of await phone.locator("footer button:visible").all()) {
    const { x, y, width, height } = (await control.boundingBox())!;
    assert(
      x >= 0 && x + width <= viewport.width && y + height <= viewport.height,
      "a control is off the screen",
    );
    assert(Math.min(width, height) >= 40, "a control is too small for a finger");
  }
  assert.equal(await phone.evaluate(() => document.documentElement.scrollWidth), viewport.width);
  await assertAccessible(phone);
  assert.deepEqual([...new Set(fetched)], ["https://relief.example/call"]);

  // It hands on its link only while that is in force.
  for (const name of ["More", "Invite"]) await button(phone, name).tap();
  await phone.locator("#invitation").waitFor();
  assert((await phone.locator("#invitation-line").inputValue()).endsWith(invitation));
  await phone.keyboard.press("Escape");
  await phone.locator("#invitation").waitFor({ state: "hidden" });
  await tidemesh(chair.state, "chair", "new-link");
  await tidemesh(chair.state, "chair", "title", "Since the new link");
  await phone.waitForFunction(() => document.body.textContent!.includes("Since the new link"));
  for (const name of ["More", "Invite"]) await button(phone, name).tap();
  await phone.getByText("a chair has replaced the link").waitFor();
  assert(await phone.locator("#invitation").isHidden());
});
