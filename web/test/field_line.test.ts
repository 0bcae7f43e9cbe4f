// A guest on a field line. It judges no share and no time: bench/field_line.ts does. Run it with ./isolated.
// With SATELLITE=1 the line is also thin, and loses packets at random.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { assertAccessible } from "./harness/accessibility";
import { ADA, BEN, browserOf, button, enter, recordDevices, tileOf } from "./harness/browser";
import { open } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { launchSatellite } from "./harness/satellite";
import { hears, hearsNobody } from "./harness/senses";
import { installSlides, wrongPixels } from "./harness/slides";

await test("a field line", async (t) => {
  const chair = await startMember(t, ADA.name, "host", "--guests", "0", "--deadline-ms", "500");
  const invitation = await invitationOf(chair);
  const bridges = await Promise.all(
    ["North", "South"].map((name) => startMember(t, name, "join", invitation)),
  );
  const command = (...words: string[]): Promise<string> => tidemesh(chair.state, ...words);
  const ada = await browserOf(t, ADA);
  await ada.addInitScript(installSlides);
  await enter(ada, chair.page, ADA.name);
  await button(ada, "Unmute").click();
  await eventually("both bridges are in", async () =>
    /North[^]*South|South[^]*North/.test(await command("chair", "show", "--json")),
  );
  for (const { name } of bridges) await command("chair", "admit", name);
  await command("chair", "door", "waiting-room");
  const home = process.env.SATELLITE ? (await launchSatellite(t)).home : null;
  const ben = home ? await home.openBrowser("chromium", await recordDevices(BEN)) : await browserOf(t, BEN);
  await ben.addInitScript(installSlides);

  await t.test("is chosen, and its user waits at the door", async () => {
    await ben.goto(guestLink(await invitationOf(bridges[0]!)));
    await (home ? button(ben, "Use a field line") : ben.locator("#field-line")).click();
    await ben.getByLabel("Your name").fill(BEN.name);
    await button(ben, "Join meeting").click();
    await ada.getByText("1 person is waiting to be let in.").waitFor();
    await ben.locator("#outside").waitFor();
    await hearsNobody(ben);
    await command("chair", "admit", BEN.name);
  });

  await t.test("brings the meeting's speech, and says whose it is and how far behind", async () => {
    await hears(ben, ADA);
    await tileOf(ben, ADA.name).and(ben.locator(".speaking")).waitFor();
    await open(ben, "Health");
    await ben
      .locator("#health")
      .getByText(/Field line · [\d.]+ s behind/)
      .waitFor();
    await ben.getByText("The meeting, bridged").waitFor();
    assert.equal(await button(ben, "Leave the field line").isVisible(), !home);
    assert(await button(ben, "Start camera").isDisabled());
    await assertAccessible(ben);
  });

  await t.test("carries answers, which do not come back", async () => {
    await button(ada, "Mute").click();
    await button(ben, "Unmute").click();
    await hears(ada, BEN);
    await hearsNobody(ben);
  });

  await t.test("shows in People and in the attendance", async () => {
    await open(ada, "People");
    await ada.locator("#people li", { hasText: BEN.name }).getByText("Field line").waitFor();
    await eventually("he is on record", async () =>
      (await command("attendance").catch(() => "")).includes(BEN.name),
    );
  });

  await t.test("carries chat, a hand and a shared screen", async () => {
    await Promise.all([open(ada, "Chat"), open(ben, "Chat")]);
    for (const [from, to, text] of [
      [ada, ben, "Is the road open?"],
      [ben, ada, "As far as the ford."],
    ] as const) {
      await from.locator("#chat textarea").fill(text);
      await from.keyboard.press("Enter");
      await to.locator("#chat").getByText(text).waitFor();
    }
    await button(ben, "Raise hand").click();
    await tileOf(ada, BEN.name).locator(".hand").waitFor();
    await button(ada, "Share screen").click();
    await eventually(
      "nine tenths of the slide are right",
      async () => (await wrongPixels(ben, 1)) < (1920 * 1080) / 10,
    );
    const held = ben.getByText("Picture held: nothing is arriving");
    chair.child.kill("SIGSTOP");
    await held.waitFor().finally(() => chair.child.kill("SIGCONT"));
    await ben.locator('#large .tile:is([data-picture="sharp"], [data-picture="blurred"])').waitFor();
    await button(ada, "Stop sharing").click();
  });

  await t.test("carries a file each way, and chat goes before it", async () => {
    const buffer = randomBytes(15_000);
    for (const [from, to, name] of [
      [ada, ben, "map.pdf"],
      [ben, ada, "report.pdf"],
    ] as const) {
      if (from === ben) await button(ben, "Mute").click();
      const chooser = from.waitForEvent("filechooser");
      await button(from, "Attach a file").click();
      await (await chooser).setFiles({ name, mimeType: "application/pdf", buffer: buffer.reverse() });
      let isSaved = false;
      const saving = to.waitForEvent("download").finally(() => (isSaved = true));
      await to.locator("#chat .file", { hasText: name }).getByRole("button", { name: "Download" }).click();
      if (to === ben) {
        await command("chat", "Read the map first");
        await ben.locator("#chat").getByText("Read the map first").waitFor();
        assert(!isSaved);
      }
      assert.deepEqual(readFileSync(await (await saving).path()), buffer);
    }
    await button(ben, "Unmute").click();
  });

  await t.test("says what it has no room for", async () => {
    await ben.keyboard.press("v");
    await ben.getByText("A field line has no room for your camera or screen.").waitFor();
    const file = { name: "photo.jpg", mimeType: "image/jpeg", buffer: Buffer.alloc(3 << 20) };
    await ben.locator("#chat-picker").setInputFiles(file);
    await ben.getByText("3 MB: 17 minutes or more on a field line").waitFor();
    await button(ben, "Send: photo.jpg").waitFor();
    await button(ben, "Cancel: photo.jpg").click();
    await ben.locator("#chat-picker").setInputFiles({ ...file, buffer: Buffer.alloc(0) });
    await ben.getByText("Not sent: the file is empty.").waitFor();
  });

  await t.test("goes on by another bridge when its own dies", async () => {
    await open(ben, "Health");
    const said = ben.locator("#health-connection");
    const first = await eventually("it names one", () =>
      said.innerText().then((text) => bridges.find(({ name }) => text.includes(name))),
    );
    await stop(first.child, "SIGKILL");
    await said.getByText(bridges.find((each) => each !== first)!.name).waitFor();
    await button(ada, "Unmute").click();
    await hears(ben, ADA);
    await hears(ada, BEN);
  });

  await t.test("is muted and removed like anyone", async () => {
    await command("chair", "mute", BEN.name);
    await ben.getByText("A chair has muted you.").waitFor();
    await hearsNobody(ada);
    await command("chair", "remove", BEN.name);
    await ben.locator("#outside").waitFor();
    await hearsNobody(ben);
  });
});
