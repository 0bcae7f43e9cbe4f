// Guests in pods, as a test sees and upsets them.

import type { Page } from "playwright-core";
import { installWitness } from "./cameras";

/** What a guest does with the copies that it is to pass on. */
export type Conduct = "honest" | "forges" | "swallows";

declare global {
  interface Window {
    /** Every connection that the page has made to another guest. */
    podLinks: RTCPeerConnection[];
    behave(conduct: Conduct): void;
  }
}

/** Runs in the page, before its own script. */
function installPodWitness(): void {
  window.podLinks = [];
  window.RTCPeerConnection = new Proxy(RTCPeerConnection, {
    construct(Peer, [options]) {
      const peer = new Peer(options);
      if (options?.iceServers) window.podLinks.push(peer);
      return peer;
    },
  });
  const inWorker = (): void => {
    let conduct = "honest";
    addEventListener("message", ({ data }) => (conduct = data.conduct ?? conduct));
    const { send } = RTCDataChannel.prototype as { send(bytes: Uint8Array): void };
    RTCDataChannel.prototype.send = function (bytes: unknown) {
      const [copy, isToGuest] = [(bytes as Uint8Array).slice(), this.id === 1];
      if (isToGuest && conduct === "forges") copy[Math.floor(Math.random() * copy.length)]! ^= 1;
      if (!isToGuest || conduct !== "swallows") send.call(this, copy);
    };
  };
  window.Worker = new Proxy(Worker, {
    construct(Thread, [address, options]) {
      if (!address.includes("create_member")) return new Thread(address, options);
      const worker = new Thread(address + encodeURIComponent(`;(${inWorker})()`), options);
      window.behave = (conduct) => worker.postMessage({ conduct });
      return worker;
    },
  });
}

/** By the browser's own statistics: the links that are open, and the messages that those have carried. */
export const linksOf = (page: Page): Promise<{ open: number; sent: number; received: number }> =>
  page.evaluate(async () => {
    const open = window.podLinks.filter(({ connectionState }) => connectionState === "connected");
    const counts = { open: open.length, sent: 0, received: 0 };
    for (const stats of await Promise.all(open.map((peer) => peer.getStats().catch(() => []))))
      stats.forEach(({ messagesSent = 0, messagesReceived = 0 }) => {
        counts.sent += messagesSent;
        counts.received += messagesReceived;
      });
    return counts;
  });

/** Goes to the lobby, answers its question by keyboard, and joins. Only what Playwright and Puppeteer share is used. */
export async function joinPod(page: Page, name: string, link: string, consents: boolean): Promise<void> {
  for (const script of [installWitness, installPodWitness])
    await (page.addInitScript ?? Reflect.get(page, "evaluateOnNewDocument")).call(page, script);
  await page.goto(link);
  await page.waitForSelector("#lobby:not([hidden]) #relaying-choice:not([hidden])");
  await page.type("#name", name);
  if (consents) await page.focus("#relaying").then(() => page.keyboard.press(" "));
  await page.focus("#name").then(() => page.keyboard.press("Enter"));
}

export const sightingsOf = async (page: Page): Promise<Window["sightings"]> =>
  JSON.parse(await page.evaluate(() => JSON.stringify(window.sightings)));
