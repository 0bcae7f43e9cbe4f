// What a user has typed or signed outlasts the tab. Run it with ./isolated.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import type { Vote } from "../src/node/votes";
import { button, enter, launch, openTab } from "./harness/browser";
import { open, press } from "./harness/chairing";
import { guestLink, invitationOf, type MemberNode, spoilNetwork, startMember } from "./harness/guests";
import { startNode, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

interface Call {
  chair: MemberNode;
  /** The node that Gil's page goes to. */
  node: MemberNode;
  link: string;
  address: string;
  page: Page;
}

const printed = ({ state }: MemberNode, ...command: string[]): Promise<string> =>
  tidemesh(state, ...command).catch(({ stdout }: { stdout: string }) => stdout);

async function gather(t: TestContext, kind: string, role: string): Promise<Call> {
  const chair = await startMember(t, "Ada", "host", "--deadline-ms", "2000", "--guests", "0");
  const link = await invitationOf(chair);
  const node = await startMember(t, "Ben", "join", link);
  const address = kind === "guest" ? guestLink(link) : node.page;
  const page = await openTab(await launch(t));
  await enter(page, address, "Gil");
  await eventually("the chair knows Gil", async () =>
    (await printed(chair, "chair", "show", "--json")).includes("Gil"),
  );
  await tidemesh(chair.state, "chair", role, "Gil");
  return { chair, node, link, address, page };
}

async function comeAgain({ page, address }: Call): Promise<Page> {
  const next = await page.context().newPage();
  await enter(next, address, "Gil");
  return next;
}

async function comesToRead({ chair }: Call, lines: string[]): Promise<void> {
  let transcript = "";
  const texts = (): string[] =>
    (JSON.parse(transcript || "[]") as { text: string }[]).map(({ text }) => text);
  await eventually("the transcript has the last line", async () => {
    transcript = await printed(chair, "transcript", "--json");
    return texts().includes(lines.at(-1)!);
  });
  assert.deepEqual(texts(), lines);
  assert.doesNotMatch(await printed(chair, "transcript"), /missing/);
}

async function type(page: Page, words: string): Promise<void> {
  await page.locator("#caption-text").waitFor();
  await page.locator("#caption-text").pressSequentially(words);
}

const shows = (page: Page, hasText: string): Promise<void> =>
  page.locator("#caption-lines .caption", { hasText }).waitFor();

for (const kind of ["member", "guest"]) {
  void test(`a ${kind}'s open line is saved as its tab is closed`, async (t) => {
    const call = await gather(t, kind, "captioner");
    await type(call.page, "One.\nThe bridge");
    await shows(call.page, "The bridge");
    await type(call.page, " is down");
    await call.page.close();
    await comesToRead(call, ["One.", "The bridge is down"]);
    await type(await comeAgain(call), "Three.\n");
    await comesToRead(call, ["One.", "The bridge is down", "Three."]);
  });

  void test(`what a ${kind} has typed during a break is sent by the next tab`, async (t) => {
    const call = await gather(t, kind, "captioner");
    const { page, node } = call;
    await type(page, "One.\n");
    await comesToRead(call, ["One."]);
    await stop(node.child, "SIGKILL");
    await page.locator("#summary", { hasText: "Not connected" }).waitFor();
    await type(page, "Two.\nStill open");
    const asked = page.waitForEvent("dialog");
    await page.close({ runBeforeUnload: true });
    await Promise.all([page.waitForEvent("close"), (await asked).accept()]);
    const { page: address } = await startNode(t, node.state, "join", "--listen", `${node.address}:7400`);
    const port = (each: string): string => new URL(each).port;
    if (kind === "member") assert.equal(port(address), port(call.address));
    await comeAgain(call);
    await comesToRead(call, ["One.", "Two.", "Still open"]);
  });
}

void test("a lobby says that captions are unsent, and a new tab has the way to the transcript", async (t) => {
  const call = await gather(t, "member", "captioner");
  const { page, node, chair } = call;
  await page.locator("#caption-text").waitFor();
  await stop(node.child, "SIGKILL");
  await type(page, "One.\nTwo.\n");
  await page.close();
  await startNode(t, node.state, "join", "--listen", `${node.address}:7400`);
  const next = await page.context().newPage();
  await next.goto(call.address);
  await next.getByText("Your last captions may not have arrived.").waitFor();
  await enter(next, call.address, "Gil");
  await comesToRead(call, ["One.", "Two."]);

  await tidemesh(chair.state, "chair", "captioner");
  const latecomer = await openTab(await launch(t));
  await enter(latecomer, chair.page, "Ada");
  await press(latecomer, "Show captions");
  const saved = latecomer.waitForEvent("download");
  await latecomer.locator("#caption-save").click();
  assert.match(await readFile(await (await saved).path(), "utf8"), /One\..*Two\./s);
});

void test("a second tab ends no line of the first, until that has crashed", async (t) => {
  const call = await gather(t, "member", "captioner");
  const { page, node } = call;
  await type(page, "We need 15");
  const second = await comeAgain(call);
  await shows(second, "We need 15");
  await type(page, "00 litres");
  await shows(second, "We need 1500 litres");
  assert.equal(await printed(call.chair, "transcript"), "");
  node.child.kill("SIGSTOP");
  await type(page, " a day");
  await page.goto("chrome://crash").catch(() => "");
  node.child.kill("SIGCONT");
  await comesToRead(call, ["We need 1500 litres a day"]);
});

void test("a guest's second tab sends what the first has typed during a break", async (t) => {
  const call = await gather(t, "guest", "captioner");
  await call.page.locator("#caption-text").waitFor();
  await stop(call.node.child, "SIGKILL");
  await type(call.page, "One.\nStill open");
  // This tab finds no host again.
  await call.page.evaluate(
    () => (RTCPeerConnection.prototype.setRemoteDescription = (): Promise<void> => new Promise(() => 0)),
  );
  await startMember(t, "Cy", "join", call.link);
  await comeAgain(call);
  await comesToRead(call, ["One.", "Still open"]);
});

void test("one who is replaced meanwhile is shown the words of the closed tab", async (t) => {
  const call = await gather(t, "guest", "captioner");
  await call.page.locator("#caption-text").waitFor();
  await stop(call.node.child, "SIGKILL");
  await type(call.page, "Never saved");
  await call.page.close();
  await tidemesh(call.chair.state, "chair", "captioner");
  await startMember(t, "Cy", "join", call.link);
  await (await comeAgain(call)).getByText(/may not be in the transcript: .?Never saved/).waitFor();
});

void test("a guest chair's order outlasts its tab and the only host that had it", async (t) => {
  const call = await gather(t, "guest", "appoint");
  const { page, node, chair } = call;
  await open(page, "Chair");
  await spoilNetwork(t, `ip saddr ${node.address} ip daddr 203.0.113.0/24 drop`);
  await page.locator("#meeting-title").fill("Flooded");
  await page.keyboard.press("Enter");
  await page.getByText("Flooded").filter({ visible: true }).first().waitFor();
  await stop(node.child, "SIGKILL");
  await page.close();
  const hasIt = async (): Promise<boolean> => (await printed(chair, "chair", "show")).includes("Flooded");
  assert.ok(!(await hasIt()));
  await startMember(t, "Cy", "join", call.link);
  await comeAgain(call);
  await eventually("the chair's node has it", hasIt);
});

void test("a guest's file that went with its host leaves no gap in the chat", async (t) => {
  const call = await gather(t, "guest", "appoint");
  const { page, node, chair } = call;
  await open(page, "Chat");
  await spoilNetwork(t, `ip saddr ${node.address} ip daddr 203.0.113.0/24 drop`);
  const file = { name: "map.txt", mimeType: "text/plain", buffer: Buffer.from("Flooded") };
  await page.locator("#chat-picker").setInputFiles(file);
  await page.locator("#chat-list").getByText("map.txt").waitFor();
  await page.locator("#chat-text").fill("Here is the map");
  await page.keyboard.press("Enter");
  await page.locator("#chat-list").getByText("Here is the map").waitFor();
  await stop(node.child, "SIGKILL");
  await page.close();
  await startMember(t, "Cy", "join", call.link);
  const next = await comeAgain(call);
  await open(next, "Chat");
  await next.getByRole("button", { name: "Send: map.txt" }).click();
  await eventually("the chat has both", async () => {
    const chat = await printed(chair, "chat", "--saved");
    return chat.includes("Here is the map") && chat.includes("map.txt");
  });
  assert.match(await tidemesh(chair.state, "chat"), /Here is the map/);
  await eventually("no number is left out", async () =>
    /"chat_complete":true/.test(await tidemesh(chair.state, "chair", "show", "--json")),
  );
  assert.doesNotMatch(await tidemesh(chair.state, "chair", "show", "--json"), /chat_missed/);
});

for (const isClosedAgain of [false, true]) {
  const fate = isClosedAgain ? "overturns no other close" : "closes a vote that is still open";
  void test(`a guest chair's close that died with its host ${fate}`, async (t) => {
    const call = await gather(t, "guest", "appoint");
    const { page, node, chair } = call;
    await tidemesh(chair.state, "chair", "ask", "Where to?", "north", "south");
    const result = async (): Promise<Vote> => JSON.parse(await printed(chair, "vote", "--json")) as Vote;
    const { id } = await result();
    await press(page, "Votes");
    await button(page, "Close the vote").click();
    await spoilNetwork(t, `ip saddr ${node.address} ip daddr 203.0.113.0/24 drop`);
    await page.locator("#confirm").getByRole("button", { name: "Close the vote" }).click();
    // Its host reaches no majority of the keepers.
    await page.getByText("Close it all the same?").waitFor();
    await page.locator("#confirm").getByRole("button", { name: "Close the vote" }).click();
    await page.locator(".vote").getByRole("button", { name: "Close the vote" }).waitFor({ state: "hidden" });
    // Once the chair's node has this, it has been shown whatever else the page had kept.
    await open(page, "Chair");
    await page.locator("#meeting-title").fill("Flooded");
    await page.keyboard.press("Enter");
    await page.getByText("Flooded").filter({ visible: true }).first().waitFor();
    await stop(node.child, "SIGKILL");
    await page.close();
    assert.ok(!(await result()).closed);
    if (isClosedAgain) {
      await printed(chair, "vote", "north");
      await tidemesh(chair.state, "chair", "close-vote", id, "--now");
    }
    await startMember(t, "Cy", "join", call.link);
    await comeAgain(call);
    await eventually("the title has come", async () => (await printed(chair, "chair", "show")).includes("Flooded"));
    await eventually("it is closed", async () => !!(await result()).closed);
    const { counts, disputed } = await result();
    assert.deepEqual([counts, disputed], [[Number(isClosedAgain), 0], undefined]);
  });
}
