// A refusal that will pass costs no file. Run it with ./isolated.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { button, enter, launch, openTab } from "./harness/browser";
import { open } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";

const pick = (page: Page, names: string[]): Promise<void> =>
  page
    .locator("#chat-picker")
    .setInputFiles(names.map((name) => ({ name, mimeType: "text/plain", buffer: randomBytes(500) })));

void test("files", async (t) => {
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const host = await startMember(t, "Ben", "join", await invitationOf(chair));
  const browser = await launch(t);
  const [member, guest] = [await openTab(browser), await openTab(browser)];
  await enter(member, host.page, "Ben");
  await enter(guest, guestLink(await invitationOf(host)), "Gil");
  for (const page of [member, guest]) await open(page, "Chat");
  const listed = member.locator("#chat-list .message");

  await t.test("all come, though they are more than a host takes at once", async () => {
    await pick(guest, [...Array(50).keys()].map((n) => `note ${n}.txt`));
    await listed.nth(49).waitFor();
    await guest.locator("#chat-uploads .file").first().waitFor({ state: "detached" });
    assert.equal(await listed.count(), 50);
  });

  await t.test("come after their node was frozen", async () => {
    host.child.kill("SIGSTOP");
    try {
      await pick(member, ["member.txt"]);
      await pick(guest, ["guest.txt"]);
      await member.locator("#summary", { hasText: "Not connected" }).waitFor();
    } finally {
      host.child.kill("SIGCONT");
    }
    for (const name of ["member.txt", "guest.txt"]) await listed.getByText(name).waitFor();
  });

  await t.test("that are cancelled after their message has gone are not said to be taken back", async () => {
    // The message is kept on the line, since the node's answer rightly ends the doubt.
    const line = await member.evaluateHandle(() => ({
      held: new Promise<() => void>((hold) => {
        WebSocket.prototype.send = new Proxy(WebSocket.prototype.send, {
          apply(send, socket, [message]: [Uint8Array]): void {
            const deliver = (): void => void send.call(socket, message);
            if (/"say".*late\.txt/.test(new TextDecoder().decode(message))) hold(deliver);
            else deliver();
          },
        });
      }),
    }));
    await pick(member, ["late.txt"]);
    await line.evaluate(async ({ held }) => void (await held));
    await button(member, "Cancel: late.txt").click();
    await member.getByText("look in the chat before you send it again").waitFor();
    await line.evaluate(async ({ held }) => (await held)());
    await listed.getByText("late.txt").waitFor();
  });

  await t.test("that were pasted go with the chat's own Send", async () => {
    await member.getByLabel("Write to everybody").evaluate((box) => {
      const clipboardData = new DataTransfer();
      clipboardData.items.add(new File(["picture"], "pasted.png"));
      // Firefox makes a ClipboardEvent with no data.
      box.dispatchEvent(Object.assign(new Event("paste", { bubbles: true }), { clipboardData }));
    });
    await button(member, "Send").click();
    await listed.getByText("pasted.png").waitFor();
  });
});
