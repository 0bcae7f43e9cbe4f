// Every part of the pages, in Spanish, at a phone's width.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { spanish } from "../src/words/es";
import { assertAccessible } from "./harness/accessibility";
import { BEN, button, launch, recordDevices } from "./harness/browser";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { scratchFolder, startNode, stop, tidemesh } from "./harness/nodes";
import { hears, sees } from "./harness/senses";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";

const WRITTEN = "Ada Ben Send";

async function shows(page: Page, text: string): Promise<void> {
  await page.getByText(text).filter({ visible: true }).first().waitFor();
  await assertSpanishAndWhole(page, WRITTEN);
}

async function press(page: Page, action: string): Promise<void> {
  const control = page.locator(`[data-action="${action}"]:visible`);
  if ((await control.count()) === 0) await page.locator('[data-action="more"]').click();
  await control.click();
}

async function enter(page: Page, name: string): Promise<void> {
  await page.getByLabel("Su nombre").fill(name);
  await button(page, "Unirse a la reunión").click();
}

test("a browser that is set to Spanish", async (t) => {
  const browser = await launch(t, await recordDevices(BEN));
  const [ada, ben] = [await spanishPhone(browser), await spanishPhone(browser)];
  const host = await startMember(t, "Ada", "host", "--deadline-ms", "2000");

  await t.test("gets the start page in it, with the program's refusal", async (t) => {
    await ada.goto((await startNode(t, scratchFolder(), "start")).page);
    await ada.getByLabel("Pegue el enlace").fill("hola");
    await button(ada, "Continuar").click();
    await shows(ada, "Eso no es una invitación");
  });

  await t.test("is told in the lobby that a model made the translation", async () => {
    await ada.goto(host.page);
    await ada.getByLabel("Su nombre").fill("\u200b \u200e");
    assert.equal(await ada.locator("#name:invalid").count(), 1);
    await ada.getByLabel("Su nombre").fill("a".repeat(66));
    await shows(ada, "Sobran 2 letras.");
    await shows(ada, "la hizo un modelo de IA");
    await assertAccessible(ada);
    await enter(ada, "Ada");
    await shows(ada, "1 persona · 0 cámaras");
  });

  await t.test("comes in as a guest, through the waiting room", async () => {
    await press(ada, "chair");
    await ada.getByRole("radio", { name: "Sala de espera" }).check();
    await tidemesh(host.state, "chair", "door", "waiting-room");
    await ben.goto(guestLink("x"));
    await shows(ben, "Esa invitación está incompleta");
    await ben.getByLabel("Pegue la invitación").fill(await invitationOf(host));
    await button(ben, "Continuar").click();
    await shows(ben, "¿Todo listo para entrar?");
    await enter(ben, "Ben");
    await shows(ben, "Esperando a que un moderador");
    await shows(ada, "1 persona espera para entrar.");
    const words = await ada.locator(".notice p", { hasText: "espera para entrar" }).boundingBox();
    assert.ok(words!.width > 270, "a notice's button leaves its words room");
    await press(ada, "people");
    await shows(ada, "Sala de espera · 1");
    await button(ada, "Admitir: Ben").click();
    await shows(ben, "2 personas");
  });

  await t.test("has every panel and dialog in it, and what people write as they wrote it", async () => {
    for (const action of ["camera", "microphone", "hand", "chat"]) await press(ben, action);
    await ada.keyboard.press("Escape"); // nothing is fetched behind a panel
    await Promise.all([sees(ada, BEN), hears(ada, BEN)]);
    await ben.getByLabel("Escriba a todos").fill("Send");
    await button(ben, "Enviar").click();
    await press(ada, "chat");
    for (const page of [ada, ben]) {
      await page.locator("#chat-list").getByText("Send", { exact: true }).waitFor();
      await shows(page, "Send");
      for (const [action, text] of Object.entries({
        people: "Manos alzadas · 1",
        more: "Invitar",
        health: "Lo que usted envía",
        devices: "Idioma",
        invite: "Invitar a alguien",
      })) {
        await press(page, action);
        await shows(page, text);
      }
      await button(page, "Listo").click();
    }
  });

  await t.test("has the chair's tools in it", async () => {
    await press(ada, "people");
    await ada.locator("#people-list").getByLabel("Opciones para Ben").click();
    await shows(ada, "Nombrar moderador");
    await button(ada, "Expulsar de la reunión").click();
    await shows(ada, "¿Expulsar a Ben?");
    await button(ada, "Cancelar").click();
    await press(ada, "chair");
    await shows(ada, "Hay 1 cámara activada.");
    await ada.getByRole("tab", { name: "Recepción" }).click();
    await shows(ada, "Oyen bien");
    for (const verdict of [
      "Cut off from part of the meeting",
      "This device is too busy",
      "Sound is breaking up",
    ] as const)
      await assertSpanishAndWhole(ada, WRITTEN, { "#summary": spanish[verdict], ".tabs .count": "12" });
    await ada.getByRole("tab", { name: "¿Funcionará?" }).click();
    await ada.getByLabel("En total").fill("15000");
    await shows(ada, "Un repetidor es");
    await press(ada, "chair");
  });

  await t.test("has room for a chair's controls on a laptop too", async () => {
    await tidemesh(host.state, "chair", "captioner", "Ben");
    for (const width of [1280, 1190, 970]) {
      await ada.setViewportSize({ width, height: 720 });
      await shows(ada, "Ben escribe subtítulos");
    }
    await ada.setViewportSize(ben.viewportSize()!);
  });

  await t.test("switches language in the call, which goes on, and remembers the choice", async () => {
    const camera = await ben.evaluateHandle(
      () =>
        (
          document.querySelector<HTMLVideoElement>(".tile .mirrored")!.srcObject as MediaStream
        ).getTracks()[0]!,
    );
    await ben.locator("#language").selectOption("English");
    for (const name of ["Stop camera", "Play a sound"]) await button(ben, name).waitFor();
    assert.doesNotMatch(await ben.locator("#meeting").innerText(), /[áéíóú]|AI model/);
    await ben.locator("#language").selectOption("Español");
    await shows(ben, "Probar sonido");
    await ada.keyboard.press("Escape");
    await Promise.all([sees(ada, BEN), hears(ada, BEN)]);
    assert.equal(await camera.evaluate(({ readyState }) => readyState), "live");
    await ben.locator("#language").selectOption("English");
    await ben.reload();
    await button(ben, "Leave").or(button(ben, "Join meeting")).waitFor();
  });

  await t.test("says in it that the node has gone", async () => {
    await stop(host.child);
    await shows(ada, "Tidemesh no está en marcha");
  });
});
