// How long each command and panel takes: web/isolated bench/waiting.ts PEOPLE MESSAGES [admit]
// With `admit`, the crowd comes to a waiting room and is admitted all at once.

import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { button, launch, openTab } from "../test/harness/browser";
import { addCrowd } from "../test/harness/crowd";
import { guestLink, invitationOf, startMember } from "../test/harness/guests";
import { execute, program } from "../test/harness/nodes";

const [people = 5000, messages = 500] = process.argv.slice(2, 4).map(Number);
const undo: (() => unknown)[] = [];
const owner = { after: (each: () => unknown): void => void undo.push(each) };
const REPEATS = 3;

async function run(state: string, ...command: string[]): Promise<string> {
  return (await execute(program("tidemesh"), [...command, "--state", state], { maxBuffer: 1 << 28 })).stdout;
}

async function time(what: string, work: () => Promise<unknown>, repeats = 1): Promise<void> {
  const times: string[] = [];
  while (times.length < repeats) {
    const began = performance.now();
    await work();
    times.push((performance.now() - began).toFixed(0));
  }
  console.log(`${what}: ${times.join(", ")} ms`);
}

async function until(isSo: () => Promise<boolean>): Promise<void> {
  while (!(await isSo().catch(() => false))) await sleep(250);
}

async function listed(state: string, list: string): Promise<number> {
  const shown = JSON.parse(await run(state, "chair", "show", "--json")) as Record<string, unknown[]>;
  return shown[list]?.length ?? 0;
}

async function timePage(whose: string, page: Page, address: string): Promise<void> {
  const shows = (selector: string, text: RegExp): Promise<unknown> =>
    page.waitForFunction(
      ([where, what]) => what.test(document.querySelector(where)?.textContent ?? ""),
      [selector, text] as const,
    );
  const press = (panel: string): Promise<void> =>
    page.locator(`footer [data-action="${panel}"]`).first().dispatchEvent("click");
  await time(`${whose}, from its address to the head count`, async () => {
    await page.goto(address);
    await page.getByLabel("Your name").fill("Ben");
    await page.getByLabel("Your name").press("Enter");
    await shows("#headcount", /\d\d people/);
  });
  await time("  People", () => press("people").then(() => shows("#people-list", /Guest \d/)));
  await time("  a search", () =>
    page.fill("#search", "host 0").then(() => shows("#people-count", /^1 of/)),
  );
  await time("  Chat", () => press("chat").then(() => shows("#chat-list", /Report/)));
  if (messages > 200) {
    await shows("#chat-list > :nth-child(200)", /./);
    await time("  earlier messages", async () => {
      await button(page, "Show earlier messages").dispatchEvent("click");
      await shows("#chat-list > :nth-child(201)", /./);
    });
  }
  await time("  Health", () => press("health").then(() => shows("#health-connection", /./)));
  await page.close();
}

try {
  const chair = await startMember(owner, "Ada", "host", "--deadline-ms", "2000");
  const invitation = await invitationOf(chair);
  const other = await startMember(owner, "Bo", "join", invitation);
  const admits = process.argv.includes("admit");
  await until(async () => (await listed(chair.state, "people")) === 2);
  if (admits) await run(chair.state, "chair", "door", "waiting-room");
  await addCrowd(owner, invitation, people, { messages, perSecond: 50 });
  if (admits) {
    await sleep(3000);
    const hosts = await listed(chair.state, "waiting");
    await run(chair.state, "chair", "admit", "--all");
    await time("all wait", () => until(async () => (await listed(chair.state, "waiting")) >= people - hosts));
    await time("chair admit --all", () => run(chair.state, "chair", "admit", "--all"));
  }
  await time("all are listed", () => until(async () => (await listed(other.state, "people")) >= people + 2));
  await until(async () => {
    await sleep(2000);
    return (await run(other.state, "chat")).split("\n").length > 0.9 * messages;
  });
  await sleep(10_000);

  const commands = ["status", "invite", "hand", "chat", "chat hello", "attendance", "chair show"];
  const orders = ["chair mute Bo", "chair mute --all", "chair title Landfall"];
  for (const command of [...commands, ...orders])
    await time(command, () => run(chair.state, ...command.split(" ")), REPEATS);
  const browser = await launch(owner);
  for (let turn = 0; turn < REPEATS; turn++) {
    await timePage("the chair's page", await openTab(browser), chair.page);
    if (!admits) await timePage("a guest's page", await openTab(browser), guestLink(invitation));
  }
  await time("chair door locked", () => run(chair.state, "chair", "door", "locked"), REPEATS);
} finally {
  await Promise.all(undo.map((each) => each()));
}
