import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { button, launch, openTab } from "./harness/browser";
import { scratchFolder, startNode, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

test("one person starts a meeting on the start page, and another pastes its link there", async (t) => {
  const [hostState, guestState] = [scratchFolder(), scratchFolder()];
  const browser = await launch(t);
  const [hostTab, guestTab] = [await openTab(browser), await openTab(browser)];
  const lobby = (tab: typeof hostTab) =>
    tab.getByRole("heading", { name: "Flood response" }).first().waitFor();

  let host = await startNode(t, hostState, "start");
  await hostTab.goto(host.page);
  await hostTab.getByLabel("Or start a new meeting").fill("Flood response");
  await hostTab.getByLabel("How far apart are its people?").selectOption("The whole world (350 ms)");
  await button(hostTab, "Start").click();
  await lobby(hostTab);

  const guest = await startNode(t, guestState, "start");
  const link = (await tidemesh(hostState, "invite")).trim();
  const paste = async (text: string) => {
    await guestTab.getByLabel("Paste the link").fill(text);
    await button(guestTab, "Continue").click();
  };
  await guestTab.goto(guest.page);

  await t.test("a link that is cut short is explained", async () => {
    await paste(link.slice(0, -5));
    await guestTab.getByRole("alert").getByText("copy all of it").waitFor();
  });

  await t.test("no other site, and nobody without the address, can choose", async () => {
    const choose = (url: URL, headers = {}) => fetch(url, { method: "POST", body: '{"host":"x"}', headers });
    assert.equal((await choose(new URL("/form", guest.page))).status, 403);
    assert.equal((await choose(new URL("form", guest.page), { origin: "http://evil.example" })).status, 403);
  });

  await t.test("the whole message that a link came in will do", async () => {
    await paste(`Hello all, please run "tidemesh join ${link}". See you at nine.`);
    await lobby(guestTab);
  });

  await t.test("the deadline that its host chose holds for whoever joins", async () => {
    assert.equal(JSON.parse(await tidemesh(guestState, "status", "--json")).deadline_ms, 350);
  });

  await t.test("the list begins at the settings' deadline, and one out of range is refused", async () => {
    const config = `${scratchFolder()}/config.toml`;
    writeFileSync(config, "deadline-ms = 500\n");
    const { page } = await startNode(t, scratchFolder(), "start", "--config", config);
    const tab = await openTab(browser);
    await tab.goto(page);
    await eventually("it shows 500 ms", async () => (await tab.locator("#deadline").inputValue()) === "500");
    await tab
      .locator("#deadline option:checked")
      .evaluate((option: HTMLOptionElement) => (option.value = "5"));
    await tab.getByLabel("Or start a new meeting").fill("Too hasty");
    await button(tab, "Start").click();
    await tab.getByRole("alert").getByText("from 20 to 2000 ms").waitFor();
  });

  await t.test("starting it again leads to the running node's page", async () => {
    assert.ok((await tidemesh(guestState, "start")).includes(guestTab.url()));
  });

  await t.test("the next day, the meeting is offered, and its host is its organiser still", async () => {
    await Promise.all([once(host.child, "exit"), tidemesh(hostState, "leave")]);
    host = await startNode(t, hostState, "start");
    await hostTab.goto(host.page);
    await button(hostTab, "Flood response").click();
    await lobby(hostTab);
    assert.match(await tidemesh(hostState, "chair", "export-key"), /^tidemesh-organiser1_/);
  });

  await t.test("a link that reaches nobody can be exchanged for another", async () => {
    const goneState = scratchFolder();
    const gone = await startNode(t, goneState, "host");
    const deadLink = await tidemesh(goneState, "invite");
    await stop(gone.child);
    await guestTab.goto((await startNode(t, scratchFolder(), "start")).page);
    await paste(deadLink);
    await button(guestTab, "Use another link").click();
    await paste(await tidemesh(hostState, "invite"));
    await lobby(guestTab);
  });

  await t.test("every earlier meeting is offered, and those with one title can be told apart", async () => {
    const state = scratchFolder();
    await stop((await startNode(t, state, "join", await tidemesh(hostState, "invite"))).child);
    for (let i = 0; i < 6; i++)
      await stop((await startNode(t, state, "host", "--new", "--title", "Daily")).child);
    await guestTab.goto((await startNode(t, state, "start")).page);
    await button(guestTab, "Daily")
      .nth(5)
      .getByText(/You hosted it · .*\d:\d\d/)
      .waitFor();
    await guestTab.getByText("You were invited").waitFor();
  });
});
