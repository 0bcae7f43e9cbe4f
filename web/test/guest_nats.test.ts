// Ten guests and all their hosts behind real NATs, at 2% loss and a deadline of 150 ms. Though the cameras are
// slight, ten browsers need about seven cores. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import { Cameras, shoot } from "./harness/cameras";
import { enterGallery } from "./harness/gallery";
import { guestLink, invitationOf, type MemberNode } from "./harness/guests";
import { Home, type Nat } from "./harness/homes";
import { stop } from "./harness/nodes";
import { eventually } from "./harness/patience";

const DEADLINE_MS = 150;
const [CAMERAS, FPS] = [3, 10];
const CALM_MS = 20_000;
// Long enough to find the next standby.
const SETTLE_MS = 5000;

const GUESTS = (["symmetric", "symmetric", "cone", "cone", "cone"] as const).flatMap((nat) =>
  (["chromium", "firefox"] as const).map((browser) => ({ nat, browser })),
);

interface Guest {
  name: string;
  home: Home;
  page: Page;
}

test("ten guests behind NATs", async (t) => {
  // No guest behind a symmetric NAT can reach a member behind a cone, so some routers forward a port. Those are
  // further away.
  const hosts: (MemberNode & { nat: Nat })[] = [];
  for (const nat of ["forwarded", "forwarded", "forwarded", "cone", "cone", "cone"] as const) {
    const home = await Home.build(t, nat, nat === "cone" ? 2 : 12);
    const command = hosts[0] ? ["join", await invitationOf(hosts[0])] : ["host"];
    hosts.push({
      ...(await home.startMember(`Host ${hosts.length}`, ...command, "--cap-kbps", "50000")),
      nat,
    });
  }
  const cameras = new Cameras({ video: await shoot("160x90", FPS, 100) });
  for (let i = 0; i < CAMERAS; i++) {
    const home = await Home.build(t, "cone", 5);
    await cameras.add(
      t,
      await home.startMember(`Camera ${i}`, "join", await invitationOf(hosts[0]!), "--guests", "0"),
    );
  }
  const link = guestLink(await invitationOf(hosts[0]!));
  const guests = await Promise.all(
    GUESTS.map(async ({ nat, browser }, i): Promise<Guest> => {
      const home = await Home.build(t, nat, 8);
      return { name: `${browser} ${nat} ${i}`, home, page: await home.openBrowser(browser) };
    }),
  );
  for (const { page, name } of guests) {
    await enterGallery(page, name, link, CAMERAS, { width: 800, height: 500 });
    await page.evaluate(() => document.querySelector<HTMLElement>('[data-action="health"]')!.click());
  }

  const hostOf = ({ page, name }: Guest) =>
    eventually(`${name} has a host`, async () => {
      const text = await page.evaluate(() => document.querySelector("#health-connection")!.textContent!);
      return hosts.find((host) => text.includes(host.name));
    });

  /** For each guest, the share that it has played of what was sent meanwhile, and the most that it has lost of one camera. */
  async function judge(meanwhile: () => Promise<unknown>): Promise<{ share: number; lostMs: number }[]> {
    const [from, began] = [cameras.mark(), Date.now()];
    await meanwhile();
    const to = cameras.mark();
    await sleep(2 * DEADLINE_MS);
    const results = [];
    for (const guest of guests) {
      const sightings = JSON.parse(await guest.page.evaluate(() => JSON.stringify(window.sightings)));
      const { shares, wrong, misordered, late } = cameras.judge(sightings, DEADLINE_MS, from, to);
      assert.deepEqual({ wrong, misordered, late }, { wrong: 0, misordered: 0, late: 0 }, guest.name);
      const share = shares.reduce((sum, each) => sum + each) / CAMERAS;
      const lostMs = Math.round(
        Math.max(...shares.map((each, i) => (1 - each) * (to[i]! - from[i]!))) * (1000 / FPS),
      );
      const darkMs = await guest.page.evaluate((since) => {
        const times = window.sightings.map(([, , , at]) => at).filter((at) => at > since);
        return Math.max(0, ...times.slice(1).map((at, i) => at - times[i]!));
      }, began - DEADLINE_MS);
      const outcome = `played ${share.toFixed(4)}, lost ${lostMs} ms, longest gap ${darkMs} ms`;
      t.diagnostic(`${guest.name} at ${(await hostOf(guest)).name}: ${outcome}`);
      results.push({ share, lostMs });
    }
    return results;
  }

  async function loseUnderASecond(fault: () => Promise<unknown>): Promise<void> {
    const results = await judge(() => fault().then(() => sleep(SETTLE_MS)));
    assert(
      results.every(({ lostMs }) => lostMs < 1000),
      `they lost ${results.map(({ lostMs }) => lostMs)} ms`,
    );
  }

  async function busiest(nat: Nat): Promise<MemberNode> {
    const taken = (await Promise.all(guests.map(hostOf))).filter((host) => host.nat === nat);
    const count = (host: MemberNode): number => taken.filter((each) => each === host).length;
    assert(taken.length > 0, `no guest has a host behind a ${nat} NAT`);
    return [...taken].sort((a, b) => count(b) - count(a))[0]!;
  }

  await sleep(SETTLE_MS);

  await t.test("play 98% of frames, those behind cones mostly from hosts behind cones", async () => {
    const results = await judge(() => sleep(CALM_MS));
    assert(
      results.every(({ share }) => share >= 0.98),
      `they played ${results.map(({ share }) => share)}`,
    );
    const taken = await Promise.all(guests.map(hostOf));
    assert(taken.filter(({ nat }) => nat === "cone").length >= 4);
  });

  await t.test("lose under a second when their own addresses change", () =>
    loseUnderASecond(async () => {
      for (const { home } of guests) await home.move().then(() => sleep(1000));
    }),
  );

  for (const nat of ["cone", "forwarded"] as const)
    await t.test(`or when the busiest host behind a ${nat} NAT is killed`, async () => {
      const { child } = await busiest(nat);
      await loseUnderASecond(() => stop(child, "SIGKILL"));
    });

  await t.test("or when both happen at once", async () => {
    const guest = guests.at(-1)!;
    const { child } = await hostOf(guest);
    await loseUnderASecond(() => guest.home.move().then(() => stop(child, "SIGKILL")));
  });
});
