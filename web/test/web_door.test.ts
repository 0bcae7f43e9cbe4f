// One link, from behind a firewall that passes nothing but TLS through a proxy. Run it with ./isolated.

import assert from "node:assert/strict";
import { createSocket } from "node:dgram";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { assertAccessible } from "./harness/accessibility";
import {
  ADA,
  BEN,
  browserOf,
  button,
  CY,
  joinAs,
  launch,
  onPath,
  openTab,
  type Person,
  recordDevices,
  tileOf,
} from "./harness/browser";
import { openFirefox } from "./harness/firefox";
import { invitationOf, spoilNetwork, startMember } from "./harness/guests";
import { inside, sharePort } from "./harness/namespaces";
import { execute, program, scratchFolder, start, stop, tidemesh } from "./harness/nodes";
import { eventually, type Owner } from "./harness/patience";
import { hears, sees } from "./harness/senses";
import { Authority, buildOffice, OFFICE, PROXY, startWebDoor } from "./harness/web_doors";

async function chromiumInOffice(owner: Owner, person: Person): Promise<Page> {
  const flags = [
    `--proxy-server=${PROXY}`,
    "--proxy-bypass-list=127.0.0.1",
    "--ignore-certificate-errors",
    ...(await recordDevices(person)),
  ];
  return openTab(await launch(owner, flags, inside(OFFICE, onPath("chromium")!)));
}

async function meet(one: Page, first: Person, other: Page, second: Person): Promise<void> {
  await Promise.all([sees(one, second), hears(one, second), sees(other, first), hears(other, first)]);
}

async function seenAt(state: string): Promise<string> {
  const status = JSON.parse(await tidemesh(state, "status", "--json")) as { seen_at?: string };
  return status.seen_at?.split(":")[0] ?? "";
}

/** As members do who still try a node's own address. */
function keepSendingTo(owner: Owner, to: string, from: string): void {
  const socket = createSocket("udp4").bind(0, from);
  const timer = setInterval(() => socket.send("?", 7400, to), 200);
  owner.after(() => {
    clearInterval(timer);
    socket.close();
  });
}

void test("one link gets anybody in", async (t) => {
  await buildOffice(t);
  const authority = await Authority.found();
  Object.assign(process.env, { SSL_CERT_FILE: authority.certificate, https_proxy: "", HTTPS_PROXY: "" });
  const names = ["call.example", "standby.example"];
  const flags = ["--deadline-ms", "2000", ...names.flatMap((name) => ["--door", `https://${name}`])];
  const host = await startMember(t, ADA.name, "host", "--title", "Água, food; END:VEVENT", ...flags);
  const link = await invitationOf(host);
  assert.match(link, /^https:\/\/call\.example\/#tidemesh1_[\w-]+$/);
  const first = await startWebDoor(t, authority, names[0]!, "join", link, "--relay");
  const standby = await startWebDoor(t, authority, names[1]!, "join", link, "--relay");
  const ada = await browserOf(t, ADA);
  await joinAs(ada, host.page, ADA.name);

  await t.test("Invite gives it first, with its QR code and a calendar file", async () => {
    await button(ada, "Invite").click();
    await ada.locator("#invitation").waitFor();
    const given = await ada.locator("#invitation-line").inputValue();
    assert.match(given, /^https:\/\/call\.example\/#tidemesh1_[\w-]+$/);
    assert.equal(await ada.locator("#invitation-reach").textContent(), "");
    await assertAccessible(ada);
    const picture = join(scratchFolder(), "code.png");
    writeFileSync(picture, await ada.locator("#invitation").screenshot());
    assert.equal(
      (
        await execute("zbarimg", ["--quiet", "--raw", "-Sdisable", "-Sqrcode.enable", "--nodbus", picture])
      ).stdout.trim(),
      given,
    );
    const coming = ada.waitForEvent("download");
    await button(ada, "Download a calendar file").click();
    const lines = readFileSync(await (await coming).path(), "utf8")
      .replaceAll("\r\n ", "")
      .split("\r\n");
    assert(lines.includes(`URL:${given}`) && lines.includes("SUMMARY:Água\\, food\\; END:VEVENT"));
    await button(ada, "Done").click();
  });

  await t.test("Chromium sees, hears and speaks", async (t) => {
    const ben = await chromiumInOffice(t, BEN);
    await joinAs(ben, link, BEN.name);
    await meet(ada, ADA, ben, BEN);
  });

  await t.test("so does Firefox", async (t) => {
    const [address, port] = PROXY.split(":");
    const fox = await openFirefox(t, {
      executablePath: inside(OFFICE, onPath("firefox-esr")!),
      debuggingPort: await sharePort(OFFICE),
      acceptInsecureCerts: true,
      extraPrefsFirefox: {
        "media.navigator.streams.fake": true,
        "media.navigator.permission.disabled": true,
        "network.proxy.type": 1,
        "network.proxy.ssl": address,
        "network.proxy.ssl_port": Number(port),
      },
    });
    await fox.goto(link);
    await fox.locator("#name").fill("Fox");
    await fox.click("#join .primary");
    await fox.waitForSelector('.tile[data-picture="live"] canvas');
    for (const key of ["v", "m"] as const) await fox.keyboard.press(key);
    await sees(fox as unknown as Page, ADA);
    await hears(fox as unknown as Page, ADA);
    await tileOf(ada, "Fox").and(ada.locator('[data-picture="live"]')).waitFor();
    // The note of Firefox's own stand-in for a microphone.
    await hears(ada, { ...ADA, name: "Fox", hertz: 1000 });
  });

  await t.test("a node takes the tunnel when UDP stops, and leaves it when UDP is back", async (t) => {
    const dee = await startMember(t, "Dee", "join", link);
    const isSeenAt = (...addresses: string[]): Promise<boolean> =>
      eventually(`it is seen at ${addresses.join()}`, async () =>
        addresses.includes(await seenAt(dee.state)),
      );
    await isSeenAt(dee.address);
    await t.test("while it is blocked", async (t) => {
      await spoilNetwork(t, `ip saddr ${dee.address} meta l4proto udp drop`);
      await t.test("both ways", async (t) => {
        await spoilNetwork(t, `ip daddr ${dee.address} meta l4proto udp drop`);
        await isSeenAt(first.address, standby.address);
      });
      await t.test("only on the way out, and its web door stalls", async (t) => {
        const [used, other] =
          (await seenAt(dee.state)) === first.address ? [first, standby] : [standby, first];
        keepSendingTo(t, dee.address, host.address);
        used.child.kill("SIGSTOP");
        t.after(() => used.child.kill("SIGCONT"));
        await isSeenAt(other.address);
      });
    });
    await isSeenAt(dee.address);
  });

  await t.test("a node sees, hears and speaks, and it and a guest outlast their web door", async (t) => {
    const state = scratchFolder();
    const command = ["join", link, "--state", state, "--no-port-mapping", "--proxy", PROXY];
    const node = await start(t, inside(OFFICE, program("tidemesh")), command, /http:\/\//);
    const cy = await chromiumInOffice(t, CY);
    await joinAs(cy, node.printed, CY.name);
    await meet(ada, ADA, cy, CY);

    const [used, other] = (await seenAt(state)) === first.address ? [first, standby] : [standby, first];
    other.child.kill("SIGSTOP");
    const guest = await openTab(cy.context().browser()!);
    try {
      await joinAs(guest, link.replace(names[0]!, used.name), "Eve");
      await sees(guest, ADA);
    } finally {
      other.child.kill("SIGCONT");
    }
    await stop(used.child, "SIGKILL");
    await eventually("the node has moved", async () => (await seenAt(state)) === other.address);
    await Promise.all([sees(guest, ADA), sees(cy, ADA), sees(ada, CY), sees(ada, { ...CY, name: "Eve" })]);
    await eventually("a fresh link names the web door that is left", async () =>
      (await invitationOf(host)).startsWith(`https://${other.name}/#`),
    );
  });
});
