// The attendance counts the person and not the program, by the line that Invite copies.

import assert from "node:assert/strict";
import { test } from "node:test";
import { enter, launch, openTab } from "./harness/browser";
import { scratchFolder, startNode, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

void test("a node that is given no name", async (t) => {
  const chair = scratchFolder();
  await startNode(t, chair, "host", "--name", "Ada", "--title", "Daily call");
  await tidemesh(chair, "chair", "door", "waiting-room");
  const link = (await tidemesh(chair, "invite")).trim();
  const names = async (list: "people" | "waiting" | "relays"): Promise<string> => {
    const state = JSON.parse(await tidemesh(chair, "chair", "show", "--json")) as Record<
      string,
      { name: string }[]
    >;
    return String((state[list] ?? []).map(({ name }) => name));
  };
  const folder = scratchFolder();
  const node = await startNode(t, folder, "join", link);
  const page = await openTab(await launch(t));

  await t.test("knocks only after Join, under the name that was typed", async () => {
    await page.goto(node.page);
    await page.getByText("A chair will let you in.").waitFor();
    assert.equal(await names("waiting"), "");
    await enter(page, node.page, "Ben");
    await eventually("he waits", async () => (await names("waiting")) === "Ben");
    await tidemesh(chair, "chair", "admit", "Ben");
    await eventually("he is in", async () => (await names("people")) === "Ada,Ben");
  });

  await t.test("attends until its last tab is closed", async () => {
    const visit = async (): Promise<string[] | undefined> =>
      /^.*Ben.*$/m.exec(await tidemesh(chair, "attendance").catch(() => ""))?.[0].split(",");
    await eventually("he has a visit", visit);
    await page.close();
    const closedAt = Date.now();
    const ended = await eventually("it is over", async () => {
      const row = await visit();
      return row?.[5] === "left" ? row[4] : null;
    });
    assert.ok(Date.parse(ended) < closedAt + 7000, "the time that was allowed for a reload does not count");
    assert.equal(await names("people"), "Ada");
  });

  await t.test("waits for Join again when plain `join` takes it back", async (t) => {
    await stop(node.child);
    const again = await startNode(t, folder, "join");
    await eventually("it relays", async () => (await names("relays")) !== "");
    assert.equal(await names("people"), "Ada");
    assert.doesNotMatch(await tidemesh(folder, "chair", "show"), /Ben/);
    assert.equal((await tidemesh(chair, "attendance")).match(/^"Ben"/gm)?.length, 1);
    const tab = await page.context().newPage();
    await enter(tab, again.page, "Ben");
    await eventually("he is in", async () => (await names("people")) === "Ada,Ben");
    await tab.close();
    await stop(again.child);
  });

  await t.test("but attends at once after it has been given its name by a flag", async (t) => {
    for (const flags of [["--name", "Ben"], []]) {
      await eventually("he is away", async () => (await names("people")) === "Ada");
      const { child } = await startNode(t, folder, "join", ...flags);
      await eventually("he is in", async () => (await names("people")) === "Ada,Ben");
      await stop(child);
    }
  });

  await t.test("is not put out by a lock that comes after its tab was closed", async (t) => {
    const isListed = async (): Promise<boolean> => (await names("people")).includes("Cy");
    await tidemesh(chair, "chair", "door", "open");
    const { page: address } = await startNode(t, scratchFolder(), "join", link);
    const tab = await page.context().newPage();
    await enter(tab, address, "Cy");
    await eventually("she is in", isListed);
    await tab.goto("about:blank");
    await eventually("her visit is over", async () => !(await isListed()));
    await tidemesh(chair, "chair", "door", "locked");
    await enter(tab, address, "Cy");
    await tab.locator("#locked").waitFor();
    await eventually("she is back", isListed);
  });
});
