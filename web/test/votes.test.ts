// Votes among a member's page, two guests and the command line. Run it with ./isolated.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import { assertAccessible } from "./harness/accessibility";
import { ADA, browserOf, button, enter, openTab } from "./harness/browser";
import { open, press } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { startNode, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { assertSpanishAndWhole, spanishPhone } from "./harness/spanish";

const QUESTION = "Where does the <b>água</b> go?";

const cardOf = (page: Page, question: string): Locator => page.getByRole("group", { name: question });
const choose = (page: Page, question: string, choice: string): Promise<void> =>
  cardOf(page, question).getByRole("button", { name: choice }).click();

void test("a vote", async (t) => {
  const organiser = await startMember(t, ADA.name, "host", "--guests", "0");
  const first = await invitationOf(organiser);
  const relay = await startMember(t, "Relay", "join", first, "--relay");
  const member = await startMember(t, "Cy", "join", first, "--guests", "0");
  const link = guestLink(await invitationOf(relay));
  const ada = await browserOf(t, ADA);
  const ben = await openTab(ada.context().browser()!);
  const dee = await spanishPhone(ada.context().browser()!);
  await enter(ada, organiser.page, ADA.name);
  await enter(ben, link, "Ben");
  await dee.goto(link);
  await dee.locator("#name").fill("Dee");
  await dee.keyboard.press("Enter");

  const allSee = async (question: string, counts: number[]): Promise<void> => {
    for (const page of [ada, ben, dee])
      await eventually(`a page shows ${counts.join()}`, async () => {
        const shown = await cardOf(page, question).locator(".share").allTextContents();
        return shown.map((text) => parseInt(text)).join() === counts.join();
      });
    await eventually("the command line shows the same", async () =>
      (await tidemesh(member.state, "vote", "--json")).includes(`"counts":[${counts.join()}]`),
    );
  };

  await t.test("is asked on a chair's page, which keeps a question that is refused", async () => {
    await open(ada, "Chair");
    await button(ada, "Ask a question").click();
    await ada.locator("#question").fill(QUESTION);
    await ada.locator("#question-choices").fill("North");
    await button(ada, "Put it to the vote").click();
    await ada.locator("#notices").getByText("needs 2 to 8 choices").waitFor();
    await ada.locator("#question-choices").fill("North\n\n South \n");
    // As by two presses on a slow line.
    const notices = await ada.locator("#ask").evaluate(async (form: HTMLFormElement) => {
      form.requestSubmit();
      form.requestSubmit();
      await new Promise((next) => setTimeout(next));
      return document.querySelector("#notices")!.textContent;
    });
    assert.doesNotMatch(notices, /refused/);
    await ben.locator("#notices").getByText(QUESTION).waitFor();
    await button(ben, "Vote").click();
    await button(dee, "Votar").click();
    assert.equal(await ada.locator(".vote").count(), 1);
  });

  await t.test("counts each person once", async () => {
    for (const page of [ada, ben, dee]) await choose(page, QUESTION, "North");
    await allSee(QUESTION, [3, 0]);
    await assert.rejects(tidemesh(member.state, "vote", "West"), /is no choice; there are: North, South/);
    await tidemesh(member.state, "vote", "south");
    await choose(ben, QUESTION, "South");
    await allSee(QUESTION, [2, 2]);
    await assertAccessible(ada);
    await assertSpanishAndWhole(dee, `${QUESTION} North South Ada Ben Cy Dee Relay`);
  });

  await t.test("outlasts the guests' host, and takes a ballot that was cast while it was down", async () => {
    await stop(relay.child, "SIGKILL");
    await choose(dee, QUESTION, "South");
    const flags = ["--relay", "--cap-kbps", "100000", "--listen", `${relay.address}:7400`];
    await startNode(t, relay.state, "join", ...flags);
    await allSee(QUESTION, [1, 3]);
  });

  await t.test("is closed and asked by a guest who chairs", async () => {
    await tidemesh(organiser.state, "chair", "appoint", "Ben");
    await choose(ben, QUESTION, "Close the vote");
    await ben.getByRole("dialog").getByRole("button", { name: "Close the vote" }).click();
    await cardOf(ada, QUESTION).getByText("Closed. 4 people voted.").waitFor();
    await assert.rejects(tidemesh(organiser.state, "vote", "1"), /that vote is closed/);
    assert.match(await tidemesh(organiser.state, "chair", "ballots"), /^"Dee",\w{64},no,"South",yes,\w{8}$/m);
    await assert.rejects(tidemesh(member.state, "chair", "ballots"), /only a chair/);
    await ben.locator("#question").fill("Lunch?");
    await button(ben, "Put it to the vote").click();
    await choose(dee, "Lunch?", "Abstain");
    await allSee("Lunch?", [0, 0, 1]);
  });

  await t.test("is asked from the command line, whose words stay text", async () => {
    const id = (await tidemesh(organiser.state, "chair", "ask", "[Which]", "[a,b]", "c")).trim();
    await choose(ben, "[Which]", "[a,b]");
    await allSee("[Which]", [1, 0]);
    await press(ben, "Votes");
    await tidemesh(organiser.state, "chair", "close-vote", id.slice(0, 8));
    await button(ben, "See the result").first().click();
    await cardOf(ben, "[Which]").getByText("Closed. 1 person voted.").waitFor();
  });

  await t.test("is announced whole on a phone, with a long address in it", async () => {
    const address = "https://example.org/planes/2027/traslado_del_deposito_buenaventura_tumaco.pdf";
    await dee.locator("#votes [data-action=close]").click();
    await tidemesh(organiser.state, "chair", "ask", address);
    await dee.locator("#notices").getByText(address).waitFor();
    await assertSpanishAndWhole(dee, `${QUESTION} Which Ada Ben Cy Dee Relay`);
  });
});
