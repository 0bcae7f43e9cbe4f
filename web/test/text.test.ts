// Names and messages as people really type and paste them.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { button, enter, launch, openTab, tileOf } from "./harness/browser";
import { open } from "./harness/chairing";
import { startPair, tidemesh } from "./harness/nodes";
import { PASTED } from "./harness/pasted";

const ARABIC = "ليلى م.";

test("text", async (t) => {
  const { host, guestState } = await startPair(t, `\u202b${ARABIC}\u202c`);
  const page = await openTab(await launch(t));
  // As when the browser is told to keep nothing for any site.
  await page.addInitScript(() => {
    for (const store of ["localStorage", "sessionStorage"])
      Object.defineProperty(window, store, {
        get() {
          throw new DOMException("", "SecurityError");
        },
      });
  });

  await t.test("a name that is too long is never cut, and the user is told by how much", async () => {
    await page.goto(host.page);
    const [box, name] = [page.getByLabel("Your name"), "Я".repeat(45)];
    await box.fill("");
    await page.keyboard.insertText(name);
    await page.keyboard.press("Enter");
    await page.getByText("This is 13 letters too long").waitFor();
    assert.equal(await box.inputValue(), name);
    assert.ok(await page.locator("#lobby").isVisible());
  });

  await t.test("initials are letters, and the page works with its storage blocked", async () => {
    await enter(page, host.page, "Amara\t(logistics)");
    assert.equal(await tileOf(page, "Amara (logistics)").locator(".avatar").textContent(), "AL");
  });

  await t.test("what is pasted reads the same from the page and from the command line", async () => {
    await open(page, "Chat");
    const messages = page.locator(".message .text");
    for (const [i, [pasted, read]] of PASTED.entries()) {
      await page.getByLabel("Write to everybody").fill(pasted);
      await page.keyboard.press("Enter");
      assert.equal(await messages.nth(2 * i).textContent(), read);
      await tidemesh(guestState, "chat", pasted);
      assert.equal(await messages.nth(2 * i + 1).textContent(), read);
    }
  });

  /** The groups as they are drawn, from the left. */
  const drawn = (hasText: string, groups: string[]) =>
    page
      .locator(".message .text", { hasText })
      .first()
      .evaluate((message, groups) => {
        const leftOf = (group: string) => {
          const texts = document.createTreeWalker(message, NodeFilter.SHOW_TEXT);
          while (!texts.nextNode()!.textContent!.includes(group));
          const [range, at] = [new Range(), texts.currentNode.textContent!.indexOf(group)];
          range.setStart(texts.currentNode, at);
          range.setEnd(texts.currentNode, at + 1);
          return range.getBoundingClientRect().left;
        };
        return groups.sort((a, b) => leftOf(a) - leftOf(b));
      }, groups);

  await t.test("a telephone number that is pasted into Arabic keeps its order", async () => {
    const groups = ["+", "254", "700", "000000"];
    assert.deepEqual(await drawn("اتصل", groups), groups);
  });

  await t.test("so does one that is typed, while a list of amounts reads from the right", async () => {
    const box = page.getByLabel("Write to everybody");
    for (const [typed, ...groups] of [
      ["رقمي +249 91 234 5678 شكرا", "+", "249", "91", "234", "5678"],
      ["هاتف ٠٩١٢ ٣٤٥ ٦٧٨", "٠٩١٢", "٣٤٥", "٦٧٨"],
      ["خيام 1050 300 450 600", "600", "450", "300", "1050"],
    ]) {
      await box.fill(typed!);
      await box.press("Enter");
      assert.deepEqual(await drawn(typed!, groups), groups);
    }
  });

  await t.test("a link ends where its sentence goes on", async () => {
    await page
      .getByLabel("Write to everybody")
      .fill("“https://a.org/1” [https://a.org/2] 地図はhttps://a.org/3を見て。");
    await page.keyboard.press("Enter");
    const links = page.locator(".message a");
    await links.first().waitFor();
    assert.deepEqual(await links.allTextContents(), [
      "https://a.org/1",
      "https://a.org/2",
      "https://a.org/3",
    ]);
  });

  await t.test("a name is laid out in its own direction", async () => {
    const name = page.locator(".message .name", { hasText: ARABIC }).first();
    assert.equal(await name.textContent(), ARABIC);
    await open(page, "People");
    for (const each of [name, page.locator("#people-list").getByText(ARABIC, { exact: true })])
      assert.ok(await each.evaluate((name) => name.matches(":dir(rtl)")));
  });

  await t.test("the attendance tells a spreadsheet that it is UTF-8", async () => {
    await open(page, "Chair");
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      button(page, "Download attendance").click(),
    ]);
    assert.match(readFileSync(await download.path(), "utf8"), /^\ufeffname,.*Amara \(logistics\)/s);
  });
});
