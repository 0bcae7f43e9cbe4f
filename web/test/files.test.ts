import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import { nameInChat } from "../src/files/files";
import { enter, launch, openTab } from "./harness/browser";
import { open } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { startNode, stop } from "./harness/nodes";
import type { Owner } from "./harness/patience";

const cardOf = (page: Page, name: string): Locator => page.locator("#chat-list .message", { hasText: name });

async function chatOf(owner: Owner, address: string, name: string): Promise<Page> {
  const page = await openTab(await launch(owner));
  await enter(page, address, name);
  await open(page, "Chat");
  return page;
}

async function pick(page: Page, name: string, buffer: Buffer): Promise<void> {
  const chooser = page.waitForEvent("filechooser");
  await page.getByRole("button", { name: "Attach a file" }).click();
  await (await chooser).setFiles({ name, mimeType: "application/pdf", buffer });
}

async function drop(page: Page, target: string, name: string, text: string, repeats = 1): Promise<void> {
  const dataTransfer = await page.evaluateHandle(
    (file) => {
      const carried = new DataTransfer();
      carried.items.add(new File([file.text.repeat(file.repeats)], file.name, { type: "text/html" }));
      return carried;
    },
    { name, text, repeats },
  );
  await page.dispatchEvent(target, "drop", { dataTransfer });
}

async function save(page: Page, name: string): Promise<{ savedAs: string; bytes: Buffer }> {
  const saving = page.waitForEvent("download");
  await cardOf(page, name).getByRole("button", { name: "Download" }).click();
  const saved = await saving;
  return { savedAs: saved.suggestedFilename(), bytes: readFileSync(await saved.path()) };
}

const reaches = (page: Page, name: string, state: string): Promise<void> =>
  cardOf(page, name)
    .and(page.locator(`[data-state="${state}"]`))
    .waitFor();

test("a name that is too long keeps its ending, and none can turn that round", () => {
  assert.equal(nameInChat(`${"ñ".repeat(200)}.pdf`), `${"ñ".repeat(125)}.pdf`);
  assert.equal(nameInChat("map\u202efdp.exe"), "mapfdp.exe");
});

test("members and guests hand files round, which outlast their senders and are never shown", async (t) => {
  const first = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const second = await startMember(t, "Bo", "join", await invitationOf(first));
  const ada = await chatOf(t, first.page, "Ada");
  const ben = await chatOf(t, guestLink(await invitationOf(second)), "Ben");

  const report = randomBytes(70_000);
  await pick(ada, "informe año.pdf", report);
  await reaches(ada, "informe año.pdf", "delivered");
  assert.deepEqual(await save(ben, "informe año.pdf"), { savedAs: "informe año.pdf", bytes: report });

  const script = "<script>document.title = opener.document.title = 'ran'</script>";
  const name = "../<img src=x onerror=document.title='ran'>.html";
  await drop(ben, "body", "beside.txt", "not meant for the chat");
  await drop(ben, "#chat-log", name, script, 100);
  await reaches(ben, name, "delivered");
  const { savedAs, bytes } = await save(ada, name);
  assert.equal(bytes.toString(), script.repeat(100));
  assert.doesNotMatch(savedAs, /\//);
  assert.equal(await ada.locator("#chat :is(img, iframe, object, embed)").count(), 0);
  assert.notEqual(await ada.title(), "ran");
  assert.equal(ada.context().pages().length, 1);

  await drop(ben, "#chat-log", "empty.txt", "");
  await ben.getByText("Not sent: the file is empty.").waitFor();
  await drop(ben, "#chat-log", "film.mp4", "x", (25 << 20) + 1);
  await ben.getByText("Not sent: a file may have up to 25 MB").waitFor();
  assert.equal(await ben.locator("#chat-list .message").count(), 2);

  const third = await startMember(t, "Cy", "join", await invitationOf(second));
  await startMember(t, "Di", "join", await invitationOf(second));
  await reaches(ada, "informe año.pdf", "sent");
  await reaches(ben, name, "sent");
  // It names three of the four.
  const link = await invitationOf(third);
  await ben.close();
  await stop(first.child, "SIGKILL");
  await stop(second.child, "SIGKILL");

  const late = await chatOf(t, guestLink(link), "Late");
  assert.deepEqual((await save(late, "informe año.pdf")).bytes, report);
  assert.equal((await save(late, name)).bytes.toString(), script.repeat(100));
});

test("a pasted picture is sent once its user says so, and pasted cells stay words", async (t) => {
  const host = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
  const ada = await chatOf(t, host.page, "Ada");
  await ada.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  const paste = async (words: Record<string, string>): Promise<void> => {
    await ada.locator("#chat-text").focus();
    await ada.evaluate(async (others) => {
      const canvas = new OffscreenCanvas(9, 9);
      canvas.getContext("2d");
      await navigator.clipboard.write([
        new ClipboardItem({ "image/png": canvas.convertToBlob(), ...others }),
      ]);
    }, words);
    await ada.keyboard.press("Control+V");
  };
  await paste({ "text/plain": "40 tents", "text/html": "<td>40 tents</td>" });
  assert.equal(await ada.locator("#chat-text").inputValue(), "40 tents");
  await paste({});
  await ada.getByRole("button", { name: "Cancel: image.png" }).click();
  await ada.locator("#chat-uploads .file").waitFor({ state: "detached" });
  await paste({});
  await ada.getByRole("button", { name: "Send: image.png" }).click();
  assert.equal((await save(ada, "image.png")).bytes.subarray(1, 4).toString(), "PNG");
  assert.equal(await ada.locator("#chat-list .message").count(), 1);
});

test("a guest is shown that its file is being handed in again, after its host was killed", async (t) => {
  const host = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
  const ben = await chatOf(t, guestLink(await invitationOf(host)), "Ben");
  const bar = ben.locator("#chat-uploads").getByRole("progressbar", { name: "map.pdf" });
  await pick(ben, "map.pdf", randomBytes(200_000));
  await cardOf(ben, "map.pdf").waitFor();
  await bar.waitFor({ state: "detached" });
  await stop(host.child, "SIGKILL");
  await startNode(t, host.state, "join", "--listen", `${host.address}:7400`);
  await bar.waitFor();
  await bar.waitFor({ state: "detached" });
  assert.equal(await ben.locator("#chat-uploads .file").count(), 0);
  assert.equal(await cardOf(ben, "map.pdf").count(), 1);
});
