// Guests whose hosts are cut off or removed, and a site that means harm. Run it with ./isolated.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { request } from "../src/node/messages";
import { ADA, BEN, browserOf, button, enter, joinAs } from "./harness/browser";
import { Cameras, installWitness, shoot } from "./harness/cameras";
import { guestLink, invitationOf, type MemberNode, spoilNetwork, startMember } from "./harness/guests";
import { program, tidemesh, withinReach } from "./harness/nodes";
import { eventually, type Owner } from "./harness/patience";

const HOST = ["host", "--deadline-ms", "2000"];
const BROWSERS = "198.51.100.1";

declare global {
  interface Window {
    /** What the page has sent on its first two channels, by type. */
    asked: number[];
    /** The channel of pings to the node from which it has last asked for media. */
    lastHostsPings?: RTCDataChannel;
  }
}
const [PING, ARRIVE] = [1, 2];

/** Runs in the page, before its own script. */
function noteHosts(): void {
  const { createDataChannel } = RTCPeerConnection.prototype;
  const pings = new WeakMap<RTCPeerConnection, RTCDataChannel>();
  RTCPeerConnection.prototype.createDataChannel = function (label, options) {
    const channel = createDataChannel.call(this, label, options);
    if (options?.id === 1) pings.set(this, channel);
    if (options?.id === 5) window.lastHostsPings = pings.get(this);
    return channel;
  };
}

/** So does this. */
function countRequests(): void {
  window.asked = [];
  const { send } = RTCDataChannel.prototype;
  RTCDataChannel.prototype.send = function (bytes: unknown) {
    const type = (bytes as Uint8Array)[0]!;
    if (this.id! < 2) window.asked[type] = (window.asked[type] ?? 0) + 1;
    Reflect.apply(send, this, [bytes]);
  };
}

const hostAmong = (page: Page, nodes: MemberNode[]) =>
  eventually(`its host is one of ${nodes.map(({ name }) => name)}`, async () => {
    const text = await page.locator("#health-connection").innerText();
    return nodes.find(({ name }) => text.includes(name));
  });

/** From all other nodes, and not from the browsers. */
function cutOff(owner: Owner, nodes: MemberNode[]): Promise<void> {
  const addresses = nodes.map(({ address }) => address);
  const [inside, outside] = [`{ ${addresses} }`, `!= { ${addresses}, ${BROWSERS} }`];
  return spoilNetwork(
    owner,
    `ip saddr ${inside} ip daddr ${outside} drop; ip daddr ${inside} ip saddr ${outside} drop`,
  );
}

test("a guest whose host still answers", async (t) => {
  const source = await startMember(t, "Source", ...HOST, "--guests", "0");
  const join = async (name: string) => startMember(t, name, "join", await invitationOf(source));
  const offices = [await join("Geneva"), await join("Nairobi"), await join("Lima")];
  await new Cameras({ video: await shoot("160x90", 10, 50) }).add(t, source);
  const ben = await browserOf(t, BEN);
  for (const script of [installWitness, noteHosts]) await ben.addInitScript(script);
  await enter(ben, guestLink(await invitationOf(source)), BEN.name);
  await button(ben, "Health").click();
  const others = (...but: MemberNode[]) => offices.filter((office) => !but.includes(office));
  async function playsOn() {
    const played = () => ben.evaluate(() => window.sightings.length);
    const before = await played();
    await eventually("it plays on", async () => (await played()) > before + 20);
  }
  await playsOn();

  await t.test("moves when that is cut off from the meeting, along with a second node", async (cut) => {
    const host = await hostAmong(ben, offices);
    const [second, last] = others(host);
    await cutOff(cut, [host, second!]);
    await hostAmong(ben, [last!]);
    await playsOn();
  });

  await t.test("says so when every node that it can take is cut off", async (cut) => {
    await cutOff(cut, offices);
    await ben.locator("#summary").getByText("Cut off").waitFor();
  });

  await t.test("moves when that does not hear it, though frames still come", async () => {
    await playsOn();
    // The pings are lost in the page, so that nothing below notices and ends the connection.
    const host = await hostAmong(ben, offices);
    await ben.evaluate((PING) => {
      const { send } = RTCDataChannel.prototype;
      const deaf = window.lastHostsPings;
      RTCDataChannel.prototype.send = function (bytes: unknown) {
        if (this !== deaf || (bytes as Uint8Array)[0] !== PING) Reflect.apply(send, this, [bytes]);
      };
    }, PING);
    await hostAmong(ben, others(host));
  });
});

test("a guest is back after a cut in which it has dialled as often as its browser allows", async (t) => {
  const host = await startMember(t, "Ada", ...HOST);
  const ben = await browserOf(t, BEN);
  await enter(ben, guestLink(await invitationOf(host)), BEN.name);
  await button(ben, "Health").click();
  await hostAmong(ben, [host]);
  const lost = ben.getByText("has gone");
  await t.test("the cut", async (cut) => {
    await spoilNetwork(cut, `ip saddr ${BROWSERS} drop`);
    await lost.waitFor();
    // Seven minutes' worth.
    await ben.evaluate(() => {
      const made: RTCPeerConnection[] = [];
      try {
        while (made.length < 2000) made[made.push(new RTCPeerConnection()) - 1]!.close();
      } catch {
        // The browser allows no more.
      }
    });
    await ben.waitForTimeout(6000); // the dial that was under way has been given up
  });
  await lost.waitFor({ state: "detached" });
});

test("a removed guest stays out at a host that has missed the order", async (t) => {
  const chair = await startMember(t, "Ada", ...HOST, "--guests", "0");
  const join = async (name: string) => startMember(t, name, "join", await invitationOf(chair));
  const offices = [await join("Geneva"), await join("Nairobi")];
  const ben = await browserOf(t, BEN);
  await enter(ben, guestLink(await invitationOf(chair)), BEN.name);
  await button(ben, "Health").click();
  const host = await hostAmong(ben, offices);
  const other = offices.find((office) => office !== host)!;
  await eventually("the chair lists it", async () => /Ben/.test(await tidemesh(chair.state, "attendance")));
  // So that the two beyond the cut are a majority.
  await eventually(
    "all three keep the record",
    async () => JSON.parse(await tidemesh(chair.state, "chair", "show", "--json")).keepers?.length === 3,
  );
  await t.test("it is given the order", async (meanwhile) => {
    await spoilNetwork(meanwhile, `ip saddr ${BROWSERS} ip daddr ${other.address} drop`);
    await cutOff(t, [other]);
    await tidemesh(chair.state, "chair", "remove", BEN.name);
    await ben.getByText("has removed you").first().waitFor();
    await ben.waitForFunction(() => localStorage.getItem("guestOrders"));
  });
  host.child.kill("SIGKILL");
  await eventually("the other host has the order", async () =>
    /Removed[^]*Ben/.test(
      await withinReach(/the call may be going on with .*Ada/, other.state, "chair", "show"),
    ),
  );
});

test("a removed member who goes on as if it were not", async (t) => {
  const chair = await startMember(t, "Ada", ...HOST, "--cap-kbps", "280");
  const mal = await startMember(t, "Mal", "join", await invitationOf(chair));
  const link = guestLink(await invitationOf(mal));
  const ben = await browserOf(t, BEN);
  await ben.addInitScript(countRequests);
  await joinAs(ben, link, BEN.name);
  await button(ben, "Health").click();
  await hostAmong(ben, [mal]);
  await cutOff(t, [mal]);
  await tidemesh(chair.state, "chair", "remove", "Mal").catch(() => {}); // nobody is left to confirm it

  await t.test("loses the guest that it hosted", async () => {
    await ben.getByText("no member's computer has taken you in").waitFor();
  });

  await t.test("and gets none that comes by its door", async () => {
    // Room for one guest, at a far higher price than Mal's.
    const client = connect(chair.socket)
      .on("error", () => {})
      .resume();
    t.after(() => client.destroy());
    for (const message of [request.hello(), request.setCap(1500)]) client.write(message);
    await hostAmong(ben, [chair]);
    await ben.reload();
    await button(ben, "Health").click();
    await hostAmong(ben, [chair]);
  });

  await t.test("nor under another's key", async () => {
    await ben.addInitScript(() => {
      const data = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data")!.get!;
      Object.defineProperty(MessageEvent.prototype, "data", {
        get() {
          const message = data.call(this);
          const isGreeting = this.target.id === 0 && new Uint8Array(message)[0] === 0;
          if (isGreeting) new Uint8Array(message).fill(0x66, 1, 33)[1] = 0x58;
          return message;
        },
      });
    });
    await ben.reload();
    await ben.getByText("Nobody in the meeting answers").waitFor();
    assert.equal(await ben.evaluate((type) => window.asked[type], ARRIVE), undefined);
  });
});

test("a door that was cut off while a host was admitted neither keeps a guest from that nor draws it away", async (t) => {
  const chair = await startMember(t, "Ada", ...HOST, "--guests", "0");
  const door = await startMember(t, "Old", "join", await invitationOf(chair));
  const ben = await browserOf(t, BEN);
  await enter(ben, guestLink(await invitationOf(door)), BEN.name);
  await button(ben, "Health").click();
  await hostAmong(ben, [door]);
  const order = (...words: string[]) =>
    eventually(`the chair can ${words[0]}`, () =>
      tidemesh(chair.state, "chair", ...words).then(
        () => true,
        () => false,
      ),
    );
  await order("admit", BEN.name);
  await order("door", "waiting-room");
  await cutOff(t, [door]);
  const host = await startMember(t, "New", "join", await invitationOf(chair));
  await order("admit", "New");
  await eventually("the host is in", () => invitationOf(host).catch(() => null));
  await hostAmong(ben, [host]);
});

test("a site that sends a guest's tab to the guests' page puts nobody on the air", async (t) => {
  const [relief, stranger] = [
    await startMember(t, "Relief", ...HOST),
    await startMember(t, "Stranger", ...HOST),
  ];
  const page = "https://relief.example/tidemesh-guest.html";
  const ada = await browserOf(t, ADA);
  await ada.context().route(/^https:/, (route) =>
    route.fulfill({
      contentType: "text/html",
      body: route.request().url().startsWith(page) ? readFileSync(program("tidemesh-guest.html")) : "News",
    }),
  );
  const own = `${page}#${await invitationOf(relief)}`;
  for (const trap of [`${page}#${await invitationOf(stranger)}`, own]) {
    await ada.goto("about:blank");
    await joinAs(ada, own, ADA.name);
    await ada.reload();
    await button(ada, "Stop camera").waitFor();
    await ada.goto("https://stranger.example/news");
    await ada.evaluate((trap) => void (location.href = trap), trap);
    await ada.getByText("1 other person is here").waitFor();
    assert.ok(await ada.getByText("Your camera is off").first().isVisible());
  }
});
