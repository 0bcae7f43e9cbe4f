// Somebody 230 ms from the meeting, with 2% loss each way. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { pathToFileURL } from "node:url";
import { ADA, BEN, button, joinAs, recordDevices, tileOf } from "./harness/browser";
import { open } from "./harness/chairing";
import { invitationOf } from "./harness/guests";
import { Home } from "./harness/homes";
import { scratchFolder, tidemesh } from "./harness/nodes";
import { hears, sees } from "./harness/senses";

await test("a far partner chooses more time, and a chair changes the deadline", async (t) => {
  const office = await Home.build(t, "forwarded", 1);
  const chair = await office.startMember(ADA.name, "host", "--cap-kbps", "50000");
  const home = await Home.build(t, "cone", 114);
  const [ada, ben] = await Promise.all([
    office.openBrowser("chromium", await recordDevices(ADA)),
    home.openBrowser("chromium", await recordDevices(BEN)),
  ]);
  const printed = await tidemesh(scratchFolder(), "join", "--far", await invitationOf(chair));
  const page = pathToFileURL(/\S+\.html/.exec(printed)![0]).href;
  await Promise.all([joinAs(ada, chair.page, ADA.name), joinAs(ben, page, BEN.name)]);
  const converse = () => Promise.all([hears(ben, ADA), sees(ben, ADA), hears(ada, BEN), sees(ada, BEN)]);
  const label = tileOf(ada, BEN.name).locator(".far");

  await t.test("it is offered, and is not taken unasked", async () => {
    await ben.getByText("up to 300 ms later than the others").first().waitFor();
    assert.doesNotMatch(await tidemesh(chair.state, "chair", "show", "--json"), /extension_ms/);
  });

  await t.test("both see and hear, and are told how late", async () => {
    await button(ben, "Be a far partner").click();
    await label.waitFor();
    assert.equal(await label.innerText(), "Far · 450 ms");
    await converse();
    await ben.locator("#summary").getByText("Far partner · 450 ms").waitFor();
    assert.match(await tidemesh(chair.state, "status"), /deadline 150 ms/);
  });

  await t.test("under a longer deadline for all, no extension is needed", async () => {
    await open(ada, "Chair");
    await ada.getByLabel("Deadline, ms").fill("900");
    await button(ada, "Set the deadline").click();
    await label.getByText("Far · 1200 ms").waitFor();
    await open(ben, "Devices");
    await ben.getByLabel("Far partner").selectOption("0");
    await label.waitFor({ state: "hidden" });
    await converse();
    await tidemesh(chair.state, "chair", "deadline", "150");
    await button(ben, "Be a far partner").waitFor();
  });
});
