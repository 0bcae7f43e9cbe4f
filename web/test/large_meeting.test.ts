// The page in a meeting of 600. Its node is real; what that says of the others is put in its mouth.

import assert from "node:assert/strict";
import { test } from "node:test";
import { assertAccessible } from "./harness/accessibility";
import { ADA, button, launch, openTab, tileOf } from "./harness/browser";
import { press } from "./harness/chairing";
import { scratchFolder, startNode } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { jsonMessage, Tap } from "./harness/tap";

const [SET_CAMERA, PUBLISH, MEMBERS, STATUS, MEETING, ACT] = [2, 4, 9, 10, 14, 14];

const OTHERS = Array.from({ length: 599 }, (_, i) => ({
  id: (i + 1).toString(16).padStart(64, "0"),
  name: i === 500 ? "José <b>Núñez</b>" : `Person ${i}`,
  camera: i < 40,
  microphone: i < 3,
}));
const STANDINGS = OTHERS.map(({ id, name }, i) => ({ id, name, present: i < 590, vouched: i % 2 === 0 }));
const QUEUES = {
  hands: [300, 7, 450].map((i) => OTHERS[i]!.id),
  line: [90, 60].map((i) => OTHERS[i]!.id),
  waiting: [{ id: "f".repeat(64), name: "Stranger" }],
  places: 40,
};
const streamsAt = (tick: number) =>
  ["playing", "too_far", "shed"].map((state, i) => ({
    source: OTHERS[i]!.id,
    track: "video",
    state,
    delay_ms: state === "too_far" ? 212 : 64,
    frames_played: 997 * tick,
    frames_missed: 33 * tick,
  }));
const LINE = {
  line: { up_kbps: 9997, down_kbps: null, busy_up: true, busy_down: false },
  site: [OTHERS[8]!.id, OTHERS[7]!.id],
  siteGateway: OTHERS[8]!.id,
};

test("in a meeting of 600", async (t) => {
  const node = await startNode(t, scratchFolder(), "host", "--cap-kbps", "20000");
  const silence = "--use-file-for-fake-audio-capture=/dev/null";
  const page = await openTab(await launch(t, [silence, "--use-fake-ui-for-media-stream"]), [
    "camera",
    "microphone",
    "clipboard-read",
    "clipboard-write",
  ]);
  const tap = await Tap.on(page);
  let ticks = 0;
  tap.toPage = (message, notice) => {
    if (notice?.type === "members") return jsonMessage(MEMBERS, [...notice.members, ...OTHERS]);
    if (notice?.type === "status")
      return jsonMessage(STATUS, { ...notice.status, ...LINE, streams: streamsAt(++ticks) });
    if (notice?.type === "meeting")
      return jsonMessage(MEETING, {
        ...notice.state,
        ...QUEUES,
        people: [...notice.state.people, ...STANDINGS.filter(({ present }) => present)],
        relays: STANDINGS.filter(({ present }) => !present),
      });
    return message;
  };
  const watched = (): string[] => tap.watched.map(({ source }) => source);
  const inFull = (): string[] => tap.watched.filter(({ small }) => !small).map(({ source }) => source);
  const sent = (track: number) =>
    tap.requestsOfType(PUBLISH).filter((message) => message[1] === track).length;

  await t.test("devices are checked in the lobby, and are off on joining", async () => {
    await page.goto(node.page);
    await page.getByText("590 other people are here").waitFor();
    await button(page, "Check camera and microphone").click();
    await page.waitForFunction(() => document.querySelector<HTMLVideoElement>("#preview")!.videoWidth > 0);
    await page.getByLabel("Microphone", { exact: true }).selectOption({ index: 1 });
    await page.getByLabel("Speaker", { exact: true }).selectOption({ index: 1 });
    await button(page, "Play a sound").click();
    const chosen = await page.getByLabel("Speaker", { exact: true }).inputValue();
    await page.waitForFunction(
      (device) => window.ear && Reflect.get(window.ear.context, "sinkId") === device,
      chosen,
    );
    await assertAccessible(page);

    await page.getByLabel("Your name").fill(ADA.name);
    await page.keyboard.press("Enter");
    await page.getByText("591 people · 40 cameras").waitFor();
    assert.deepEqual([sent(0), sent(1), tap.requestsOfType(SET_CAMERA).length], [0, 0, 0]);
    await button(page, "Unmute").waitFor();
    await button(page, "Start camera").click();
  });

  await t.test("only the tiles that can be seen are watched", async () => {
    await eventually("all forty are watched", () => watched().length === 40);
    await eventually("Ada has a tile too", async () => (await page.locator(".tile").count()) === 41);
    await page.setViewportSize({ width: 390, height: 700 });
    await eventually("only the first are", () => watched().length < 16 && watched().includes(OTHERS[0]!.id));
    assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth));
    await button(page, "Previous page of cameras").click();
    await eventually(
      "only the last are",
      () => watched().includes(OTHERS[39]!.id) && !watched().includes(OTHERS[0]!.id),
    );
    await page.setViewportSize({ width: 1280, height: 720 });
    await eventually("all forty are again", () => watched().length === 40);
    assert.deepEqual(inFull(), []);
  });

  await t.test("a tile is reached and pinned by keyboard, and then comes first", async () => {
    await button(page, "Unmute").focus();
    for (const key of ["Shift+Tab", "End", "ArrowLeft", "Enter"]) await page.keyboard.press(key);
    await page.locator("#large").getByText("Person 38").waitFor();
    await eventually("the pinned camera comes first", () => watched()[0] === OTHERS[38]!.id);
    assert.deepEqual(inFull(), [OTHERS[38]!.id]);
    await page.keyboard.press("Enter");
    await page.locator("#grid").getByText("Person 38").waitFor();
  });

  await t.test("anybody can be found, and a name is only ever text", async () => {
    await page.keyboard.press("p");
    const seen = new Set<string>();
    for (let number = 1; number <= 12; number++) {
      await page.locator("#people").getByText(`Page ${number} of 12`).waitFor();
      for (const name of await page.locator("#people-list .name").allTextContents()) seen.add(name);
      await button(page, "Next page of people").click();
    }
    assert.equal(seen.size, 600);
    await page.getByLabel("Search by name").focus();
    await page.keyboard.type("jose");
    await page.getByText("1 of 600 found").waitFor();
    assert.equal(await page.locator("#people-list .name").textContent(), OTHERS[500]!.name);
    await page.keyboard.press("Escape");
  });

  await t.test("hands and the line for a camera are in order, and a chair needs no mouse", async () => {
    await page.keyboard.press("p");
    await page.getByLabel("Search by name").fill("");
    await page.getByText("Hands up · 3").waitFor();
    assert.deepEqual(await page.locator("#hands-list .name").allTextContents(), [
      "Person 300",
      "Person 7",
      "Person 450",
    ]);
    assert.deepEqual(await page.locator("#line-list .name").allTextContents(), ["Person 90", "Person 60"]);
    await page.keyboard.type("person 123");
    for (const key of ["Tab", "Enter", "Tab", "Enter"]) await page.keyboard.press(key);
    const order = JSON.stringify({ do: "mute", who: OTHERS[123]!.id });
    await eventually(
      "the order is given",
      () => tap.requestsOfType(ACT).at(-1)?.subarray(1).toString() === order,
    );
    await page.getByLabel("Search by name").fill("");
    await page.keyboard.press("Escape");
  });

  await t.test("an order that the node refuses is explained, and changes nothing", async () => {
    await page.keyboard.press("o");
    // The page itself would not send a name that is too long.
    tap.toNode = (message) =>
      message[0] === ACT ? jsonMessage(ACT, { do: "title", text: "é".repeat(60) }) : message;
    await page.getByLabel("The meeting's name").fill("Short");
    await page.keyboard.press("Enter");
    await page.getByText("Tidemesh refused").waitFor();
    tap.toNode = (message) => message;
    assert.equal(await page.title(), "Tidemesh");
    await page.keyboard.press("Escape");
  });

  await t.test("every panel passes the checks of accessibility, on a laptop and on a phone", async () => {
    for (const width of [360, 1280]) {
      await page.setViewportSize({ width, height: 720 });
      for (const panel of ["People", "Chat", "Chair", "Devices", "Health"]) {
        await press(page, panel);
        await assertAccessible(page);
      }
      await page.keyboard.press("Escape");
    }
    await assertAccessible(page);
  });

  await t.test("health says why a tile is off, and changes the cap", async () => {
    await tileOf(page, "Too far away for the deadline").getByText("Person 1").waitFor();
    await page.keyboard.press("h");
    await page.getByText("their video takes 212 ms and the deadline is 150 ms").waitFor();
    await page.getByText("3% of their video could not be played").first().waitFor();
    await page.getByText("of your 20 Mbit/s cap").waitFor();
    await page.getByLabel("Upload cap").fill("2.5");
    await page.keyboard.press("Enter");
    await page.getByText("of your 2.5 Mbit/s cap").waitFor();
    await page.keyboard.press("Escape");
  });

  await t.test("health says what the line carries, and who shares it", async () => {
    await page.keyboard.press("h");
    await page.getByText("Your line carries 10 Mbit/s upward. Another upload is filling it").waitFor();
    await page.getByText("You share a line with Person 7 and Person 8. Person 8’s computer brings").waitFor();
    await page.keyboard.press("Escape");
  });

  await t.test("the invitation is copied as the line to run", async () => {
    await page.keyboard.press("i");
    await page.getByText("Copied.").waitFor();
    assert.match(await page.evaluate(() => navigator.clipboard.readText()), /^tidemesh join \S{40,}$/);
    await page.keyboard.press("Enter");
  });

  await t.test("a silent microphone sends nothing", async () => {
    await button(page, "Unmute").click();
    await button(page, "Mute").waitFor();
    const thumbnails = sent(2);
    await eventually("time has passed", () => sent(2) > thumbnails + 40);
    assert.equal(sent(1), 0);
  });

  await t.test("the camera is turned off, and a screen is shared without it", async () => {
    const cameraOn = () => tap.requestsOfType(SET_CAMERA).at(-1)?.[1] === 1;
    await page.keyboard.press("v");
    await eventually("the camera is off", () => !cameraOn());
    const video = sent(0);
    await button(page, "Share screen").click();
    await eventually("the screen is sent", () => cameraOn() && sent(0) > video + 5);
    await button(page, "Stop sharing").click();
    await eventually("sharing has stopped", () => !cameraOn());
  });
});
