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
