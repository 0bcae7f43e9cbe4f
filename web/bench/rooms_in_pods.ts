// Working groups, an interpreter and private words among guests who relay for each other across the rooms' walls.
// Each is behind a NAT of its own at 2% loss, and Firefox is in Spanish. It judges who gets what, and no timing.
// web/isolated bench/rooms_in_pods.ts. See journal/rooms-on-real-processes.md.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { BEN } from "../test/harness/browser";
import { Cameras, shoot } from "../test/harness/cameras";
import { guestLink, invitationOf } from "../test/harness/guests";
import { Home, type Nat } from "../test/harness/homes";
import { stop, tidemesh } from "../test/harness/nodes";
import { eventually, type Owner } from "../test/harness/patience";
import { joinPod, linksOf, sightingsOf } from "../test/harness/pods";
import { hears, pitch } from "../test/harness/senses";
import { addVoice, recordNote } from "../test/harness/voices";
import { owning } from "./script";

const DEADLINE_MS = 1000;
const PHONE = ["--user-agent=Mozilla/5.0 (Linux; Android 10; K) Chrome/156.0.0.0 Mobile Safari/537.36"];
const [FLOOR, ROOM] = [0, 1];

const textOf = (page: Page, selector: string): Promise<string> =>
  page.evaluate((selector) => document.querySelector(selector)?.textContent ?? "", selector);
const shows = (page: Page, selector: string, words: string) =>
  eventually(`${selector} shows ${words}`, async () => (await textOf(page, selector)).includes(words));

async function open(page: Page, panel: string): Promise<void> {
  await eventually(`${panel} opens`, () =>
    page.evaluate((panel) => {
      const control = document.querySelector<HTMLElement>(`[data-action="${panel}"]`)!;
      if (!control.hidden && control.ariaExpanded !== "true") control.click();
      return !control.hidden;
    }, panel),
  );
}

async function write(page: Page, panel: "chat" | "words", text: string): Promise<void> {
  await open(page, panel);
  await eventually(`${panel} shows`, () =>
    page.evaluate((panel) => document.getElementById(`${panel}-text`)!.checkVisibility(), panel),
  );
  await page.type(`#${panel}-text`, text);
  await page.keyboard.press("Enter");
}

async function play(owner: Owner): Promise<void> {
  const member = async (name: string, nat: Nat, ...command: string[]) =>
    (await Home.build(owner, nat, 2)).startMember(name, ...command);
  const chair = await member(
    "Chair",
    "forwarded",
    "host",
    "--guests",
    "0",
    "--deadline-ms",
    `${DEADLINE_MS}`,
  );
  const invitation = await invitationOf(chair);
  const ben = await member(BEN.name, "forwarded", "join", invitation, "--guests", "0");
  const host = await member("Host", "forwarded", "join", invitation, "--cap-kbps", "4000");
  const cameras = new Cameras({ video: await shoot("160x90", 10, 180) });
  for (const node of [chair, ben]) await cameras.add(owner, node);
  (await addVoice(owner, ben, await recordNote(BEN.hertz))).talks = true;
  const order = (...words: string[]) => tidemesh(chair.state, "chair", ...words);

  async function arrive(name: string, nat: Nat, browser: "chromium" | "firefox", flags: string[] = []) {
    const page = await (await Home.build(owner, nat, 4)).openBrowser(browser, flags);
    if (browser === "firefox")
      await Reflect.get(page, "evaluateOnNewDocument").call(page, () =>
        Object.defineProperties(navigator, { language: { value: "es" }, languages: { value: ["es"] } }),
      );
    await joinPod(page, name, guestLink(invitation), true);
    return page;
  }
  const [ada, fox, eve, phone, sym] = await Promise.all([
    arrive("Ada", "cone", "chromium"),
    arrive("Fox", "cone", "firefox"),
    arrive("Eve", "cone", "chromium"),
    arrive("Phone", "cone", "chromium", PHONE),
    arrive("Sym", "symmetric", "chromium"),
  ]);
  const all = { ada, fox, eve, phone, sym };
  assert.equal(await fox.evaluate(() => document.documentElement.lang), "es");

  /** Each plays its own room's camera. From two seconds on, none is given a frame of the other, or hears Ben. */
  async function expect(what: string, withBen: Page[], isDivided = true): Promise<void> {
    await sleep(2000);
    const from = cameras.mark();
    const seen = async (page: Page, camera: number) =>
      (await sightingsOf(page)).filter(([which, number]) => which === camera && number >= from[camera]!)
        .length;
    const figures = [];
    for (const [name, page] of Object.entries(all).filter(([, page]) => !page.isClosed())) {
      const isWithBen = withBen.includes(page);
      const own = isDivided && isWithBen ? ROOM : FLOOR;
      await eventually(`${what}: ${name} plays its room`, async () => (await seen(page, own)) >= 40);
      if (isWithBen) await hears(page, BEN);
      for (let look = 0; look < 10 && !isWithBen; look++, await sleep(100))
        assert.equal(await pitch(page), 0, `${what}: ${name} hears Ben`);
      if (isDivided) assert.equal(await seen(page, 1 - own), 0, `${what}: ${name} sees the other room`);
      const { wrong, misordered, late } = cameras.judge(await sightingsOf(page), DEADLINE_MS, from, from);
      assert.deepEqual({ wrong, misordered, late }, { wrong: 0, misordered: 0, late: 0 }, `${what}: ${name}`);
      const { open, sent, received } = await linksOf(page);
      assert(page !== phone || sent === 0, "a phone relays");
      figures.push(`${name} ${open}/${sent}/${received}`);
    }
    console.log(`${what}: held. Links, and copies sent and received: ${figures.join(", ")}`);
  }

  await eventually("the pod has formed", async () => (await linksOf(fox)).open === 3);
  await expect("together", Object.values(all), false);
  await order("open-rooms", "1", "--by", "hand");
  for (const name of [BEN.name, "Fox", "Phone", "Sym"]) await order("assign", name, "1");
  await shows(fox, "#room-chip", "Sala 1");
  await expect("divided", [fox, phone, sym]);

  await write(fox, "chat", "el pozo está seco");
  await write(sym, "chat", "the pump works");
  for (const page of [fox, sym]) await shows(page, "#chat-list", "está seco");
  await shows(fox, "#chat-list", "the pump works");
  await tidemesh(ben.state, "whisper", "Fox", "a word in private");
  await write(fox, "words", "una respuesta privada");
  await eventually("Ben has the answer", async () => /privada/.test(await tidemesh(ben.state, "whisper")));

  await order("assign", "Ada", "1");
  await order("assign", "Fox", "main");
  await expect("two have changed places", [ada, phone, sym]);
  await member("Next", "forwarded", "join", invitation, "--cap-kbps", "4000");
  await sleep(5000);
  await stop(host.child, "SIGKILL");
  await expect("their host has died", [ada, phone, sym]);

  await order("recall");
  await order("interpreter", BEN.name, "Kreyòl");
  await open(fox, "rooms");
  await shows(fox, "#rooms-language", "Kreyòl");
  await Reflect.get(fox, "select").call(fox, "#rooms-language", "Kreyòl");
  await expect("Ben interprets for Fox", [fox], false);

  for (const page of [ada, eve]) {
    await write(page, "chat", "all are back");
    await shows(page, "#chat-list", "all are back");
    assert.doesNotMatch(await textOf(page, "body"), /está seco|pump works|word in private|privada/);
  }
  assert.doesNotMatch(await tidemesh(chair.state, "chat"), /seco|pump/);
  await order("interpreter", BEN.name);
  await ada.close();
  await expect("a relay's tab is closed", Object.values(all), false);
}

await owning(play);
