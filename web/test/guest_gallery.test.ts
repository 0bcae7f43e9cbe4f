// Guests watch 40 cameras at 2% loss. The cameras are slight and the deadline is long, so that a small machine can
// keep it: deadline.test.ts has a few at 400 kbit/s and 150 ms, and bench/guests.ts has forty. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { button } from "./harness/browser";
import { shoot } from "./harness/cameras";
import { CAMERAS, startGallery, watchGallery } from "./harness/gallery";
import { LOSE_2_PERCENT, spoilNetwork } from "./harness/guests";
import { stop, waitedForCoreMs } from "./harness/nodes";
import { eventually } from "./harness/patience";

const DEADLINE_MS = 2000;
const FRAMES = 50;
// So few frames cannot show 98% for each camera, as deadline.test.ts does. They do show one that is dark.
const LEAST_OF_EACH = 0.9;
// Every frame was still played when a host waited for a core for three quarters of the time.
const STARVED_ABOVE = 0.75;

declare global {
  interface Window {
    /** From now on, one in ten of the frames that the page is sent has a bit turned over. */
    spoilFrames(): void;
  }
}

/** Runs in the page, before its own script. Frames are read on the decoder's thread, which no driver reaches in Firefox. */
function installSpoiler(): void {
  const inWorker = (): void => {
    let spoils = false;
    addEventListener("message", ({ data }) => (spoils ||= !!data.spoils));
    const data = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data")!.get!;
    Object.defineProperty(MessageEvent.prototype, "data", {
      get() {
        const message = data.call(this);
        const bytes = message instanceof ArrayBuffer && this.target.id === 5 ? new Uint8Array(message) : null;
        if (spoils && bytes?.[0] === 3 && Math.random() < 0.1)
          bytes[bytes.length - 1 - Math.floor(100 * Math.random())]! ^= 1;
        return message;
      },
    });
  };
  window.Worker = new Proxy(Worker, {
    construct(Thread, [address, options]) {
      if (!address.includes("create_member")) return new Thread(address, options);
      const worker = new Thread(address + encodeURIComponent(`;(${inWorker})()`), options);
      window.spoilFrames = () => worker.postMessage({ spoils: true });
      return worker;
    },
  });
}

const isEnough = ({ mean, worst }: { mean: number; worst: number }) => mean >= 0.98 && worst >= LEAST_OF_EACH;

test("forty cameras", async (t) => {
  await spoilNetwork(t, LOSE_2_PERCENT);
  const { cameras, link, offices } = await startGallery(
    t,
    { video: await shoot("160x90", 3, 30) },
    DEADLINE_MS,
  );

  async function judge(page: Page) {
    const from = cameras.mark();
    const to = from.map((count) => count + FRAMES);
    await eventually("the last of them is past", () =>
      cameras.mark().every((count, i) => count > to[i]! + 7),
    );
    const { shares, wrong, misordered, late } = cameras.judge(
      await page.evaluate(() => window.sightings),
      DEADLINE_MS,
      from,
      to,
    );
    assert.deepEqual({ wrong, misordered, late }, { wrong: 0, misordered: 0, late: 0 });
    return { mean: shares.reduce((sum, share) => sum + share) / shares.length, worst: Math.min(...shares) };
  }

  /** The first window counts, unless it was bad and a host was starved in it: that one judges only the machine. */
  async function firstValidShare(page: Page) {
    const waits = () => offices.map(({ child }) => waitedForCoreMs(child));
    const { share } = await eventually("the machine has time for the nodes", async () => {
      const [from, before] = [performance.now(), waits()];
      const share = await judge(page);
      const waited = Math.max(...waits().map((ms, i) => ms - before[i]!)) / (performance.now() - from);
      t.diagnostic(`${JSON.stringify(share)} were played, and a host had no core for ${waited.toFixed(2)} of the time`);
      return isEnough(share) || waited <= STARVED_ABOVE ? { share } : null;
    });
    return share;
  }

  for (const browser of ["chromium", "firefox"] as const)
    await t.test(
      `a guest in ${browser} plays 98% of frames, and none that has been tampered with`,
      async (t) => {
        const page = await watchGallery(t, browser, link, CAMERAS, installSpoiler);
        const share = await firstValidShare(page);
        assert(isEnough(share), `only ${JSON.stringify(share)} were played`);
        await page.evaluate(() => window.spoilFrames());
        assert((await judge(page)).mean < 0.95);
      },
    );

  await t.test("nor anything late or twice, when one host freezes and the next is killed", async (t) => {
    const page = await watchGallery(t, "chromium", link);
    await button(page, "Health").click();
    const hostOtherThan = (old?: unknown) =>
      eventually("it has another host", async () => {
        const text = await page.locator("#health-connection").innerText();
        return offices.find((office) => office !== old && text.includes(office.name));
      });
    const first = await hostOtherThan();
    first.child.kill("SIGSTOP");
    const second = await hostOtherThan(first).finally(() => first.child.kill("SIGCONT"));
    await stop(second.child, "SIGKILL");
    await hostOtherThan(second);
    await eventually("it plays them all again", async () => isEnough(await judge(page)));
  });
});
