// Only a person turns a device on, in this meeting and this sitting.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { RequestType } from "../src/node/messages";
import { ADA, browserOf, button, enter, joinAs } from "./harness/browser";
import { open } from "./harness/chairing";
import { scratchFolder, startNode, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { installSlides } from "./harness/slides";
import { jsonMessage, Tap } from "./harness/tap";

const GET_CLOCK = 12;

const pass = (page: Page, ms: number) =>
  page.evaluate((ms) => {
    const now = Date.now;
    Date.now = () => now() + ms;
  }, ms);
const passANight = (page: Page) => pass(page, 12 * 3600_000);

test("a tab that is left on the air", async (t) => {
  const state = scratchFolder();
  let node = await startNode(t, state, "host", "--title", "Board");
  const ada = await browserOf(t, ADA);
  const tap = await Tap.on(ada);
  await ada.addInitScript(installSlides);

  async function goOnAir() {
    await joinAs(ada, node.page, ADA.name);
    await button(ada, "Share screen").click();
    await button(ada, "Stop sharing").waitFor();
    await button(ada, "Stop camera").waitFor();
    await button(ada, "Mute").waitFor();
  }

  async function stopNode() {
    await stop(node.child, "SIGINT");
    await ada.getByText("Tidemesh is not running").waitFor();
  }

  /** From the last time that the requests were cleared, until the page has been in touch for a while. */
  async function assertNothingIsSent() {
    const before = tap.requestsOfType(GET_CLOCK).length;
    await eventually("it is in touch", () => tap.requestsOfType(GET_CLOCK).length > before + 4);
    const { setCamera, setMicrophone, publish } = RequestType;
    const turnedOn = [setCamera, setMicrophone]
      .flatMap((type) => tap.requestsOfType(type))
      .filter((each) => each[1]);
    assert.deepEqual([turnedOn.length, tap.requestsOfType(publish).length], [0, 0]);
  }

  await t.test("is shown by any other tab, in the lobby too, for as long as it sends", async () => {
    await goOnAir();
    const second = await ada.context().newPage();
    const notice = second.getByText("is sending your camera, microphone, and screen");
    await second.goto(node.page);
    await notice.waitFor();
    await enter(second, node.page, ADA.name);
    await notice.waitFor();
    assert.equal(await ada.getByText("is sending your").count(), 0);
    await button(ada, "Leave").click();
    await second.getByText("is sending your").waitFor({ state: "detached" });
    await second.close();
  });

  await t.test("sends nothing to the same meeting on the next day", async () => {
    await goOnAir();
    await stopNode();
    await passANight(ada);
    tap.requests.length = 0;
    node = await startNode(t, state, "host");
    await assertNothingIsSent();
    await ada.getByText("has turned your camera, microphone and screen off").waitFor();
    await button(ada, "Start camera").click();
    await eventually("it sends when asked", () => tap.requestsOfType(RequestType.publish).length > 0);
  });

  await t.test("nor when its computer wakes, with the node still running", async () => {
    await goOnAir();
    await passANight(ada);
    await button(ada, "Unmute").waitFor();
    await button(ada, "Start camera").waitFor();
    await button(ada, "Share screen").waitFor();
  });

  await t.test("nor after a minute in which its node was cut off, though it may wait alone", async () => {
    await goOnAir();
    let links = 0;
    let told = 0;
    tap.toPage = (message, notice) => {
      if (notice?.type !== "status") return message;
      told++;
      return jsonMessage(message[0]!, { ...JSON.parse(message.subarray(1).toString()), links });
    };
    const aWhile = async (before = told) => eventually("it is in touch", () => told > before + 3);
    async function passOverAMinute() {
      for (let step = 0; step < 3; step++) await aWhile().then(() => pass(ada, 25_000));
      await aWhile();
    }
    await passOverAMinute();
    assert.ok(await button(ada, "Stop camera").isVisible());
    links = 1;
    await aWhile();
    links = 0;
    await passOverAMinute();
    await ada.getByText("The others have left, or cannot be reached").waitFor();
    await ada.getByText("has turned your camera, microphone and screen off").waitFor();
    await button(ada, "Start camera").waitFor();
    tap.toPage = (message) => message;
  });

  await t.test("nor if it was reloaded during that minute", async () => {
    await goOnAir();
    let [links, told] = [1, 0];
    tap.toPage = (message, notice) => {
      if (notice?.type !== "status") return message;
      told++;
      return jsonMessage(message[0]!, { ...JSON.parse(message.subarray(1).toString()), links });
    };
    const aWhile = async (before = told) => eventually("it is in touch", () => told > before + 3);
    await aWhile();
    links = 0;
    await aWhile();
    // The next page has the true time again, so the 40 s that have passed go into what it is left.
    await ada.evaluate(() =>
      addEventListener("pagehide", () => {
        const sitting = JSON.parse(sessionStorage.sitting);
        sessionStorage.sitting = JSON.stringify({ ...sitting, renewedAt: Date.now() - 40_000 });
      }),
    );
    await ada.reload();
    await aWhile();
    await pass(ada, 25_000);
    await aWhile();
    assert.ok(await button(ada, "Start camera").isVisible());
    tap.toPage = (message) => message;
  });

  await t.test("nor when the rest come back, after a minute in which it was cut off with one of them", async () => {
    await goOnAir();
    let latest: Buffer | undefined;
    let told = 0;
    tap.toPage = (message, notice) => {
      if (notice?.type === "status") told++;
      return notice?.type === "meeting" ? ((latest = message), null) : message;
    };
    await tidemesh(state, "chair", "title", "Cut");
    const notice = await eventually("it is told", () => (latest?.includes("Cut") ? latest : undefined));
    const aWhile = async (before = told) => eventually("it is in touch", () => told > before + 3);
    function list(...names: string[]) {
      const meeting = JSON.parse(notice.subarray(1).toString());
      meeting.people.push(...names.map((name) => ({ id: name.repeat(64), name, present: true })));
      tap.tell(jsonMessage(notice[0]!, meeting));
      return aWhile();
    }
    await list("a", "b", "c", "d");
    await list("a");
    for (let step = 0; step < 3; step++) await pass(ada, 25_000).then(() => aWhile());
    assert.ok(await button(ada, "Stop camera").isVisible());
    await list("a", "b");
    await ada.getByText("has turned your camera, microphone and screen off").waitFor();
    await button(ada, "Start camera").waitFor();
    tap.toPage = (message) => message;
  });

  for (const place of ["line", "presenter"]) await t.test(`nor when a chair has stopped its devices, and relented (${place}), while it was cut off`, async () => {
    await goOnAir();
    const chair = (...order: string[]) => tidemesh(state, "chair", ...order);
    let latest: Buffer | undefined;
    tap.toPage = (message, notice) => (notice?.type === "meeting" ? ((latest = message), null) : message);
    const stateAfter = (title: string) =>
      chair("title", title).then(() =>
        eventually("it is told", () => (latest?.includes(title) ? latest : undefined)),
      );
    const before = await stateAfter("Before");
    tap.tell(
      jsonMessage(before[0]!, { ...JSON.parse(before.subarray(1).toString()), standing: "catching_up" }),
    );
    await chair("mute", ADA.name);
    await chair("unmute", ADA.name);
    await chair("camera", ADA.name, "barred");
    await chair("camera", ADA.name, place);
    const after = await stateAfter("After");
    assert.ok((await button(ada, "Mute").isVisible()) && (await button(ada, "Stop camera").isVisible()));
    tap.toPage = (message) => message;
    tap.tell(after);
    await ada.getByText("A chair says that you may speak").waitFor();
    await button(ada, "Unmute").waitFor();
    await button(ada, "Start camera").waitFor();
    await button(ada, "Share screen").waitFor();
  });

  for (const how of ["its node heard of the stop only with the order that lifted it", "it was reloaded meanwhile"]) await t.test(`nor if ${how}`, async () => {
    await goOnAir();
    const chair = (...order: string[]) => tidemesh(state, "chair", ...order);
    async function relent() {
      await chair("unmute", ADA.name);
      await chair("camera", ADA.name, "presenter");
    }
    if (how.includes("its node")) {
      await relent();
      await chair("title", "Needless");
      await eventually("it is told", async () => (await ada.title()) === "Needless");
      assert.ok((await button(ada, "Mute").isVisible()) && (await button(ada, "Stop camera").isVisible()));
      tap.toPage = (message, notice) => {
        const [self] = notice?.type === "meeting" ? JSON.parse(message.subarray(1).toString()).people : [];
        return self?.muted || self?.camera_barred ? null : message;
      };
      await chair("mute", ADA.name);
      await chair("camera", ADA.name, "barred");
      await chair("spotlight", ADA.name);
      await chair("unmute", "--all");
    } else {
      await ada.reload();
      await button(ada, "Mute").waitFor();
      await button(ada, "Stop camera").waitFor();
      tap.toPage = (message, notice) => (notice?.type === "meeting" ? null : message);
      await relent();
      await chair("title", "Later");
      await Promise.all([ada.waitForEvent("framenavigated").then(() => (tap.toPage = (message) => message)), ada.reload()]);
      await eventually("it is told", async () => (await ada.title()) === "Later");
    }
    await button(ada, "Unmute").waitFor();
    await button(ada, "Start camera").waitFor();
    tap.toPage = (message) => message;
  });

  for (const inCut of [false, true]) await t.test(`a chair whom muting all had passed by is ${inCut ? "stopped if dismissed before" : "not stopped if dismissed after"} it is lifted`, async () => {
    await goOnAir();
    const chair = (...order: string[]) => tidemesh(state, "chair", ...order);
    async function settle(title: string) {
      await chair("title", title);
      await eventually("it is told", async () => (await ada.title()) === title);
    }
    await chair("mute", "--all");
    await settle("All muted");
    assert.ok(await button(ada, "Mute").isVisible());
    if (!inCut) await chair("unmute", "--all").then(() => settle("All unmuted"));
    // As a node says of a former chair. Only a dismissal while all are muted is a stop.
    tap.toPage = (message, notice) => {
      if (notice?.type !== "meeting") return message;
      const told = JSON.parse(message.subarray(1).toString());
      if (inCut) told.stops.unshift({ id: "of its dismissal", microphone: true, camera: false });
      return told.all_muted ? null : jsonMessage(message[0]!, told);
    };
    if (inCut) await chair("unmute", "--all");
    await settle("Dismissed");
    await button(ada, inCut ? "Unmute" : "Mute").waitFor();
    tap.toPage = (message) => message;
  });

  await t.test("nor when the browser has kept it for the Back button", async () => {
    await goOnAir();
    // Whether a real visit elsewhere would keep it is the browser's choice.
    await ada.evaluate(() => dispatchEvent(new PageTransitionEvent("pagehide", { persisted: true })));
    await button(ada, "Unmute").waitFor();
    await button(ada, "Start camera").waitFor();
    await button(ada, "Share screen").waitFor();
  });

  await t.test("sends nothing to another meeting, and shows none of the first one's chat there", async () => {
    await goOnAir();
    await open(ada, "Chat");
    await ada.getByLabel("Write to everybody").fill("For the board only");
    await ada.keyboard.press("Enter");
    await ada.locator("#chat-list").getByText("For the board only").waitFor();
    await stopNode();
    tap.requests.length = 0;
    const other = scratchFolder();
    await startNode(t, other, "host", "--title", "Press");
    node = await startNode(t, state, "join", (await tidemesh(other, "invite")).trim());
    await eventually(
      "it shows the other meeting",
      async () => (await ada.title().catch(() => "")) === "Press",
    );
    await assertNothingIsSent();
    assert.ok(await ada.locator("#lobby").isVisible());
    assert.equal(await ada.getByText("For the board only").count(), 0);
  });
});
