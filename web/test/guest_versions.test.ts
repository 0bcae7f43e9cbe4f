// A page and a node of different versions. Each is made to look like one of 0.2.0. Run it with ./isolated.

import { test } from "node:test";
import { launch, openTab } from "./harness/browser";
import { guestLink, invitationOf, startMember } from "./harness/guests";

/** Runs in the page. Its hellos end after their proof, and its pings after their number. */
function speakAsOldPage(): void {
  const { send } = RTCDataChannel.prototype;
  RTCDataChannel.prototype.send = function (data: unknown): void {
    const bytes = data as Uint8Array;
    Reflect.apply(send, this, [this.id! < 2 ? bytes.slice(0, [17, 5][bytes[0]!]) : bytes]);
  };
}

/** Runs in the page. The message that gives the node's version becomes one that means nothing. */
function hearAnOldNode(): void {
  const data = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data")!.get!;
  Object.defineProperty(MessageEvent.prototype, "data", {
    get(): unknown {
      const message = data.call(this);
      if (this.target.id === 0 && new Uint8Array(message)[0] === 255) new Uint8Array(message)[0] = 254;
      return message;
    },
  });
}

test("a page and a node of different versions say which is too old", async (t) => {
  const link = guestLink(await invitationOf(await startMember(t, "Ada", "host")));
  const browser = await launch(t);
  for (const [disguise, words] of [
    [speakAsOldPage, "This page is too old for this meeting"],
    [hearAnOldNode, "run an older Tidemesh than this page"],
  ] as const) {
    const page = await openTab(browser);
    await page.addInitScript(disguise);
    await page.goto(link);
    await page.getByText(words).filter({ visible: true }).first().waitFor();
  }
});
