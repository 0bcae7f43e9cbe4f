// A guest types captions, and then a member's machine writes them with pocketsphinx.

import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import { assertAccessible } from "./harness/accessibility";
import { button, enter, launch, openTab } from "./harness/browser";
import { open, order } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { execute, program, scratchFolder, start, stop, tidemesh, withinReach } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";

const ENGINE = "pocketsphinx_continuous -infile /dev/stdin -logfn /dev/null";
// The browser's microphone repeats it, so the engine has as many tries as a busy machine needs.
const SPOKEN = "we need clean water for the children";
const HEARD = /Ben: .*(water|children)/;
const TYPED = "El puente <b>está</b> cerrado.";

async function speakingMicrophone(): Promise<string> {
  const [voice, padded] = [join(scratchFolder(), "voice.wav"), join(scratchFolder(), "padded.wav")];
  await execute("flite", ["-voice", "rms", "-t", SPOKEN, "-o", voice]);
  await execute("ffmpeg", ["-v", "error", "-i", voice, "-af", "apad=pad_dur=1", "-ar", "48000", padded]);
  return `--use-file-for-fake-audio-capture=${padded}`;
}

const finished = (page: Page, hasText: string | RegExp): Locator =>
  page.locator('[role="log"] .caption[aria-hidden="false"]', { hasText }).first();

async function downloaded(page: Page): Promise<string> {
  const [file] = await Promise.all([page.waitForEvent("download"), page.locator("#caption-save").click()]);
  return readFileSync(await file.path(), "utf8");
}

void test("captions", async (t) => {
  const host = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
  const invitation = await invitationOf(host);
  const machine = await startMember(t, "Engine", "join", invitation);
  const browser = await launch(t, [await speakingMicrophone()]);
  const [ada, ben, cy] = [await openTab(browser), await openTab(browser), await spanishPhone(browser)];
  await enter(ada, host.page, "Ada");
  await enter(ben, guestLink(invitation), "Ben");
  await cy.goto(guestLink(invitation));
  await cy.getByLabel("Su nombre").fill("Cy");
  await button(cy, "Unirse a la reunión").click();
  const movie = join(scratchFolder(), "call.mp4");
  const recorder = await start(
    t,
    "tidemesh",
    ["record", movie, "--height", "360", "--state", host.state],
    /^Recording/,
  );
  const pipe = (text: string): Promise<unknown> => {
    const running = execute(program("tidemesh"), ["caption", "--state", machine.state]);
    running.child.stdin!.end(text);
    return running;
  };

  await t.test(
    "are refused, with the reason, to anybody who is not named, and to an engine that fails",
    async () => {
      assert.ok(await button(ben, "Show captions").isHidden());
      await assert.rejects(pipe("Go home\n"), /only the captioner can write captions/);
      await assert.rejects(
        tidemesh(machine.state, "caption", "--engine", "exit 3"),
        /engine fails.*status 3/,
      );
      await assert.rejects(tidemesh(host.state, "transcript"), /has seen no captions/);
    },
  );

  await t.test(
    "show as a guest types them, under the speaker's name, to those who turn them on",
    async () => {
      await order(ada, { name: "Cy" }, "Make the captioner");
      await ada.locator("#notices").getByRole("button", { name: "Show captions" }).click();
      await button(ben, "Unmute").click();
      await cy.locator("option", { hasText: "Ben (última voz)" }).waitFor({ state: "attached" });
      const box = cy.getByLabel("Escriba lo que oye");
      await box.fill("El puente");
      await ada.locator(".caption", { hasText: "Ben: El puente" }).waitFor();
      await box.fill(TYPED);
      await box.press("Enter");
      await finished(ada, `Ben: ${TYPED}`).waitFor();
      assert.equal(await ben.locator(".caption").count(), 0);
      await ben.getByText("Cy is writing captions, which are saved.").filter({ visible: true }).waitFor();
      await ben.keyboard.press("t");
      await finished(ben, `Ben: ${TYPED}`).waitFor();
      for (const page of [ada, cy]) await assertAccessible(page);
      await assertSpanishAndWhole(cy, `Ada Ben Cy Engine ${TYPED}`);
    },
  );

  await t.test("lose no word when their typist reloads the page", async () => {
    await cy.getByLabel("Escriba lo que oye").fill("Antes de recargar");
    await cy.reload();
    await finished(ada, "Antes de recargar").waitFor();
    await cy.getByLabel("Escriba lo que oye").focus();
  });

  await t.test("lose no word when their typist leaves", async () => {
    for (const [name, page] of Object.entries({ Ada: ada, Cy: cy })) {
      await tidemesh(host.state, "chair", "captioner", name);
      await (page === ada ? cy : ada).locator("#caption-text").waitFor({ state: "hidden" });
      await page.locator("#caption-text").fill(`Hasta mañana, dice ${name}`);
      await page.locator('[data-action="leave"]').click();
      await finished(ben, `Hasta mañana, dice ${name}`).waitFor();
      await page.locator("#lobby-captions").waitFor();
      await page.locator("#name").press("Enter");
      await page.locator("#caption-text").waitFor();
    }
    await cy.getByLabel("Escriba lo que oye").focus();
  });

  await t.test("come from a speech engine, which a guest who chairs has named", async () => {
    await start(t, "tidemesh", ["caption", "--engine", ENGINE, "--state", machine.state], /^Waiting/);
    await order(ada, { name: "Ben" }, "Make a chair");
    await button(ben, "Chair").waitFor();
    await order(ben, { name: "Engine" }, "Make the captioner");
    await cy.getByLabel("Escriba lo que oye").waitFor({ state: "hidden" });
    // Cy types on, and none of that is taken for the meeting's keys.
    await cy.waitForFunction(() => document.activeElement === document.body);
    await cy.keyboard.type("c");
    assert.ok(await cy.locator("#chat").isHidden());
    for (const key of ["Escape", "c"]) await cy.keyboard.press(key);
    await cy.locator("#chat").waitFor();
    for (const page of [ada, ben]) await finished(page, HEARD).waitFor();
    await button(ben, "Mute").click();
  });

  await t.test("come from any program, through a pipe", async () => {
    await pipe("Dee\tGo by boat.\n");
    await finished(ben, "Dee: Go by boat.").waitFor();
  });

  await t.test("are saved as a transcript, and as the recording's subtitles", async () => {
    await ada.reload();
    await finished(ada, "Dee: Go by boat.").waitFor();
    const late = await openTab(browser);
    await enter(late, guestLink(invitation), "Eve");
    await late.locator("#notices").getByRole("button", { name: "Show captions" }).click();
    await finished(late, `Ben: ${TYPED}`).waitFor();
    const subtitles = movie.replace(/mp4$/, "vtt");
    await open(ben, "Chair");
    await button(ben, "End the captions").click();
    await ada.locator("#captions").getByText("Nobody is writing captions.").waitFor();
    await eventually(
      "the recorder has them",
      () => existsSync(subtitles) && HEARD.test(readFileSync(subtitles, "utf8")),
    );
    await stop(recorder.child);
    const printed = await eventually("the transcript is on the disk", async () => {
      const text = await tidemesh(host.state, "transcript").catch(() => "");
      return text.includes("boat") ? text : "";
    });
    await tidemesh(machine.state, "leave");
    const saved = await withinReach(/others stayed after it$/, machine.state, "transcript");
    for (const text of [
      printed,
      saved,
      await downloaded(ada),
      await downloaded(ben),
      await downloaded(late),
    ]) {
      assert.ok(text.includes(`Ben: ${TYPED}\n`) && text.includes("Dee: Go by boat.\n"), text);
      assert.match(text, HEARD);
      assert.doesNotMatch(text, /Go home|missing|incomplete/);
    }
    const { stdout } = await execute("ffmpeg", ["-v", "error", "-i", subtitles, "-f", "srt", "-"]);
    assert.match(stdout, /Ben: El puente .*cerrado\./);
    assert.match(stdout, HEARD);
  });
});
