// The minutes, from a chair's page to a file that a browser opens.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { assertAccessible } from "./harness/accessibility";
import { ADA, browserOf, button } from "./harness/browser";
import { program, scratchFolder, startNode, tidemesh } from "./harness/nodes";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";

const MARKUP = `<img src=x onerror="document.title='run'">${"x".repeat(80)}`;

void test("a chair downloads the minutes by keyboard, in Spanish, on a phone", async (t) => {
  const state = scratchFolder();
  const node = await startNode(t, state, "host", "--name", ADA.name);
  await startNode(t, scratchFolder(), "join", await tidemesh(state, "invite"), "--relay");
  const browser = (await browserOf(t, ADA)).context().browser()!;
  const page = await spanishPhone(browser);
  await page.goto(node.page);
  await page.locator("#name").fill(ADA.name);
  await page.keyboard.press("Enter");
  await button(page, "Más").click();
  await button(page, "Moderar").click();
  await tidemesh(state, "chat", MARKUP);
  await tidemesh(state, "chair", "ask", MARKUP);

  const day = page.locator("#minutes-day");
  await day.fill("2001-01-01");
  await day.press("Enter");
  await page.locator("#notices").getByText("no tuvo ninguna llamada el 2001-01-01").waitFor();
  await assertSpanishAndWhole(page, `${ADA.name} ${MARKUP}`);
  await assertAccessible(page);

  await day.fill("");
  const coming = page.waitForEvent("download");
  await page.getByRole("button", { name: "Descargar el acta" }).press("Enter");
  const file = await coming;
  assert.match(file.suggestedFilename(), /^acta-[-\d]+\.html$/);

  const path = `${scratchFolder()}/${file.suggestedFilename()}`;
  await file.saveAs(path);
  const reader = await spanishPhone(browser, []);
  await reader.goto(`file://${path}`);
  assert.match(await reader.locator("#verdict").innerText(), /^Completa\./);
  assert.match(await reader.getByRole("row").last().innerText(), /^Ada/);
  assert.equal(await reader.getByText(MARKUP).count(), 2);
  assert.equal(await reader.locator("img").count(), 0);
  assert.ok(await reader.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
  await assertAccessible(reader);

  await tidemesh(state, "chair", "captioner", ADA.name);
  execFileSync(program("tidemesh"), ["caption", "--state", state], { input: "[… 12 s]\n" });
  const lacking = page.waitForEvent("download");
  await page.getByRole("button", { name: "Descargar el acta" }).press("Enter");
  assert.match((await lacking).suggestedFilename(), /-incompleta\.html$/);
  await page.locator("#notices").getByText("El acta puede estar incompleta").waitFor();
});
