// Guests on networks that are not plain. Run it with ./isolated.

import { test } from "node:test";
import type { Page } from "playwright-core";
import { button, enter, launch, openTab } from "./harness/browser";
import { Cameras, installWitness, shoot } from "./harness/cameras";
import { guestLink, invitationOf, type MemberNode, spoilNetwork, startMember } from "./harness/guests";
import { execute, scratchFolder, startNode, tidemesh } from "./harness/nodes";
import { eventually, type Owner } from "./harness/patience";

const HOST = ["host", "--deadline-ms", "2000"];

async function guestOf(owner: Owner, invitation: string, flags: string[] = []): Promise<Page> {
  const page = await openTab(await launch(owner, flags));
  await page.addInitScript(installWitness);
  await enter(page, guestLink(invitation), "Ben");
  return page;
}

async function isHostedBy(page: Page, name: string): Promise<void> {
  await button(page, "Health").click();
  await page.locator("#health-connection").getByText(name).waitFor();
}

/** Each has a host of its own, and spoils the way to that alone, so that they can wait side by side. */
async function hostBehind(owner: Owner, rule: (address: string) => string): Promise<MemberNode> {
  const host = await startMember(owner, "Ada", ...HOST);
  await spoilNetwork(owner, rule(host.address));
  return host;
}

const stories: Record<string, (owner: Owner) => Promise<unknown>> = {
  async "plays a camera though large datagrams to it are dropped"(t) {
    const host = await hostBehind(t, (at) => `ip saddr ${at} meta l4proto udp meta length > 1200 drop`);
    await new Cameras({ video: await shoot("320x180", 10, 300) }).add(t, host);
    const ben = await guestOf(t, await invitationOf(host));
    await eventually("it plays", () => ben.evaluate(() => window.sightings.length > 20));
  },

  async "comes by TCP if its handshake fits and a full packet of its own does not"(t) {
    // A record of data begins with 23.
    const host = await hostBehind(t, (at) => `ip daddr ${at} udp length > 1100 @th,64,8 23 drop`);
    await isHostedBy(await guestOf(t, await invitationOf(host)), "Ada");
    await execute("bash", ["-c", `ss -Htn state established dst ${host.address} | grep .`]);
  },

  async "says that handshakes fail, and gets in when they no longer do"(t) {
    const undoings: (() => unknown)[] = [];
    const host = await startMember(t, "Ada", ...HOST);
    // A record of the handshake begins with 22.
    await spoilNetwork(
      { after: (undo) => undoings.push(undo) },
      `ip daddr ${host.address} meta l4proto udp @th,64,8 22 drop; ip daddr ${host.address} meta l4proto tcp drop`,
    );
    const ben = await guestOf(t, await invitationOf(host));
    await ben.getByText("the handshakes with it keep failing").waitFor();
    await undoings[0]!();
    await isHostedBy(ben, "Ada");
  },

  async "gets in though its browser puts the whole hello in a check"(t) {
    const host = await startMember(t, "Ada", ...HOST);
    const trials = "--force-fieldtrials=WebRTC-IceHandshakeDtls/Enabled/WebRTC-EnableDtlsPqc/Enabled/";
    await isHostedBy(await guestOf(t, await invitationOf(host), [trials]), "Ada");
  },

  async "reaches a link's IPv4 address through a NAT64"(t) {
    // The node stands where the NAT64 would, and nothing is at the address in its link.
    const state = scratchFolder();
    const where = ["--listen", "[64:ff9b::203.0.113.200]:7400", "--advertise", "203.0.113.200:7400"];
    await startNode(t, state, ...HOST, "--cap-kbps", "100000", "--name", "Ada", ...where);
    await isHostedBy(await guestOf(t, (await tidemesh(state, "invite")).trim()), "Ada");
  },

  async "is told that a link leads into a private network, and of the browser's permission"(t) {
    const state = scratchFolder();
    await startNode(t, state, ...HOST, "--listen", "203.0.113.201:7400", "--advertise", "192.168.7.7:7400");
    const ben = await guestOf(t, (await tidemesh(state, "invite")).trim());
    await ben.getByText(/only into a private network.*access to the local network/).waitFor();
  },

  async "is told that its browser holds WebRTC back, or that it is offline"(t) {
    const host = await startMember(t, "Ada", ...HOST);
    const ben = await openTab(await launch(t));
    // As an extension for privacy does.
    await ben.addInitScript(() => {
      window.RTCPeerConnection = class extends RTCPeerConnection {
        constructor() {
          super({ iceTransportPolicy: "relay" });
        }
      };
    });
    await enter(ben, guestLink(await invitationOf(host)), "Ben");
    await ben.getByText("holds back direct connections").waitFor();
    await ben.context().setOffline(true);
    await ben.getByText("this device is offline").waitFor();
  },

  async "is back after a reload though the member in its link has left"(t) {
    const first = await startMember(t, "Ada", ...HOST);
    const invitation = await invitationOf(first);
    const ben = await guestOf(t, invitation);
    await isHostedBy(ben, "Ada");
    const second = await startMember(t, "Cy", "join", invitation);
    await eventually("it has learnt of the other", () =>
      ben.evaluate((address) => localStorage.getItem("guestDoors")?.includes(`"${address}"`), second.address),
    );
    await tidemesh(first.state, "leave");
    await ben.locator("#health-connection").getByText("Cy").waitFor();
    await ben.reload();
    await isHostedBy(ben, "Cy");
  },
};

test("a guest", { concurrency: 4 }, async (t) => {
  await execute("bash", [
    "-ec",
    `ip address add 2001:db8::5/64 dev here nodad; ip -6 route add default dev here
     ip address add 64:ff9b::203.0.113.200/128 dev lo nodad`,
  ]);
  await Promise.all(Object.entries(stories).map(([name, story]) => t.test(name, story)));
});
