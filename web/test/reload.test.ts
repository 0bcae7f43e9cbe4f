// What a user has sent is kept until it is confirmed, through a reload too. Run it with ./isolated.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { enter, launch, openTab } from "./harness/browser";
import { open, press } from "./harness/chairing";
import { guestLink, invitationOf, spoilNetwork, startMember } from "./harness/guests";
import { stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { Tap } from "./harness/tap";

async function write(page: Page, box: string, words: string): Promise<void> {
  await page.locator(box).waitFor();
  await page.locator(box).pressSequentially(words);
  await page.keyboard.press("Enter");
}

void test("a guest who reloads hands its next host all that the last one died with", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const link = await invitationOf(chair);
  const host = await startMember(t, "Ben", "join", link);
  const printed = (...command: string[]): Promise<string> =>
    tidemesh(chair.state, ...command).catch(({ stdout }: { stdout: string }) => stdout);
  const page = await openTab(await launch(t));
  await enter(page, guestLink(link), "Gil");
  await eventually("the chair knows the guest", async () =>
    (await printed("chair", "show", "--json")).includes("Gil"),
  );
  await tidemesh(chair.state, "chair", "captioner", "Gil");
  await tidemesh(chair.state, "chair", "ask", "Where to?", "north", "south");
  await press(page, "Votes");
  await page.locator("#caption-text").waitFor();

  await spoilNetwork(t, `ip saddr ${host.address} ip daddr 203.0.113.0/24 drop`);
  await page.getByRole("button", { name: "south" }).click();
  await write(page, "#caption-text", "first line");
  await page.locator('#caption-lines [aria-hidden="false"]').waitFor();
  await open(page, "Chat");
  await write(page, "#chat-text", "only here");
  await page.locator("#chat-list").getByText("only here").waitFor();
  await stop(host.child, "SIGKILL");
  await page.reload();

  const next = await startMember(t, "Cy", "join", link);
  const cy = await openTab(page.context().browser()!);
  await enter(cy, next.page, "Cy");
  await cy.locator("#notices").getByRole("button", { name: "Show captions" }).click();
  await cy.locator('#caption-lines [aria-hidden="false"]', { hasText: "first line" }).waitFor();
  await open(cy, "Chat");
  await cy.locator("#chat-list").getByText("only here").waitFor();
  await press(cy, "Votes");
  await cy.getByRole("button", { name: /south.*1 vote/ }).waitFor();
});

void test("a guest's file outlasts a reload and the only host that had it", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const link = await invitationOf(chair);
  const host = await startMember(t, "Ben", "join", link);
  const page = await openTab(await launch(t));
  page.on("dialog", (dialog) => void dialog.accept());
  await enter(page, guestLink(link), "Gil");
  await open(page, "Chat");
  const pick = (name: string): Promise<void> =>
    page.locator("#chat-picker").setInputFiles({ name, mimeType: "text/plain", buffer: Buffer.from(name) });
  await pick("early.txt");
  await page.locator("#chat-list").getByText("early.txt").waitFor();
  await stop(host.child, "SIGKILL");
  await pick("map.txt");
  await page.waitForFunction(async () => {
    const { held = [] } = await navigator.locks.query();
    return held.filter(({ name }) => name?.includes("file")).length === 2;
  });
  await page.waitForTimeout(1000);
  await page.reload();

  await startMember(t, "Cy", "join", link);
  await open(page, "Chat");
  await page.locator("#chat-list").getByText("early.txt").waitFor();
  await page.getByRole("button", { name: "Send: map.txt" }).click();
  await page.locator("#chat-list").getByText("map.txt").waitFor();
  await page.locator("#chat-uploads .file").first().waitFor({ state: "detached" });
  for (const name of ["early.txt", "map.txt"]) {
    await tidemesh(chair.state, "file", "get", name, "--to", `${chair.state}/${name}`).catch(() => "");
    assert.equal(await readFile(`${chair.state}/${name}`, "utf8"), name);
  }
  assert.equal(await page.locator("#chat-list .message").count(), 2);
});

void test("a member's page", async (t) => {
  const node = await startMember(t, "Ada", "host");
  const page = await openTab(await launch(t));
  const tap = await Tap.on(page);
  await enter(page, node.page, "Ada");
  const [box, listed] = [page.locator("#chat-text"), page.locator("#chat-list .text")];

  await t.test("keeps two messages apart while the first waits", async () => {
    await open(page, "Chat");
    node.child.kill("SIGSTOP");
    try {
      for (const words of ["one", "two", "three"]) await write(page, "#chat-text", words);
      await page.locator("#summary", { hasText: "Not connected" }).waitFor();
    } finally {
      node.child.kill("SIGCONT");
    }
    await listed.nth(2).waitFor();
    assert.deepEqual(await listed.allTextContents(), ["one", "two", "three"]);
  });

  await t.test(
    "does not give back a message that was saved, though it reloads before it is told",
    async () => {
      tap.toPage = (message, notice) =>
        notice?.type === "done" && message.includes('"id"') ? null : message;
      await write(page, "#chat-text", "four");
      await listed.getByText("four").waitFor();
      await page.reload();
      await open(page, "Chat");
      await listed.getByText("four").waitFor();
      assert.equal(await box.inputValue(), "");
    },
  );

  await t.test("spends no ballot on the choice that stands", async () => {
    await tidemesh(node.state, "chair", "ask", "Where to?", "north", "south");
    await press(page, "Votes");
    for (const choice of [...Array<string>(11).fill("north"), "south"]) {
      await page.getByRole("button", { name: choice }).press("Enter");
      await page.getByRole("button", { name: choice, pressed: true }).waitFor();
      await page.locator("#vote-list").getByText("Sending…").waitFor({ state: "hidden" });
    }
  });

  await t.test("corrects a line that a pause has ended", async () => {
    await tidemesh(node.state, "chair", "captioner", "Ada");
    await page.locator("#caption-text").fill("We need 15");
    const finished = page.locator('#caption-lines [aria-hidden="false"] bdi');
    await finished.waitFor();
    await page.keyboard.press("Backspace");
    await page.keyboard.type("00 litres.\n");
    await finished.getByText("litres.").waitFor();
    assert.deepEqual(await finished.allTextContents(), ["We need 100 litres."]);
  });

  await t.test("shows a captioner her unsaved words, though she is replaced while it is not in", async () => {
    const answer = (text: string): string => text.replace('"standing":"admitted"', '"standing":"removed" ');
    tap.toNode = (message) => (message.includes('"do":"caption"') ? null : message);
    await write(page, "#caption-text", "never saved");
    tap.toPage = (message) => Buffer.from(answer(message.toString("latin1")), "latin1");
    await tidemesh(node.state, "chair", "captioner");
    await page.locator("#outside").waitFor();
    tap.toPage = (message) => message;
    await tidemesh(node.state, "chair", "title", "Later");
    await page.getByText(/may not be in the transcript: .?never saved/).waitFor();
  });
});
