// A whole meeting, chaired by a guest from a phone's screen. Run it with ./isolated.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { assertAccessible } from "./harness/accessibility";
import { ADA, BEN, browserOf, button, enter, openTab } from "./harness/browser";
import { open, order, press } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { startNode, stop, tidemesh, wholeMeetingAt } from "./harness/nodes";
import { eventually, PATIENCE_MS } from "./harness/patience";

interface Shown {
  title: string;
  door: string;
  places: number | null;
  spotlight: string | null;
  hands: string[];
  people: { name: string; muted?: boolean; presenter?: boolean; vouched?: boolean }[];
  removed: { name: string }[];
}

void test("a guest on a phone", async (t) => {
  const organiser = await startMember(t, ADA.name, "host", "--deadline-ms", "2000", "--guests", "0");
  const first = await invitationOf(organiser);
  const relays = [await startMember(t, "Relay", "join", first, "--relay")];
  const member = await startMember(t, BEN.name, "join", first, "--guests", "0");
  const link = guestLink(await invitationOf(relays[0]!));
  const ben = await browserOf(t, BEN);
  const browser = ben.context().browser()!;
  const context = await browser.newContext({
    viewport: { width: 390, height: 740 },
    isMobile: true,
    hasTouch: true,
  });
  context.setDefaultTimeout(PATIENCE_MS);
  const phone = (await context.newPage()).on("pageerror", assert.ifError);
  await enter(ben, member.page, BEN.name);
  await enter(phone, link, "Dee");
  await tidemesh(member.state, "chat", "the well is dry");

  let hasKilled = false;
  const show = () => (hasKilled ? wholeMeetingAt(member.state) : tidemesh(member.state, "chair", "show", "--json"));
  const reaches = (what: string, holds: (shown: Shown) => unknown): Promise<unknown> =>
    eventually(what, async () => holds(JSON.parse(await show()) as Shown));
  const knock = async (address: string, name: string): Promise<Page> => {
    const page = await openTab(browser);
    await enter(page, address, name);
    return page;
  };
  const give = async (label: string): Promise<void> => {
    await open(phone, "Chair");
    await button(phone, label).tap();
  };
  const set = async (box: string, value: string): Promise<void> => {
    await open(phone, "Chair");
    await phone.locator(box).fill(value);
    await phone.keyboard.press("Enter");
  };

  await t.test("is appointed, and the organiser leaves", async () => {
    const ada = await knock(organiser.page, ADA.name);
    await order(ada, { name: "Dee" }, "Make a chair");
    await phone.locator("#notices").getByText("a chair").waitFor();
    await ada.close();
    await stop(organiser.child);
    await set("#meeting-title", "Água e pão");
    await set("#places", "7");
    await assertAccessible(phone);
    await reaches("both are set", ({ title, places }) => title === "Água e pão" && places === 7);
  });

  await t.test("keeps a waiting room, and takes questions", async () => {
    await phone.getByLabel("Waiting room").tap();
    await reaches("the door is a waiting room", ({ door }) => door === "waiting_room");
    const [eve, fay] = [await knock(link, "Eve"), await knock(link, "Fay")];
    await phone.getByText("2 people are waiting").waitFor();
    await button(phone, "See who").tap();
    await button(phone, "Admit all").tap();
    await reaches("they are in", ({ people }) => people.filter(({ vouched }) => vouched).length === 2);
    await fay.close();

    await give("Mute all");
    for (const page of [ben, eve]) await page.getByText("A chair has muted you").first().waitFor();
    for (const page of [ben, eve]) await press(page, "Raise hand");
    await reaches("two hands are up", ({ hands }) => hands.length === 2);
    await open(phone, "People");
    await button(phone, "Let speak: Eve").tap();
    await eve.getByText("A chair says that you may speak").first().waitFor();
    await give("Lower hands");
    await give("Allow all");
    await reaches(
      "all may speak",
      ({ hands, people }) => hands.length === 0 && !people.some(({ muted }) => muted),
    );

    await order(phone, { name: "Eve" }, "Remove from the meeting");
    await button(phone, "Remove").tap();
    await eve.getByRole("heading", { name: "A chair has removed you" }).waitFor();
    await eve.close();
  });

  await t.test("chooses who is seen", async () => {
    await order(phone, BEN, "Make a presenter");
    await order(phone, BEN, "Spotlight for everybody");
    await reaches("Ben presents", ({ people, spotlight }) => spotlight && people[0]!.presenter);
    await give("End the spotlight");
    await order(phone, BEN, "Stop their camera and screen");
    await ben.getByText("A chair has stopped your camera").first().waitFor();
  });

  await t.test("replaces the link, and gives out the new one", async () => {
    await open(phone, "Chair");
    await phone.locator("[name=door][value=open]").tap();
    await reaches("the door is open", ({ door }) => door === "open");
    await give("Replace the link");
    await button(phone, "Replace").tap();
    await button(phone, "Done").tap();
    const fresh = await phone.locator("#invitation-line").inputValue();
    const late = await knock(link, "Late");
    await late.getByText("Waiting for a chair to let you in").waitFor();
    await late.close();
    relays.push(await startMember(t, "Invited", "join", fresh));
    await reaches("it lets a node in", ({ people }) => people.some(({ name }) => name === "Invited"));
  });

  await t.test("takes the minutes, in which no script of its host's could run", async () => {
    await open(phone, "Chair");
    const coming = phone.waitForEvent("download");
    await phone.getByRole("button", { name: "Download the minutes" }).tap();
    const html = readFileSync(await (await coming).path(), "utf8");
    const reader = await openTab(browser);
    await reader.setContent(html.replace("<html", "<script>document.title = 'run'</script><html"));
    assert.match(await reader.title(), /^Minutes of/);
    assert.match(await reader.locator("main").innerText(), /Dee.*the well is dry/s);
    await reader.close();
  });

  await t.test("goes on at another host, locks the door and takes the attendance", async () => {
    hasKilled = true;
    await stop(relays[0]!.child, "SIGKILL");
    await open(phone, "Health");
    await phone.locator("#health").getByText("Invited").first().waitFor();
    await open(phone, "Chair");
    await phone.getByLabel("Locked").tap();
    await reaches("it is locked", ({ door }) => door === "locked");
    const coming = phone.waitForEvent("download");
    await give("Download attendance");
    const csv = readFileSync(await (await coming).path(), "utf8");
    for (const name of ["Ada", "Ben", "Dee", "Eve"]) assert(csv.includes(`"${name}"`), name);
  });

  await t.test("is dismissed", async () => {
    await startNode(t, organiser.state, "host", "--listen", `${organiser.address}:7400`);
    await eventually("the organiser has caught up", () =>
      tidemesh(organiser.state, "chair", "dismiss", "Dee").then(
        () => true,
        () => false,
      ),
    );
    await phone.locator("#notices").getByText("You are no longer a chair").waitFor();
  });
});
