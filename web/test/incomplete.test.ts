import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { enter, launch, openTab } from "./harness/browser";
import { open } from "./harness/chairing";
import { scratchFolder, startNode, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { jsonMessage, Tap } from "./harness/tap";

const CHAT = 15;

test("the page does not give a part of the chat or the attendance as the whole", async (t) => {
  const node = await startNode(t, scratchFolder(), "host");
  const page = await openTab(await launch(t));
  const tap = await Tap.on(page);
  let lastState: Buffer | undefined;
  const withComplete = (state: Buffer, complete: boolean) => {
    const fields = JSON.parse(state.subarray(1).toString());
    const changed = { ...fields, chat_complete: complete, attendance_complete: complete };
    Object.assign(changed, { chat_trimmed: complete, attendance_missed: complete });
    if (complete) Object.assign(changed, { attendance_may_lack: ["somebody"] });
    return Buffer.concat([state.subarray(0, 1), Buffer.from(JSON.stringify(changed))]);
  };
  let complete = false;
  tap.toPage = (message, notice) =>
    notice?.type === "meeting" ? withComplete((lastState = message), complete) : message;
  await enter(page, node.page, "Ada");

  await open(page, "Chat");
  await page.getByText("Some messages may be missing").waitFor();
  assert.ok(await page.getByText("No messages yet").isHidden());
  await open(page, "Chair");
  await page.getByText("The attendance is still being fetched").waitFor();
  const download = page.getByRole("button", { name: "Download attendance" });
  assert.ok(await download.isDisabled());

  const fields = JSON.parse(withComplete(lastState!, false).subarray(1).toString());
  const lacking = JSON.stringify({ ...fields, attendance_lacks: ["somebody"] });
  const passOn = tap.toPage;
  const stateThatLacks = Buffer.concat([lastState!.subarray(0, 1), Buffer.from(lacking)]);
  tap.toPage = (message, notice) => (notice?.type === "meeting" ? stateThatLacks : message);
  tap.tell(stateThatLacks);
  await eventually("a member without a visit does not keep it back", () => download.isEnabled());
  assert.ok(await page.getByText("some people may be missing").isVisible());

  tap.toPage = passOn;
  complete = true;
  tap.tell(withComplete(lastState!, true));
  await eventually("it can be downloaded", () => download.isEnabled());
  await page.getByText("visits that this node could not get").waitFor();
  await page.getByText("A member fell silent and has not been back").waitFor();
  await open(page, "Chat");
  await page.getByText("The chat is longer than this page holds").waitFor();
  await open(page, "People");
  await page.getByText("so this list may be short").waitFor();
});

test("with no majority the attendance says so in its name, until the organiser carries on", async (t) => {
  const state = scratchFolder();
  const node = await startNode(t, state, "host");
  const link = /tidemesh1_\S+/.exec(await tidemesh(state, "invite"))![0];
  const others = [];
  for (const name of ["Ben", "Cy"])
    others.push(await startNode(t, scratchFolder(), "join", link, "--name", name));
  const page = await openTab(await launch(t));
  await enter(page, node.page, "Ada");
  await eventually("all three are keepers", async () =>
    /^Keepers +\w+, \w+, \w+$/m.test(await tidemesh(state, "chair", "show")),
  );
  await tidemesh(state, "chair", "ask", "Move the depot?");
  const save = async (name: RegExp) =>
    eventually(`a file named ${name}`, async () => {
      const coming = page.waitForEvent("download");
      await page.getByRole("button", { name: "Download attendance" }).click();
      const file = await coming;
      return name.test(file.suggestedFilename()) ? readFileSync(await file.path(), "utf8") : "";
    });
  await open(page, "Chair");
  assert.match(await save(/^attendance-[-\d]+\.csv$/), /Ada/);

  for (const { child } of others) child.kill("SIGKILL");
  assert.match(await save(/-incomplete\.csv$/), /Ada/);
  await page.locator("#notices").getByText("some members cannot be reached").waitFor();
  await page.getByRole("button", { name: "Ask a question" }).click();
  await page.getByText("A member cannot be reached, so the counts may be short").waitFor();
  await page
    .locator("#votes")
    .getByText(/pending until 1 of these is here: (Ben and Cy|Cy and Ben)/)
    .waitFor();

  await open(page, "Chair");
  await page.getByRole("button", { name: "Carry on without them" }).click();
  await page.getByRole("dialog").getByRole("button", { name: "Carry on" }).click();
  await page.getByText("the organiser carried on without").waitFor();
  assert.match(await save(/^attendance-[-\d]+\.csv$/), /Ada/);
});

test("the page tells a chair of orders that have crossed", async (t) => {
  const node = await startNode(t, scratchFolder(), "host");
  const page = await openTab(await launch(t));
  const tap = await Tap.on(page);
  tap.toPage = (message, notice) => {
    if (notice?.type !== "meeting") return message;
    const state = {
      ...JSON.parse(message.subarray(1).toString()),
      unsure_orders: ["the door"],
      lost_removals: ["Mal, says Di"],
      void_orders: ["the title"],
      date_unconfirmed: true,
    };
    return Buffer.concat([message.subarray(0, 1), Buffer.from(JSON.stringify(state))]);
  };
  await enter(page, node.page, "Ada");
  await page.locator("#notices").getByText("Two chairs' orders on the door have crossed").waitFor();
  await page.locator("#notices").getByText("A dismissed chair had removed Mal").waitFor();
  await page.locator("#notices").getByText("so orders on these are void: the title").waitFor();
  await page.locator("#notices").getByText("No chair has confirmed today's date").waitFor();
});

test("nor while its node has yet to pass on the rest of a long chat", async (t) => {
  const node = await startNode(t, scratchFolder(), "host");
  const page = await openTab(await launch(t));
  const tap = await Tap.on(page);
  const part = Array.from({ length: 500 }, (_, n) => {
    return {
      id: `${n}`,
      order: `${1000 + n}`,
      from: "",
      name: "Ben",
      time: 1,
      text: `Item ${n}`,
      state: "received",
    };
  });
  tap.toPage = (message, notice) => (notice?.type === "chat" ? jsonMessage(CHAT, part) : message);
  await enter(page, node.page, "Ada");
  await open(page, "Chat");
  await page.getByText("Item 499").waitFor();
  const note = page.getByText("Some messages may be missing");
  assert.ok(await note.isVisible());
  tap.tell(jsonMessage(CHAT, []));
  await note.waitFor({ state: "hidden" });
});
