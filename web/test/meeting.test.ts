// A whole meeting on real nodes, as its people hold it, and the next day's.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { ADA, BEN, browserOf, button, CY, enter, tileOf } from "./harness/browser";
import { open, order } from "./harness/chairing";
import { heardIn, lengthOf, wallIn } from "./harness/movie";
import { freePort, scratchFolder, start, startNode, statusOf, stop, tidemesh } from "./harness/nodes";
import { eventually, type Owner } from "./harness/patience";
import { hears, hearsNobody, sees } from "./harness/senses";
import { installSlides, reads } from "./harness/slides";

const DOOR = "relief.test";
const MAP = "https://maps.example.org/flood?day=1";

async function say(page: Page, text: string): Promise<void> {
  await open(page, "Chat");
  await page.getByLabel("Write to everybody").fill(text);
  await page.keyboard.press("Enter");
  await page.locator(".message", { hasText: text }).getByText("Sent", { exact: true }).waitFor();
}

async function shows(page: Page, selector: string, texts: string[]): Promise<void> {
  const shown = async () => (await page.locator(selector).allTextContents()).join("|");
  await eventually(`${selector} shows ${texts}`, async () => (await shown()) === texts.join("|"));
}

test("a meeting is held, loses its chair, ends, and is held again the next day", async (t) => {
  const folders = new Map<string, string>();
  const stateOf = (name: string) => folders.get(name) ?? folders.set(name, scratchFolder()).get(name)!;
  const hosts = join(scratchFolder(), "hosts");
  const port = await freePort();
  let running: Awaited<ReturnType<typeof startNode>>[] = [];
  /** Every address of day 2 differs from every address of day 1. */
  async function startOn(day: number, name: string, ...command: string[]) {
    const state = stateOf(name);
    const address = `127.0.${day}.${[...folders.keys()].indexOf(name) + 1}`;
    if (command[0] === "host") writeFileSync(hosts, `${address} ${DOOR}\n`);
    const node = await startNode(
      t,
      state,
      ...command,
      "--listen",
      `${address}:${command[0] === "host" ? port : 0}`,
    );
    running.push(node);
    return node;
  }
  // Each step builds on the last, so the first to fail ends the test.
  const step = async (what: string, work: (owner: Owner) => Promise<void>) => {
    await work(t);
    console.error(`Done: ${what}`);
  };

  const pages = await Promise.all([browserOf(t, ADA), browserOf(t, BEN), browserOf(t, CY)]);
  const [ada, ben, cy] = pages;
  await Promise.all(pages.map((page) => page.addInitScript(installSlides)));
  // From here on, what is started looks names up in a file of the test's own.
  Object.assign(process.env, { LD_PRELOAD: "libnss_wrapper.so", NSS_WRAPPER_HOSTS: hosts });
  const host = await startOn(
    1,
    "Ada",
    "host",
    "--title",
    "Flood call",
    "--door",
    `${DOOR}:${port}`,
    "--deadline-ms",
    "2000",
  );
  let link = "";

  await step("Ada creates the meeting, and two offices lend it their upload", async () => {
    await enter(ada, host.page, ADA.name);
    await ada.getByRole("heading", { name: "Flood call" }).waitFor();
    await button(ada, "Invite").click();
    await button(ada, "Done").waitFor();
    link = (await ada.locator("#invitation-line").inputValue()).split(" ").at(-1)!;
    await button(ada, "Done").click();
    for (const name of ["North", "South"]) await startOn(1, name, "join", link, "--name", name);
    await open(ada, "People");
    await ada.locator("#people-count", { hasText: /^3 people$/ }).waitFor();
  });

  await step(
    "Ben and Cy wait at the door until she admits them, and come in with everything off",
    async () => {
      await open(ada, "Chair");
      await ada.getByLabel("Waiting room").check();
      for (const name of ["North", "South"])
        await eventually("the offices know", async () =>
          /waiting.room/i.test(await tidemesh(stateOf(name), "chair", "show")),
        );
      await button(ada, "Start camera").click();
      await button(ada, "Unmute").click();
      for (const [page, { name }] of [
        [ben, BEN],
        [cy, CY],
      ] as const) {
        await enter(page, (await startOn(1, name, "join", link)).page, name);
        await page.getByText("Waiting for a chair to let you in").waitFor();
        await open(ada, "People");
        await button(ada, `Admit: ${name}`).waitFor();
        assert.equal(
          (await statusOf({ socket: join(stateOf(name), "api.sock") })).counters.media_bytes_received,
          0,
        );
        await button(ada, `Admit: ${name}`).click();
        await Promise.all([sees(page, ADA), hears(page, ADA)]);
        await tileOf(ada, name).getByLabel("vouched for").waitFor();
      }
      await ada.getByText("5 people · 1 camera").waitFor();
      await button(ada, "Mute").click();
      for (const page of [ben, cy]) await button(page, "Start camera").click();
      await Promise.all([sees(ada, BEN), sees(ada, CY)]);
    },
  );

  await step("she mutes Cy, and then everybody", async () => {
    await button(cy, "Unmute").click();
    await hears(ben, CY);
    await order(ada, CY, "Mute");
    await cy.getByText("A chair has muted you").waitFor();
    await hearsNobody(ben);
    assert.ok(await button(cy, "Unmute").isDisabled());
    await open(ada, "Chair");
    await button(ada, "Mute all").click();
    await ben.getByText("A chair has muted you").waitFor();
  });

  await step("hands go up in order, and she lets Ben speak", async () => {
    await button(cy, "Raise hand").click();
    await open(ben, "People");
    await shows(ben, "#hands-list .name", ["Cy"]);
    await button(ben, "Raise hand").click();
    await open(ada, "People");
    await shows(ada, "#hands-list .name", ["Cy", "Ben"]);
    await button(ada, "Let speak: Ben").click();
    await shows(ben, "#hands-list .name", ["Cy"]);
    await button(ben, "Unmute").click();
    await Promise.all([hears(ada, BEN), hears(cy, BEN)]);
  });

  await step("everybody sees Ben in the spotlight, and then his screen beside his camera", async () => {
    await order(ada, BEN, "Spotlight for everybody");
    for (const page of pages) await page.locator("#large").getByText("Ben").waitFor();
    await button(ben, "Share screen").click();
    await Promise.all([reads(ada, 1), reads(cy, 1)]);
    await sees(ada, BEN);
    await button(ben, "Stop sharing").click();
    await ada.locator("#large").getByText("Ben", { exact: true }).waitFor();
  });

  const said = [`The map is at ${MAP}.`, "Thanks, <b>got it</b>", "Buy my boat"];
  await step("they chat, and all have the same messages in the same order", async () => {
    for (const [i, page] of pages.entries()) {
      await open(page, "Chat");
      await shows(page, ".message .text", said.slice(0, i));
      await say(page, said[i]!);
    }
    for (const page of pages) await shows(page, ".message .text", said);
    assert.equal(await ben.locator(".message a").getAttribute("href"), MAP);
  });

  await step("she removes Cy, who is then neither seen nor sent anything", async () => {
    await order(ada, CY, "Remove from the meeting");
    await button(ada, "Remove").click();
    await cy.getByText("A chair has removed you").waitFor();
    for (const page of [ada, ben]) await tileOf(page, CY.name).waitFor({ state: "detached" });
    await hearsNobody(cy);
    await hears(ada, BEN);
  });

  await step(
    "Ben records, which Ada sees; and a killed recorder leaves a film of them both",
    async (owner) => {
      const file = join(scratchFolder(), "flood.mp4");
      await button(ada, "Unmute").click();
      const flags = ["record", file, "--height", "360", "--state", stateOf("Ben")];
      const { child } = await start(owner, "tidemesh", flags, /^Recording/);
      await ada.getByTitle("This meeting is being recorded by Ben.").waitFor();
      const holdsBoth = async () =>
        (await heardIn(file, ADA)) && (await heardIn(file, BEN)) && wallIn(file, BEN);
      await eventually("the film has both voices, and the spotlight", holdsBoth);
      const saved = await lengthOf(file);
      await stop(child, "SIGKILL");
      assert.ok((await lengthOf(file)) >= saved && (await holdsBoth()));
      await ada.locator("#recording").waitFor({ state: "hidden" });
    },
  );

  await step("Ada's node is killed, and the meeting goes on under Ben", async () => {
    await order(ada, BEN, "Make a chair");
    await button(ben, "Chair").waitFor();
    said.push("I may lose power");
    await say(ada, said.at(-1)!);
    await stop(host.child, "SIGKILL");
    await ada.getByText("Tidemesh is not running").waitFor();

    // Dee takes Cy's seat. The calendar's link leads to the dead node alone, so Ben gives her one.
    const fresh = (await tidemesh(stateOf("Ben"), "invite")).match(/tidemesh\d\S+/)![0];
    await enter(cy, (await startOn(1, "Dee", "join", fresh)).page, "Dee");
    await open(ben, "People");
    await button(ben, "Admit: Dee").click();
    await Promise.all([sees(cy, BEN), hears(cy, BEN)]);
    await cy.getByText("A chair has muted you").waitFor();
    said.push("Ada has dropped out, so I am chairing");
    await say(ben, said.at(-1)!);
    await open(cy, "Chat");
    await shows(cy, ".message .text", said);
  });

  await step("everything stops", async () => {
    await Promise.all(pages.map((page) => page.goto("about:blank")));
    await Promise.all(running.map(({ child }) => stop(child)));
    running = [];
  });

  await step("the next day, at other addresses, the same link brings them together", async () => {
    // Ben is early, and the link's name still leads to where Ada was.
    const early = await startOn(2, "Ben", "join", link);
    await ben.goto(early.page);
    await ben.evaluate(() => sessionStorage.clear());
    await enter(ben, early.page, BEN.name);
    const again = await startOn(2, "Ada", "host");
    await ada.goto(again.page);
    await ada.evaluate(() => sessionStorage.clear());
    await enter(ada, again.page, ADA.name);
    await ada.getByRole("heading", { name: "Flood call" }).waitFor();
    for (const page of [ada, ben])
      for (const name of ["Start camera", "Unmute"]) await button(page, name).click();
    await Promise.all([sees(ada, BEN), hears(ada, BEN), sees(ben, ADA), hears(ben, ADA)]);
    await open(ada, "Chat");
    await shows(ada, ".message .text", said);
  });

  await step("Cy is still out, and a newcomer with yesterday's link is let in", async () => {
    await cy.goto((await startOn(2, "Cy", "join", link)).page);
    await cy.getByText("A chair has removed you").first().waitFor({ state: "attached" });
    await enter(cy, (await startOn(2, "Eve", "join", link)).page, "Eve");
    await open(ada, "People");
    await button(ada, "Admit: Eve").click();
    await sees(cy, ADA);
    await open(cy, "Chat");
    await shows(cy, ".message .text", said);

    await open(ada, "Chair");
    const [download] = await Promise.all([
      ada.waitForEvent("download"),
      button(ada, "Download attendance").click(),
    ]);
    const attendance = readFileSync(await download.path(), "utf8");
    for (const name of ["Ada", "Ben", "Cy", "Eve"])
      assert.match(attendance, new RegExp(`^"?${name}"?,`, "m"));
  });
});
