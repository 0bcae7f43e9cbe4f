// Nothing is admitted or claimed that is not so, and whatever happens to the user is said.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ADA, BEN, browserOf, button, enter, launch, openTab, tileOf } from "./harness/browser";
import { open, order } from "./harness/chairing";
import { scratchFolder, startNode, startPair, stop, tidemesh, wholeMeetingAt } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { sees } from "./harness/senses";
import { jsonMessage, Tap } from "./harness/tap";

test("a chair's clicks, and what others are told of them", async (t) => {
  const { host, guest, hostState } = await startPair(t);
  const browser = await launch(t);
  const [ada, ben, stranger] = [await openTab(browser), await openTab(browser), await openTab(browser)];
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, guest.page, BEN.name)]);
  await tileOf(ada, BEN.name).waitFor();
  const shown = async () => JSON.parse(await tidemesh(hostState, "chair", "show", "--json"));
  const notices = ben.locator("#notices");

  await t.test("Let speak tells somebody who was not muted", async () => {
    await button(ben, "Raise hand").click();
    await button(ben, "Lower hand").waitFor();
    await open(ada, "People");
    await button(ada, "Let speak: Ben").click();
    await notices.getByText("A chair says that you may speak").waitFor();
  });

  await t.test("a double click on Mute leaves the microphone off", async () => {
    await button(ben, "Unmute").click();
    await button(ben, "Mute").dblclick({ delay: 90 });
    await button(ben, "Raise hand").click();
    await button(ben, "Lower hand").click();
    assert.equal(await button(ben, "Unmute").count(), 1);
  });

  await t.test("a deputy is told of being made and dismissed, and is not offered for removal", async () => {
    await order(ada, BEN, "Make a chair");
    await notices.getByText("You are now a chair").waitFor();
    await ada.locator("#people-list li", { hasText: "Ben" }).getByText("Chair").waitFor();
    await ada.locator("#people-list").getByLabel("Options for Ben").click();
    assert.equal(await button(ada, "Remove from the meeting").count(), 0);
    await button(ada, "Dismiss as chair").click();
    await notices.getByText("You are no longer a chair").waitFor();
  });

  await t.test("a link that leads nowhere is given with a warning", async () => {
    await button(ada, "Invite").click();
    await ada.getByText("Nobody can reach you with this link").waitFor();
    await button(ada, "Done").click();
  });

  await t.test("the guests' link is one that they can use, and can be copied", async () => {
    await ada.context().grantPermissions(["clipboard-read", "clipboard-write"]);
    await button(ada, "Invite").click();
    const address = ada.getByLabel("Where the guests’ page is");
    await address.fill("http://relief.example/call");
    await ada.getByText("must begin with https://").waitFor();
    assert.ok(await ada.getByLabel("The link for guests").isHidden());
    await address.fill("relief.example/call");
    await button(ada, "Copy the guests’ link").click();
    await button(ada, "Copied").waitFor();
    const copied = await ada.evaluate(() => navigator.clipboard.readText());
    assert.match(copied, /^https:\/\/relief.example\/call#tidemesh1_\S+$/);
    await button(ada, "Done").click();
  });

  await tidemesh(hostState, "chair", "door", "waiting-room");
  const link = (await tidemesh(hostState, "invite")).trim();
  const names = ["One", "Two", "Three", "Four Okonkwo-Featherstonehaugh (logistics)"];
  const waiters = await Promise.all(
    names.map((name) => startNode(t, scratchFolder(), "join", link, "--name", name)),
  );
  await ada.getByText("Waiting room · 4").waitFor();
  await ada.mouse.move(0, 0);
  const rows = ada.locator("#waiting-list li");
  await rows.nth(3).waitFor();

  await t.test("all of a name can be read before it is admitted, and so vouched for", async () => {
    const name = rows.locator(".name", { hasText: "Four" });
    assert.ok(await name.evaluate((name) => name.scrollWidth <= name.clientWidth));
  });

  await t.test("two clicks on Admit let in one, however far apart they are", async () => {
    const first = await rows.first().locator(".name").textContent();
    const { x, y } = (await rows.first().getByText("Admit").boundingBox())!;
    await ada.mouse.click(x + 9, y + 9);
    // The pointer trembles, as it does under a hand.
    await eventually("one is in", async () => {
      await ada.mouse.move(x + 9 + Math.random(), y + 9);
      return ada.getByText("Waiting room · 3").isVisible();
    });
    assert.equal(await rows.first().locator(".name").textContent(), first);
    await ada.mouse.click(x + 9, y + 9);
    // Once the list has closed up, the second half of a double click would still be meant for the first.
    await ada.mouse.move(0, 0);
    await rows.nth(3).waitFor({ state: "detached" });
    await ada.mouse.move(x + 9, y + 9);
    await ada.mouse.down({ clickCount: 2 });
    await ada.mouse.up({ clickCount: 2 });
    await button(ada, "Raise hand").click();
    await button(ada, "Lower hand").click();
    assert.equal((await shown()).waiting.length, 3);
  });

  await t.test("the row under the pointer stays there when one above it goes", async () => {
    await button(ada, "Raise hand").waitFor();
    const last = rows.last().getByText("Refuse");
    await last.hover();
    const before = await last.boundingBox();
    await tidemesh(hostState, "chair", "admit", (await rows.first().locator(".name").textContent())!);
    await ada.getByText("Waiting room · 2").waitFor();
    assert.deepEqual(await last.boundingBox(), before);
  });

  await t.test("somebody who is refused at the door is not told that they were removed", async () => {
    const name = (await rows.last().locator(".name").textContent())!;
    await enter(stranger, waiters[names.indexOf(name)]!.page, name);
    await stranger.getByText("Waiting for a chair to let you in").waitFor();
    assert.doesNotMatch((await stranger.locator("#announcements").textContent())!, /Press M to speak/);
    await button(ada, `Refuse: ${name}`).click();
    await stranger.getByRole("heading", { name: "A chair did not let you in" }).waitFor();
  });
});

test("the header and Health", async (t) => {
  const { host, guest, guestState } = await startPair(t);
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  const [tap, address] = await Tap.before(t, guest.page);
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, address, BEN.name)]);
  await button(ada, "Unmute").click();
  await button(ben, "Start camera").click();
  await open(ben, "Health");
  const [summary, health] = [ben.locator("#summary"), ben.locator("#health")];
  await health.getByText("Your video goes out at").waitFor();

  await t.test(
    "say when every frame is missed, whatever was played before, and when that is over",
    async () => {
      let missed = 0;
      tap.toPage = (message, notice) => {
        if (notice?.type !== "status") return notice?.type === "frame" ? null : message;
        const figures = { state: "connecting", framesPlayed: 1_000_000, framesMissed: (missed += 25) };
        const streams = notice.status.streams.map((stream) => ({ ...stream, ...figures }));
        return jsonMessage(message[0]!, { ...notice.status, streams });
      };
      await summary.and(ben.locator('[data-tone="bad"]')).getByText("Cannot hear Ada").waitFor();
      await health.getByText("All of their speech could not be played").waitFor();
      tap.toPage = (message) => message;
      await health.locator(".reception", { hasText: "Their voice takes" }).waitFor();
      await summary.getByText("Cannot hear").waitFor({ state: "detached" });
    },
  );

  await t.test("do not call a picture clear that one lost frame is holding", async () => {
    await button(ada, "Start camera").click();
    await sees(ben, ADA);
    tap.toPage = (message, notice) => {
      const frame = notice?.type === "frame" && notice.frame.track !== "speech" ? notice.frame : null;
      return frame && (frame.key || frame.number % 50 < 4) ? null : message;
    };
    await health.getByText(/of their video could not be played/).waitFor();
    await health
      .locator(".reception")
      .getByText(/Breaking up|Not coming through/)
      .waitFor();
  });

  await t.test("are not green when nothing comes at all, so that not even a miss is counted", async () => {
    tap.toPage = (message, notice) => {
      if (notice?.type !== "status") return notice?.type === "frame" ? null : message;
      const figures = { state: "connecting", framesPlayed: 0, framesMissed: 0 };
      const streams = notice.status.streams.map((stream) => ({ ...stream, ...figures }));
      return jsonMessage(message[0]!, { ...notice.status, streams });
    };
    await summary.getByText("1 camera not coming through").waitFor();
    await button(ada, "Stop camera").click();
    await summary.and(ben.locator('[data-tone="plain"]')).getByText("no sound").waitFor();
  });

  await t.test("a tile says that there is no room only once that has lasted", async () => {
    const [TARGET, note] = [6, tileOf(ben, "Ben (you)").locator(".tile-note")];
    const target = (kbps: number) => Buffer.of(TARGET, kbps, 0, 0, 0);
    tap.toPage = (message, notice) => (notice?.type === "target" ? null : message);
    // As a guest's new host says at first. The page notes how long it kept that to itself.
    const shownAfterMs = note.evaluate((note) => {
      const since = performance.now();
      const isShown = () => note.textContent.includes("no room");
      return new Promise<number>((shown) =>
        setInterval(() => isShown() && shown(performance.now() - since), 50),
      );
    });
    await note.evaluate(() => {});
    tap.tell(target(0));
    assert.ok((await shownAfterMs) > 2000);
    tap.tell(target(250));
    await note.waitFor({ state: "hidden" });
  });

  await t.test("a node of another version is told of", async () => {
    tap.toPage = (message, notice) =>
      notice?.type === "status"
        ? jsonMessage(message[0]!, { ...notice.status, counters: { older_version_greetings: 1 } })
        : message;
    await ben.getByText("Somebody with an older version of Tidemesh was refused").waitFor();
    tap.toPage = (message) => message;
  });

  const claimsNothing = async () => {
    await summary.getByText("Not connected").waitFor();
    await tileOf(ben, "Ben (you)").getByText("Not sent: not connected").waitFor();
    assert.doesNotMatch(await health.innerText(), /Linked|goes out|Clear|takes/);
  };

  await t.test("claim nothing while the node is frozen", async () => {
    guest.child.kill("SIGSTOP");
    await claimsNothing().finally(() => guest.child.kill("SIGCONT"));
    await health.getByText("Linked to").waitFor();
    // Until it has caught up, a node that wakes refuses a hand, and says so.
    await eventually("it has caught up", async () => {
      return JSON.parse(await wholeMeetingAt(guestState)).standing === "admitted";
    });
  });

  await t.test("or stopped; a press is then answered, and hand and draft are kept", async () => {
    // The tap's port would not pass the node's proof.
    await enter(ben, guest.page, BEN.name);
    await button(ben, "Start camera").click();
    await button(ben, "Raise hand").click();
    await button(ben, "Lower hand").waitFor();
    await open(ben, "Health");
    await stop(guest.child, "SIGINT");
    await claimsNothing();
    await button(ben, "Lower hand").click();
    await ben.getByText("Your hand was not lowered: this page is not connected").waitFor();
    await open(ben, "Chat");
    await ben.getByLabel("Write to everybody").fill("Still here");
    await button(ben, "Send").click();
    await ben.getByText("Your message was not sent").waitFor();
    await open(ada, "People");
    await ada.locator("#hands").waitFor({ state: "hidden" });

    await startNode(t, guestState, "join");
    await ada.locator("#hands-list").getByText("Ben").waitFor();
    await ben.reload();
    await open(ben, "Chat");
    assert.equal(await ben.getByLabel("Write to everybody").inputValue(), "Still here");
  });
});
