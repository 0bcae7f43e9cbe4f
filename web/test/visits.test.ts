// A visit runs from Join to Leave, at a node and for a guest. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { button, launch, openTab } from "./harness/browser";
import { open, press } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { scratchFolder, startNode, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

test("a visit runs from Join to Leave", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--title", "Flood response");
  const browser = await launch(t);
  const state = async () => JSON.parse(await tidemesh(chair.state, "chair", "show", "--json"));
  const names = async (key: string) => (await state())[key].map(({ name }: { name: string }) => name).sort();
  const rows = async () =>
    (await tidemesh(chair.state, "attendance").catch(() => ""))
      .trim()
      .split("\n")
      .slice(2)
      .map((row) => row.split(","));
  const join = async (page: Page, name: string) => {
    await page.getByLabel("Your name").fill(name);
    await page.getByLabel("Your name").press("Enter");
  };

  const [member, guest] = [await openTab(browser), await openTab(browser)];
  const folder = scratchFolder();
  const node = await startNode(t, folder, "start");
  await member.goto(node.page);
  await member.getByLabel("Paste the link").fill(await invitationOf(chair));
  await button(member, "Continue").click();
  await guest.goto(guestLink(await invitationOf(chair)));
  for (const page of [member, guest])
    await page.getByRole("heading", { name: "Flood response" }).first().waitFor();

  await t.test("those in the lobby are not listed, and not in the attendance", async () => {
    await guest.getByText("1 other person is here").waitFor();
    await pause(3000);
    assert.deepEqual(await names("people"), ["Ada"]);
    assert.deepEqual(await rows(), []);
  });

  await t.test("each has one row, which begins at Join and ends at Leave, whatever is reloaded", async () => {
    const came = Date.now();
    await join(member, "Ben");
    await join(guest, "Cy");
    await eventually("both are listed", async () => String(await names("people")) === "Ada,Ben,Cy");
    for (const page of [member, guest]) await page.reload();
    await open(guest, "Chat");
    await guest.getByText("No messages yet").waitFor();
    const went = Date.now();
    for (const page of [member, guest]) await press(page, "Leave");
    await eventually(
      "both have left",
      async () => (await rows()).filter((row) => row[5] === "left").length === 2,
    );
    assert.deepEqual(await names("people"), ["Ada"]);
    assert.equal((await rows()).length, 2);
    for (const [, , , arrived, left] of await rows()) {
      assert.ok(Date.parse(arrived!) >= came - 1000 && Date.parse(arrived!) < went);
      assert.ok(Date.parse(left!) >= went - 1000);
    }
  });

  await t.test("a guest who joins again is heard, and its message is delivered", async () => {
    await join(guest, "Cy");
    await eventually("it is listed", async () => String(await names("people")) === "Ada,Cy");
    await open(guest, "Chat");
    await guest.getByLabel("Write to everybody").fill("The bridge is down");
    await guest.keyboard.press("Enter");
    await guest.getByText("Delivered").waitFor();
    assert.match(await tidemesh(chair.state, "chat"), /Cy: The bridge is down/);
    assert.equal((await rows()).length, 3);
    await press(guest, "Leave");
  });

  await t.test("a guest who has left is kept out by a later lock", async () => {
    await eventually("it has left", async () => String(await names("people")) === "Ada");
    await tidemesh(chair.state, "chair", "door", "locked");
    await join(guest, "Cy");
    await guest.getByRole("heading", { name: "This meeting is locked" }).waitFor();
    assert.deepEqual(await names("people"), ["Ada"]);
  });

  await t.test("a second tab takes the first one's place, which is told so", async () => {
    await tidemesh(chair.state, "chair", "door", "open");
    await eventually("it is listed", async () => String(await names("people")) === "Ada,Cy");
    const second = await guest.context().newPage();
    await second.goto(guest.url());
    await join(second, "Cy");
    await guest.getByText("You have opened this meeting somewhere else").first().waitFor();
    await press(second, "Leave");
    await eventually("it has left", async () => String(await names("people")) === "Ada");
  });

  await t.test("a guest who has left in one tab does not pass a later lock in the other", async () => {
    await tidemesh(chair.state, "chair", "door", "locked");
    await guest.reload();
    await guest.getByRole("heading", { name: "This meeting is locked" }).waitFor();
    assert.deepEqual(await names("people"), ["Ada"]);
  });

  await t.test("nor does one whose goodbye reached no host", async () => {
    await tidemesh(chair.state, "chair", "door", "open");
    await eventually("it is listed", async () => String(await names("people")) === "Ada,Cy");
    await guest.evaluate(() => void (RTCDataChannel.prototype.send = () => {}));
    await press(guest, "Leave");
    await tidemesh(chair.state, "chair", "door", "locked");
    await guest.reload();
    await join(guest, "Cy");
    await guest.getByRole("heading", { name: "This meeting is locked" }).waitFor();
    assert.deepEqual(await names("people"), ["Ada"]);
  });

  await t.test("a reload keeps a guest's place behind a lock, but a tab that was closed before it does not", async () => {
    const isListed = async () => String(await names("people")) === "Ada,Cy";
    await tidemesh(chair.state, "chair", "door", "open");
    await eventually("it is listed", isListed);
    await tidemesh(chair.state, "chair", "door", "locked");
    await pause(1000);
    for (let reloads = 0; reloads < 2; ++reloads) await guest.reload();
    await open(guest, "Chat");
    await eventually("it is back", isListed);

    await tidemesh(chair.state, "chair", "door", "open");
    const [link, next] = [guest.url(), await guest.context().newPage()];
    await guest.goto("about:blank");
    await eventually("it has left", async () => !(await isListed()));
    await tidemesh(chair.state, "chair", "door", "locked");
    await next.goto(link);
    await join(next, "Cy");
    await next.getByText("while you were away for a moment").waitFor();
    await eventually("the chair sees it wait", async () => String(await names("waiting")) === "Cy");
    assert.deepEqual(await names("people"), ["Ada"]);
    await next.goto("about:blank");
    await eventually("it has gone", async () => (await names("waiting")).length === 0);
  });

  await t.test("a member who has left is kept out by a later lock, though its node has run on", async () => {
    await join(member, "Ben");
    await member.getByRole("heading", { name: "This meeting is locked" }).waitFor();
    assert.deepEqual(await names("people"), ["Ada"]);
    await tidemesh(folder, "leave");
  });

  await t.test("nobody is at the door before they have given a name and joined", async () => {
    await tidemesh(chair.state, "chair", "door", "waiting-room");
    const newcomer = await openTab(browser);
    await newcomer.goto(guestLink(await invitationOf(chair)));
    await newcomer.getByText("A chair may have to let you in").waitFor();
    assert.deepEqual(await names("waiting"), []);
    await join(newcomer, "Di");
    await eventually("she waits", async () => String(await names("waiting")) === "Di");
  });
});

test("a guest whose tab is closed", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--title", "Flood response");
  const link = guestLink(await invitationOf(chair));
  const browser = await launch(t);
  const door = (how: string) => tidemesh(chair.state, "chair", "door", how);
  const join = async (page: Page, address: string, name: string) => {
    await page.goto("about:blank");
    await page.goto(address);
    await page.getByLabel("Your name").fill(name);
    await page.getByLabel("Your name").press("Enter");
  };
  const isIn = async (page: Page) => {
    await open(page, "Chat");
    await page.getByText("No messages yet").waitFor();
  };
  const waits = (page: Page) => page.getByText("Waiting for a chair to let you in").waitFor();

  await t.test("with no last word passes only a lock that it was in under", async () => {
    const page = await openTab(browser);
    await page.addInitScript(() => addEventListener("pagehide", (event) => event.stopImmediatePropagation()));
    await join(page, link, "Ben");
    await isIn(page);
    await door("locked");
    await page.locator("header").getByText("Locked").waitFor();
    await join(page, link, "Ben");
    await isIn(page);
    await door("open");
    await page.locator("header").getByText("Locked").waitFor({ state: "hidden" });
    await page.goto("about:blank");
    await door("locked");
    await join(page, link, "Ben");
    await waits(page);
  });

  await t.test("by a crash passes a lock that it was in under, though the browser had yet to save that", async () => {
    await door("open");
    const page = await openTab(browser);
    await page.addInitScript(() => addEventListener("pagehide", (event) => event.stopImmediatePropagation()));
    await join(page, link, "Bo");
    await isIn(page);
    await eventually("it has a spare", () => page.evaluate("localStorage.guestSpareGoodbyes?.includes('stay')"));
    await page.evaluate("void (Storage.prototype.setItem = () => {})");
    await door("locked");
    await page.locator("header").getByText("Locked").waitFor();
    await pause(500);
    await join(page, link, "Bo");
    await isIn(page);
  });

  await t.test("passes no lock after a visit to another meeting", async () => {
    await door("open");
    const other = await startMember(t, "Eve", "host", "--title", "Logistics");
    const page = await openTab(browser);
    await join(page, link, "Cy");
    await isIn(page);
    await join(page, guestLink(await invitationOf(other)), "Cy");
    await isIn(page);
    await door("locked");
    await join(page, link, "Cy");
    await waits(page);
  });

  await t.test("has sent a caption as soon as it was finished", async () => {
    await door("open");
    const page = await openTab(browser);
    await join(page, link, "Dee");
    await isIn(page);
    // The desk's timer never has its turn.
    await page.evaluate("void (window.setInterval = () => 0)");
    await tidemesh(chair.state, "chair", "captioner", "Dee");
    await page.locator("#caption-text").fill("Go by boat.");
    await page.keyboard.press("Enter");
    await eventually("it is saved", async () =>
      (await tidemesh(chair.state, "transcript").catch(() => "")).includes("Go by boat."),
    );
  });
});
