import assert from "node:assert/strict";
import { test } from "node:test";
import { ADA, BEN, browserOf, button, enter, joinAs, tileOf } from "./harness/browser";
import { open } from "./harness/chairing";
import { scratchFolder, startNode, startPair, stop } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { hears, sees } from "./harness/senses";
import { Tap } from "./harness/tap";

test("a call recovers by itself", async (t) => {
  const { host, guest, guestState } = await startPair(t);
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN, [])]);
  await Promise.all([joinAs(ada, host.page, ADA.name), joinAs(ben, guest.page, BEN.name)]);
  const converse = () => Promise.all([sees(ada, BEN), hears(ada, BEN), sees(ben, ADA), hears(ben, ADA)]);

  await t.test("from a refused camera, which is explained, and does not stop its user watching", async () => {
    await ben.getByText("The browser is blocking your camera").waitFor();
    await sees(ben, ADA);
    await ben.context().grantPermissions(["camera", "microphone"]);
    await converse();
    assert.equal(await ben.getByText("The browser is blocking").count(), 0);
  });

  await t.test("from a reload", async () => {
    await ben.reload();
    await converse();
  });

  await t.test("from a frozen node", async () => {
    guest.child.kill("SIGSTOP");
    await ben
      .getByText("is not answering")
      .waitFor()
      .finally(() => guest.child.kill("SIGCONT"));
    await ben.getByText("is not answering").waitFor({ state: "detached" });
    await converse();
  });

  await t.test("from a node that was killed and started again", async (again) => {
    await stop(guest.child, "SIGKILL");
    await ben.getByText("Tidemesh is not running").waitFor();
    await tileOf(ben, ADA.name).getByText("Picture held").waitFor();
    assert.equal((await startNode(again, guestState, "join")).page, guest.page);
    await converse();
    assert.equal(await ben.getByText("Tidemesh is not running").count(), 0);
  });

  await t.test("but not from a stranger on its port, and says so", async (other) => {
    await startNode(other, scratchFolder(), "host", "--page-port", new URL(guest.page).port);
    await ben.getByText("This address no longer opens the meeting").waitFor();
  });

  await t.test("and a second tab is told that the first has the camera, until that leaves", async () => {
    const second = await ada.context().newPage();
    await joinAs(second, host.page, ADA.name);
    await second.getByText("another application is using").waitFor();
    await button(ada, "Leave").click();
    await second.keyboard.press("h");
    await second.getByText("Your video goes out at").waitFor();
  });
});

test("words that a node saved as it died do not stay in the box, to be sent twice", async (t) => {
  const state = scratchFolder();
  const node = await startNode(t, state, "host");
  const page = await browserOf(t, ADA);
  const tap = await Tap.on(page);
  await enter(page, node.page, ADA.name);
  await open(page, "Chat");
  const box = page.locator("#chat-text");
  const say = () => box.fill("Yes").then(() => box.press("Enter"));
  await say();
  await eventually("it is taken", async () => (await box.inputValue()) === "");

  // Loses the node's answer, or else the request, and returns once the page has the chat again.
  let running = node;
  const sayAsItDies = async (isSaved: boolean) => {
    let hasGone = false;
    tap.toNode = (message) => (!isSaved && message.includes('"say"') ? ((hasGone = true), null) : message);
    tap.toPage = (message, notice) => {
      hasGone ||= notice?.type === "done" && message.includes('"id"');
      return notice?.type === "done" || notice?.type === "chat" ? null : message;
    };
    await say();
    await eventually("it has gone", () => hasGone);
    await stop(running.child, "SIGKILL");
    await page.getByText("Tidemesh is not running").waitFor();
    let isBack = false;
    tap.toPage = (message, notice) => ((isBack ||= notice?.type === "chat"), message);
    running = await startNode(t, state, "host");
    await eventually("the chat is back", () => isBack);
    await page.locator("#chat-incomplete").waitFor({ state: "hidden" });
  };
  await sayAsItDies(false);
  assert.equal(await box.inputValue(), "Yes");
  await sayAsItDies(true);
  await page.locator("#chat-list .message").nth(1).waitFor();
  assert.equal(await box.inputValue(), "");
});

test("nor are words taken from it for an equal message that was confirmed, but not yet listed", async (t) => {
  const state = scratchFolder();
  const node = await startNode(t, state, "host");
  const page = await browserOf(t, ADA);
  const tap = await Tap.on(page);
  await enter(page, node.page, ADA.name);
  await open(page, "Chat");
  const box = page.locator("#chat-text");
  const say = () => box.fill("Yes").then(() => box.press("Enter"));
  tap.toPage = (message, notice) => (notice?.type === "chat" ? null : message);
  await say();
  await eventually("it is taken", async () => (await box.inputValue()) === "");
  let hasGone = false;
  tap.toNode = (message) => (message.includes('"say"') ? ((hasGone = true), null) : message);
  await say();
  await eventually("it has gone", () => hasGone);
  await stop(node.child, "SIGKILL");
  await page.getByText("Tidemesh is not running").waitFor();
  tap.toPage = (message) => message;
  await startNode(t, state, "host");
  await page.locator("#chat-list .message").waitFor();
  await page.locator("#chat-incomplete").waitFor({ state: "hidden" });
  assert.equal(await box.inputValue(), "Yes");
});

test("a browser without WebCodecs is told so", async (t) => {
  const node = await startNode(t, scratchFolder(), "host");
  const page = await browserOf(t, ADA);
  await page.addInitScript("delete window.VideoDecoder");
  await page.goto(node.page);
  await page.getByText("This browser cannot play the meeting").waitFor();
});
