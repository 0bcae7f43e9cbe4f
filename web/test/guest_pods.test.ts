// Guests who relay for each other, each behind a NAT of its own, at 2% loss. It judges what is right, and not
// what is quick: the deadline is long and the camera slight. bench/pods.ts has the figures. Run it with ./isolated.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { Cameras, shoot } from "./harness/cameras";
import { guestLink, invitationOf } from "./harness/guests";
import { Home } from "./harness/homes";
import { scratchFolder, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { joinPod, linksOf, sightingsOf } from "./harness/pods";

const DEADLINE_MS = 1000;
const PHONE = ["--user-agent=Mozilla/5.0 (Linux; Android 10; K) Chrome/156.0.0.0 Mobile Safari/537.36"];

void test("guests in a pod", async (t) => {
  // Behind a NAT itself, so that the guests must learn their addresses from another member.
  const door = await (
    await Home.build(t, "forwarded", 2)
  ).startMember("Door", "host", "--guests", "0", "--deadline-ms", `${DEADLINE_MS}`);
  const invitation = await invitationOf(door);
  // It takes two to tell a member what kind of NAT it has.
  await (await Home.build(t, "forwarded", 2)).startMember("Other", "join", invitation, "--guests", "0");
  const host = await (
    await Home.build(t, "cone", 2)
  ).startMember("Host", "join", invitation, "--cap-kbps", "3000");
  const cameras = new Cameras({ video: await shoot("160x90", 20, 180) });
  await cameras.add(t, door);

  const wireLog = join(scratchFolder(), "wire.log");
  async function arrive(name: string, browser: "chromium" | "firefox", flags: string[] = []) {
    const home = await Home.build(t, "cone", 4);
    if (name === "Declines") await home.setDelay(4, wireLog);
    const page = await home.openBrowser(browser, flags);
    await joinPod(page, name, guestLink(invitation), name !== "Declines");
    return { home, page };
  }
  const guests = await Promise.all([
    arrive("Ada", "chromium"),
    arrive("Fox", "firefox"),
    arrive("Mallory", "chromium"),
    arrive("Phone", "chromium", PHONE),
    arrive("Declines", "chromium"),
  ]);
  const [ada, fox, mallory, phone, declines] = guests.map(({ page }) => page) as [
    Page,
    Page,
    Page,
    Page,
    Page,
  ];

  const haveLinks = (count: number, ...pages: Page[]) =>
    eventually(`they have ${count} links each`, async () =>
      (await Promise.all(pages.map(linksOf))).every(({ open }) => open === count),
    );

  /** Until each has played twenty frames in a row that were sent from now on. */
  async function playExactly(...pages: Page[]): Promise<void> {
    const [from] = cameras.mark() as [number];
    for (const page of pages) {
      await eventually("a guest plays on", async () => {
        const numbers = await page.evaluate(() => window.sightings.slice(-20).map(([, number]) => number));
        return numbers[0]! >= from && numbers.at(-1) === numbers[0]! + 19;
      });
      const { wrong, misordered, late } = cameras.judge(await sightingsOf(page), DEADLINE_MS, [0], [0]);
      assert.deepEqual({ wrong, misordered, late }, { wrong: 0, misordered: 0, late: 0 });
    }
  }

  await t.test("are linked, and Chromium and Firefox both pass copies on", async () => {
    await haveLinks(3, ada, fox, mallory, phone);
    for (const page of [ada, fox, mallory])
      await eventually("a laptop relays", async () => (await linksOf(page)).sent > 10);
    await playExactly(ada, fox, mallory, phone, declines);
  });

  await t.test("a phone receives and passes nothing on", async () => {
    const { sent, received } = await linksOf(phone);
    assert.deepEqual([sent, received > 0], [0, true]);
    assert.match((await phone.locator("#relaying-choice").textContent()) ?? "", /passes nothing on/);
  });

  await t.test("a relay is told what it has passed on", async () => {
    await ada.getByRole("button", { name: "Health" }).first().click();
    await ada.getByText(/linked to 3 other guests\. You have passed on [\d.]+ MB/).waitFor();
  });

  await t.test("a forger's links are closed, and nothing of it is played", async () => {
    const before = await mallory.evaluate(() => window.podLinks.length);
    await mallory.evaluate(() => window.behave("forges"));
    await eventually("its links are dialled anew", () =>
      mallory.evaluate((n) => window.podLinks.length >= n + 3, before),
    );
    await playExactly(ada, fox, phone);
    await mallory.evaluate(() => window.behave("honest"));
  });

  await t.test("a removed guest loses its links", async () => {
    await tidemesh(door.state, "chair", "remove", "Mallory");
    await haveLinks(2, ada, fox, phone);
    await haveLinks(0, mallory);
    await playExactly(ada, fox, phone);
  });

  await t.test("consent can be taken back", async () => {
    await ada.getByRole("button", { name: "Devices" }).click();
    await ada.getByLabel("Pass the meeting on").press("Space");
    await haveLinks(0, ada);
    await haveLinks(1, fox, phone);
    await playExactly(ada, fox, phone);
  });

  await t.test("a relay's tab is killed, and the phone plays on", async () => {
    for (const pid of await guests[1].home.pids()) process.kill(pid, "SIGKILL");
    await playExactly(ada, phone, declines);
  });

  await t.test("no packet has passed between the guest who declined and another", async () => {
    const others = new Set(readFileSync(wireLog, "utf8").match(/11\.0\.0\.\d+/g));
    assert(others.has(host.address));
    assert.deepEqual(
      guests.filter(({ home }) => others.has(home.address)),
      [],
    );
    assert.equal(await declines.evaluate(() => window.podLinks.length), 0);
  });
});
