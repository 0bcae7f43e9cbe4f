// What a guest's page shows as saved outlasts its host's disk. Run it with ./isolated.

import assert from "node:assert/strict";
import { readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test } from "node:test";
import type { Page } from "playwright-core";
import { enter, launch, openTab } from "./harness/browser";
import { open, press } from "./harness/chairing";
import { guestLink, invitationOf, type MemberNode, startMember } from "./harness/guests";
import { program, startNode, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

interface Item {
  /** Ends once the page has confirmed it. */
  hand: (page: Page) => Promise<void>;
  isAt: (state: string) => Promise<boolean>;
}

const printed = (state: string, ...command: string[]): Promise<string> =>
  tidemesh(state, ...command).catch(({ stdout }: { stdout: string }) => stdout);

const ITEMS: Record<string, Item> = {
  ballot: {
    async hand(page) {
      await press(page, "Votes");
      await page.getByRole("button", { name: "south" }).click();
      await page.getByText(/^Taken\..* until the close\.$/).waitFor();
    },
    isAt: async (state) => (await printed(state, "vote", "--json")).includes("[0,1]"),
  },
  "file, with its message": {
    async hand(page) {
      await open(page, "Chat");
      const file = { name: "map.txt", mimeType: "text/plain", buffer: Buffer.from("Flooded") };
      await page.locator("#chat-picker").setInputFiles(file);
      await page.locator("#chat-list").getByText("Sent", { exact: true }).waitFor();
    },
    async isAt(state) {
      const { file } = JSON.parse(await printed(state, "chat", "--saved", "--json")) as { file: string };
      const folder = readdirSync(`${state}/store`).find((name) => name.endsWith(".files"));
      return readFileSync(`${state}/store/${folder}/${file}`, "utf8") === "Flooded";
    },
  },
};

for (const [name, { hand, isAt }] of Object.entries(ITEMS))
  void test(`a guest's ${name} is on three disks besides its host's`, async (t) => {
    const host = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
    const link = await invitationOf(host);
    const others: MemberNode[] = [];
    Object.assign(process.env, {
      LD_PRELOAD: program("src/libfailing_disk.so"),
      FAIL_IN: tmpdir(),
      WRITE_MS: "300",
    });
    for (const other of ["Bo", "Cy", "Di"])
      others.push(await startMember(t, other, "join", link, "--guests", "0"));
    delete process.env.LD_PRELOAD;
    await tidemesh(host.state, "chair", "ask", "Where to?", "north", "south");
    for (const { state } of others)
      await eventually("a member has the question", async () =>
        (await printed(state, "vote")).includes("Where"),
      );
    const page = await openTab(await launch(t));
    await enter(page, guestLink(link), "Gil");

    await hand(page);
    await Promise.all([host, ...others].map(({ child }) => stop(child, "SIGKILL")));
    await page.close();
    rmSync(host.state, { recursive: true });
    // One at a time, so that none can fetch it from another.
    for (const { state } of others) {
      const { child } = await startNode(t, state, "join");
      await printed(state, "chair");
      assert.ok(await isAt(state));
      await stop(child, "SIGKILL");
    }
  });
