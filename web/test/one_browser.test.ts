// One browser is one guest, in any number of tabs and by any of the meeting's links. Run it with ./isolated.

import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { chromium, type Page } from "playwright-core";
import { button, enter, launch, onPath, openTab } from "./harness/browser";
import { open, press } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { scratchFolder, tidemesh } from "./harness/nodes";
import { eventually, PATIENCE_MS } from "./harness/patience";

void test("a guest's browser", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const first = await invitationOf(chair);
  const host = await startMember(t, "Ben", "join", first);
  const second = await eventually("there is another link", async () => {
    const link = await invitationOf(host);
    return link === first ? null : link;
  });
  const browser = await launch(t);
  const [ada, older] = [await openTab(browser), await openTab(browser)];
  const newer = await older.context().newPage();
  const say = async (page: Page, words: string): Promise<void> => {
    await page.locator("#summary", { hasText: "Connected ·" }).waitFor();
    await open(page, "Chat");
    await page.getByLabel("Write to everybody").fill(words);
    await page.keyboard.press("Enter");
    await eventually("the chair has it", async () =>
      (await tidemesh(chair.state, "chat").catch(() => "")).includes(words),
    );
  };

  await t.test("is on the chair's page though it sends nothing", async () => {
    await enter(ada, chair.page, "Ada");
    await open(ada, "People");
    await enter(older, guestLink(first), "Gil");
    await ada.locator("#people-list").getByLabel("Options for Gil").waitFor();
    await ada.locator("#headcount", { hasText: "3 people" }).waitFor();
  });

  await t.test("has the meeting in the tab that joined last, though that came by another link", async () => {
    await button(older, "Unmute").click();
    await button(older, "Mute").waitFor();
    await enter(newer, guestLink(second), "Gil");
    await older.getByText("You have opened this meeting somewhere else").first().waitFor();
    await button(older, "Unmute").waitFor();
    await say(newer, "from the newer tab");
  });

  await t.test("stays in behind a lock after Leave in the older tab", async () => {
    await press(older, "Leave");
    await tidemesh(chair.state, "chair", "door", "locked");
    await newer.locator("#locked").waitFor();
    await say(newer, "behind the lock");
  });

  await t.test("gets the meeting back in the older tab by Join", async () => {
    await button(older, "Join meeting").click();
    await newer.getByText("You have opened this meeting somewhere else").first().waitFor();
    await say(older, "from the older tab");
  });

  await t.test("is off the chair's page once it has left", async () => {
    await press(older, "Leave");
    await ada.locator("#people-list").getByLabel("Options for Gil").waitFor({ state: "hidden" });
  });

  await t.test("gets in though it lets no site save data", async (t) => {
    await tidemesh(chair.state, "chair", "door", "open");
    const profile = scratchFolder();
    mkdirSync(`${profile}/Default`);
    const settings = { profile: { default_content_setting_values: { cookies: 2 } } };
    writeFileSync(`${profile}/Default/Preferences`, JSON.stringify(settings));
    const strict = await chromium.launchPersistentContext(profile, { executablePath: onPath("chromium") });
    t.after(() => strict.close());
    strict.setDefaultTimeout(PATIENCE_MS);
    const page = await strict.newPage();
    await enter(page, guestLink(second), "Hal");
    await assert.rejects(page.evaluate(() => localStorage.length));
    await say(page, "with no storage");
  });
});
