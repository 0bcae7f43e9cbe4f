// Keys that are meant for one thing must not do another, which cannot be taken back.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ADA, browserOf, button, enter } from "./harness/browser";
import { open } from "./harness/chairing";
import { scratchFolder, startNode, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

// As shortcuts, these would turn the microphone and the camera on.
const WORDS = "Mv";

void test("the keyboard", async (t) => {
  const state = scratchFolder();
  const node = await startNode(t, state, "host");
  const ada = await browserOf(t, ADA);
  await enter(ada, node.page, ADA.name);
  assert.equal(await ada.getByText("holding back the sound").count(), 0, "Join was a touch");

  await t.test("writes a message, whatever was pressed last in the chat", async () => {
    await open(ada, "Chat");
    const box = ada.getByLabel("Write to everybody");
    for (const pressed of [button(ada, "Send"), button(ada, "Attach a file"), ada.getByRole("log")]) {
      await box.clear();
      await pressed.focus();
      await ada.keyboard.type(WORDS);
      assert.equal(await box.inputValue(), WORDS);
    }
    await button(ada, "Send").press("Space");
    await ada.locator("#chat-list").getByText(WORDS).waitFor();
  });

  await t.test(
    "writes on after a click anywhere else, and has its shortcuts again after Escape",
    async () => {
      const box = ada.getByLabel("Write to everybody");
      await tidemesh(state, "chair", "ask", "Where to?", "north", "south");
      const dismiss = ada.locator(".notice", { hasText: "A chair asks" }).getByLabel("Dismiss");
      for (const clicked of [dismiss, ada.locator("#title"), button(ada, "Raise hand")]) {
        await box.fill("We");
        await clicked.click();
        await ada.keyboard.type(" move");
        assert.equal(await box.inputValue(), "We move");
      }
      await button(ada, "Lower hand").waitFor();
      for (const key of ["Escape", "r"]) await ada.keyboard.press(key);
      await button(ada, "Raise hand").waitFor();
    },
  );

  await t.test("writes a caption, whatever was pressed last, and nothing once the desk is gone", async () => {
    await tidemesh(state, "chair", "captioner", ADA.name);
    const box = ada.getByLabel("Type what is said");
    await box.waitFor();
    for (const pressed of ["#caption-save", ".caption-log", "#caption-speaker"]) {
      await ada.locator(pressed).focus();
      await ada.keyboard.type(WORDS);
      assert.equal(await box.inputValue(), WORDS);
      await ada.keyboard.press("Enter");
    }
    await tidemesh(state, "chair", "captioner");
    await box.waitFor({ state: "hidden" });
    await button(ada, "Dismiss").first().click();
    await ada.keyboard.type(WORDS);
    for (const label of ["Unmute", "Start camera"]) assert.ok(await button(ada, label).isVisible());
  });

  await t.test("writes on after a reload", async () => {
    await tidemesh(state, "chair", "captioner", ADA.name);
    await open(ada, "Chat");
    for (const box of [ada.locator("#chat-text"), ada.locator("#caption-text")]) {
      await box.fill("We");
      await ada.reload();
      await ada.locator("#caption-text").waitFor();
      await ada.keyboard.type(WORDS);
      assert.ok((await box.inputValue()).endsWith(WORDS));
      await box.clear();
    }
    await tidemesh(state, "chair", "captioner");
    for (const label of ["Unmute", "Start camera"]) assert.ok(await button(ada, label).isVisible());
  });

  await t.test("writes the question after Ask a question", async () => {
    await open(ada, "Chair");
    await button(ada, "Ask a question").click();
    await ada.keyboard.type(WORDS);
    assert.equal(await ada.locator("#question").inputValue(), WORDS);
    for (const label of ["Unmute", "Start camera"]) assert.ok(await button(ada, label).isVisible());
  });

  await t.test("does not open a locked door on its way to the waiting room", async () => {
    const doorIs = (door: string): Promise<boolean> =>
      eventually(`the door is ${door}`, async () =>
        new RegExp(`Door +${door}`).test(await tidemesh(state, "chair")),
      );
    await open(ada, "Chair");
    await ada.getByRole("radio", { name: "Locked" }).click();
    await doorIs("locked");
    const chosen = await ada.evaluateHandle(() => {
      const doors: string[] = [];
      addEventListener("change", ({ target }) => doors.push((target as HTMLInputElement).value));
      return doors;
    });
    for (const key of ["ArrowDown", "ArrowLeft", "ArrowRight", "ArrowUp", "ArrowUp", "Space"])
      await ada.keyboard.press(key);
    assert.deepEqual(await chosen.jsonValue(), ["waiting_room"]);
    await doorIs("waiting room");
  });
});
