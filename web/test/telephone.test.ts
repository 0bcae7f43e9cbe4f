// Real telephones call a meeting through a real SIP provider. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { ADA, BEN, browserOf, button, CY, enter } from "./harness/browser";
import { open, order } from "./harness/chairing";
import { invitationOf, startMember } from "./harness/guests";
import { startNode, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { hears, hearsNobody } from "./harness/senses";
import {
  kamailioRoot,
  NUMBER,
  serveNames,
  startBridge,
  startProvider,
  Telephone,
} from "./harness/telephones";
import { Authority } from "./harness/web_doors";

const skip = kamailioRoot === undefined && "Kamailio is not there";
const CALLER = { ...CY, name: "Tel. *789", number: "+15550100789" };
const BY_UDP = [`${NUMBER}@127.0.0.1`, "--transport", "udp", "--sip-address", "127.0.0.1:5070"];
const REGISTERED = "taking the calls";

// No spoken prompt is so nearly one note.
const isNote = ({ peak, note }: { peak: number; note: number }): boolean => note > 0.002 && note > peak / 4;

async function comesToHear(telephone: Telephone, { name, hertz }: typeof ADA): Promise<void> {
  const before = telephone.heard(hertz).length;
  await eventually(`the caller hears ${name}`, () =>
    telephone
      .heard(hertz)
      .slice(before + 1)
      .some(isNote),
  );
}

await test("a caller comes in by the door, is chaired, and outlasts restarts", { skip }, async (t) => {
  const chair = await startMember(t, BEN.name, "host", "--deadline-ms", "2000");
  const office = await startMember(t, "Office", "join", await invitationOf(chair), "--guests", "0");
  const provider = startProvider(t);
  const bridge = startBridge(t, office.state, BY_UDP);
  const ben = await browserOf(t, BEN);
  await enter(ben, chair.page, BEN.name);
  await button(ben, "Unmute").click();
  await open(ben, "People");
  await ben.locator("#people-list").getByText("Office").waitFor();
  await bridge.says("callers key in");
  await tidemesh(chair.state, "chair", "admit", "Office");
  await tidemesh(chair.state, "chair", "door", "waiting-room");
  await bridge.says(REGISTERED);

  const pin = (await tidemesh(chair.state, "pin")).trim();
  await bridge.says(pin);
  await button(ben, "Invite").click();
  await ben.locator("#invitation").getByText(pin).waitFor();
  await ben.keyboard.press("Escape");

  const stranger = new Telephone(t, { ...CALLER, codec: "PCMU" });
  await stranger.command(`dial sip:${NUMBER}@127.0.0.1:5070`);
  await stranger.running.says("403 Forbidden");

  const caller = new Telephone(t, { ...CALLER, codec: "PCMU" });
  await caller.callIn();
  await eventually("the caller is asked for the PIN", () =>
    caller.heard(BEN.hertz).some(({ peak }) => peak > 0.1),
  );
  await caller.press("11#");
  await bridge.says("wrong PIN");
  await caller.press(pin);
  const admit = ben.locator("#people").getByRole("button", { name: /^Admit.*Tel/ });
  await admit.waitFor();
  const atTheDoor = caller.heard(BEN.hertz).length;
  await eventually("the caller has waited a while", () => caller.heard(BEN.hertz).length > atTheDoor + 10);
  assert.deepEqual(caller.heard(BEN.hertz).filter(isNote), []);

  await admit.click();
  await hears(ben, CALLER);
  await comesToHear(caller, BEN);
  await tidemesh(chair.state, "chair", "ask", "Move the depot?");
  await eventually("the caller's vote is counted", async () => {
    await caller.press("*72");
    return / 1 +2\. No/.test(await tidemesh(chair.state, "vote"));
  });
  await caller.press("*9");
  await ben.locator("#hands-list").getByText(CALLER.name).waitFor();
  await order(ben, CALLER, "Lower their hand");
  await order(ben, CALLER, "Mute");
  const isMuted = async (): Promise<boolean> =>
    /muted.*Tel/.test(await tidemesh(office.state, "chair", "show"));
  await eventually("the bridge's node has the order", isMuted);
  await hearsNobody(ben);
  await order(ben, CALLER, "Allow to speak");
  await eventually("it has the next", async () => !(await isMuted()));
  await hearsNobody(ben);
  await caller.press("*6");
  await hears(ben, CALLER);

  await stop(office.child, "SIGKILL");
  await hearsNobody(ben);
  await startNode(t, office.state, "join", "--listen", `${office.address}:7400`);
  await hears(ben, CALLER);
  await comesToHear(caller, BEN);

  await stop(provider.child);
  await startProvider(t).says("registered");
  const second = new Telephone(t, { number: "anonymous", hertz: ADA.hertz, codec: "PCMA" });
  await second.callIn();
  await second.press(pin);
  await admit.click();
  await tidemesh(chair.state, "chair", "remove", CALLER.name);
  await caller.running.says("terminated");
  await hears(ben, ADA);
  await comesToHear(second, BEN);

  const attendance = await tidemesh(chair.state, "attendance");
  assert(attendance.includes(CALLER.name));
  assert(!(attendance + bridge.output() + (await ben.content())).includes("0100789"));
  await stop(bridge.child);
  await second.running.says("terminated");
  assert.equal(bridge.child.exitCode, 0);
});

await test("a caller in a working group hears it and is heard there, and nowhere else", { skip }, async (t) => {
  const chair = await startMember(t, BEN.name, "host", "--deadline-ms", "2000");
  const office = await startMember(t, "Office", "join", await invitationOf(chair), "--guests", "0");
  startProvider(t);
  const bridge = startBridge(t, office.state, BY_UDP);
  const ben = await browserOf(t, BEN);
  await enter(ben, chair.page, BEN.name);
  await button(ben, "Unmute").click();
  await bridge.says(REGISTERED);
  const caller = new Telephone(t, { ...CALLER, codec: "PCMU" });
  await caller.callIn();
  await caller.press((await tidemesh(chair.state, "pin")).trim());
  await hears(ben, CALLER);

  await tidemesh(chair.state, "chair", "open-rooms", "1", "--by", "hand");
  await tidemesh(chair.state, "chair", "assign", CALLER.name, "1");
  await hearsNobody(ben);
  const moved = caller.heard(BEN.hertz).length;
  await caller.press("*6");
  await eventually("the caller has been there a while", () => caller.heard(BEN.hertz).length > moved + 6);
  await hearsNobody(ben);
  assert.deepEqual(caller.heard(BEN.hertz).slice(moved).filter(isNote), []);

  await tidemesh(chair.state, "room", "1");
  await button(ben, "Unmute").click();
  await Promise.all([hears(ben, CALLER), comesToHear(caller, BEN)]);
});

await test("unless told otherwise the bridge encrypts, and checks its provider", { skip }, async (t) => {
  const authority = await Authority.found();
  const trust = { SSL_CERT_FILE: authority.certificate };
  const chair = await startMember(t, BEN.name, "host", "--deadline-ms", "2000");
  await serveNames(t);
  const provider = startProvider(t, await authority.issue("sip.example.org"));
  const account = `${NUMBER}@sip.example.org:5061`;
  const bridge = startBridge(t, chair.state, [account, "--language", "es,en"], trust);
  await bridge.says(REGISTERED);
  await provider.says("asked for sip.example.org");

  const refusals: [string, NodeJS.ProcessEnv, string][] = [
    [account, {}, "valid certificate"],
    [`${NUMBER}@other.example.org:5061`, trust, "valid certificate"],
    [account, { ...trust, TIDEMESH_SIP_PASSWORD: "wrong" }, "refuses the account or its password"],
    [account, { TIDEMESH_SIP_PASSWORD: "" }, "--password-file"],
    [`${NUMBER}:secret@sip.example.org`, {}, "put the password in a file"],
    ["sip.example.org", {}, "USER@HOST"],
  ];
  for (const [given, env, complaint] of refusals) {
    const refused = startBridge(t, chair.state, [given], env);
    await refused.says(complaint);
    await stop(refused.child);
  }
  await new Telephone(t, { ...CALLER, codec: "PCMU" }).command(`dial sip:${NUMBER}@127.0.0.1:5060`);
  await bridge.says("its sound is not encrypted");

  const ben = await browserOf(t, BEN);
  await enter(ben, chair.page, BEN.name);
  await button(ben, "Unmute").click();
  const caller = new Telephone(t, { ...CALLER, codec: "opus/48000/2", settings: ";mediaenc=srtp-mand" });
  await caller.callIn();
  await caller.press((await tidemesh(chair.state, "pin")).trim());
  await hears(ben, CALLER);
  await comesToHear(caller, BEN);
  await caller.command("hangup");
  await bridge.says("has gone");
});
