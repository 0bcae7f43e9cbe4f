// Takes the pictures in docs/images from a meeting of real nodes: web/run bench/screenshots.ts [FOLDER]
// A folder that is named also gets the other views, at a laptop's width and a phone's.

import { join } from "node:path";
import { button, enter, launch, openTab } from "../test/harness/browser";
import { open } from "../test/harness/chairing";
import { execute, program, scratchFolder, start, startDemo, stop } from "../test/harness/nodes";
import { installSlides, reads } from "../test/harness/slides";
import { owning } from "./script";

const EVERYTHING = process.argv[2];
const [LAPTOP, PHONE, SIDEWAYS] = [
  { width: 1280, height: 720 },
  { width: 390, height: 780 },
  { width: 780, height: 350 },
];
const NAMES = ["Grace Mwangi", "Tomás Herrera", "Yara Haddad", "Ian Brooks"] as const;

await owning(async (owner) => {
  const demo = await startDemo(owner, "--speakers 11 --guests 4");
  const on = (guest: number, ...command: string[]) =>
    execute(program("tidemesh"), [...command, "--socket", demo.guests[guest]!.socket]);
  const browser = await launch(owner, ["--use-file-for-fake-audio-capture=/dev/null"]);
  const [chair, sharer, ...others] = await Promise.all(NAMES.map(() => openTab(browser)));
  const shoot = async (name: string, forDocs = false, page = chair!) => {
    await page.mouse.move(0, 0);
    await page.waitForTimeout(2000);
    if (forDocs || EVERYTHING)
      await page.screenshot({ path: join(EVERYTHING ?? "../docs/images", `${name}.png`) });
  };
  for (const page of [chair!, sharer!]) await page.addInitScript(installSlides);
  for (const page of [sharer!, ...others]) await page.addInitScript("localStorage.audioOnly = true");

  await chair!.goto(demo.pages[0]);
  await chair!.waitForTimeout(3000);
  await on(0, "chair", "title", "Flood response: daily call");
  await button(chair!, "Check camera and microphone").click();
  await shoot("lobby");
  await chair!.setViewportSize(PHONE);
  await shoot("lobby-phone");
  await chair!.setViewportSize(SIDEWAYS);
  await shoot("lobby-sideways");
  await chair!.setViewportSize(LAPTOP);
  for (const [i, page] of [chair!, sharer!, ...others].entries())
    await enter(page, demo.pages[i]!, NAMES[i]!);
  await chair!.waitForTimeout(2000);
  for (const name of [NAMES[0], NAMES[1], "Amara Okafor", "Mateo Reyes", "Mei Chen"])
    await on(0, "chair", "admit", name);
  await on(0, "chair", "places", "10");
  for (const page of others) await button(page, "Raise hand").click();
  await on(2, "chat", "The bridge on Mill Lane is closed again. Detour: https://maps.example.org/mill-lane");
  await on(1, "chat", "I will show this morning's figures.");
  await on(0, "chat", "Thanks. Questions after Tomás, please: raise a hand.");

  await button(chair!, "People").click();
  await shoot("chair-people", true);
  await chair!.getByLabel("Options for Yara Haddad").first().click();
  await shoot("person");
  await button(chair!, "Close").last().click();
  for (const panel of ["Devices", "Health"]) {
    await button(chair!, panel).click();
    await shoot(panel.toLowerCase());
  }

  const file = join(EVERYTHING ?? scratchFolder(), `recording-${Date.now()}.mp4`);
  const recorder = await start(
    owner,
    "tidemesh",
    ["record", file, "--socket", demo.guests[0]!.socket],
    /^Recording/,
  );
  await button(chair!, "Chair").click();
  await shoot("grid");
  await on(0, "chair", "spotlight", "Amara Okafor");
  await shoot("chair-orders", true);
  await button(sharer!, "Share screen").click();
  await reads(chair!, 1);
  await button(chair!, "Chat").click();
  await shoot("screen", true);
  await shoot("sharer", false, sharer);
  await chair!.setViewportSize(PHONE);
  await shoot("chat-phone");
  await button(chair!, "People").click();
  await shoot("people-phone");
  await button(chair!, "People").click();
  await shoot("screen-phone", true);
  await button(chair!, "More").click();
  await shoot("more-phone");
  await open(chair!, "Health");
  await shoot("health-phone");
  await chair!.setViewportSize(SIDEWAYS);
  await open(chair!, "Chat");
  await shoot("chat-sideways");
  await button(chair!, "Chat").click();
  await shoot("screen-sideways", true);
  await button(sharer!, "Stop sharing").click();
  await button(chair!, "More").click();
  await shoot("more-sideways");
  await stop(recorder.child);
});
