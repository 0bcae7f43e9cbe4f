// What a guest's page shows as saved outlasts its host's disk. Run it with ./isolated.

import assert from "node:assert/strict";
import { readdirSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { button, enter, launch, openTab } from "./harness/browser";
import { open, order, press } from "./harness/chairing";
import { guestLink, invitationOf, type MemberNode, spoilNetwork, startMember } from "./harness/guests";
import { program, startNode, stop, tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";

interface Call {
  page: Page;
  link: string;
  host: MemberNode;
  /** Three, whose disks are slow, and who take no guests. */
  others: MemberNode[];
}

interface Item {
  role?: "appoint" | "captioner";
  /** Ends once the page has confirmed it. */
  hand: (call: Call) => Promise<void>;
  isAt: (state: string) => Promise<boolean>;
}

const printed = (state: string, ...command: string[]): Promise<string> =>
  tidemesh(state, ...command).catch(({ stdout }: { stdout: string }) => stdout);

const prints =
  (words: RegExp, ...command: string[]) =>
  async (state: string): Promise<boolean> =>
    words.test(await printed(state, ...command));

async function write(page: Page, box: string, words: string): Promise<void> {
  await page.locator(box).fill(words);
  await page.keyboard.press("Enter");
}

/** A page keeps each order that it has signed until it takes that for saved. */
const letsGoOfItsOrders = (page: Page): Promise<unknown> =>
  page.waitForFunction(() => localStorage.getItem("guestSatchels")?.includes('"orders":[]'));

/** Does that while one member is paused, and ends once the page has taken back its warning. */
async function withOneCopyLate(
  { page, others }: Call,
  warning: string,
  act: () => Promise<void>,
): Promise<void> {
  const late = others[0]!.child;
  late.kill("SIGSTOP");
  try {
    await act();
    await page.locator(warning).getByText("Saved on only 3 computers so far.").waitFor();
  } finally {
    late.kill("SIGCONT");
  }
  await page.locator(warning).waitFor({ state: "hidden" });
}

const ITEMS: Record<string, Item> = {
  ballot: {
    async hand({ page }) {
      await press(page, "Votes");
      await page.getByRole("button", { name: "south" }).click();
      await page.getByText(/^Saved\..* until the close\.$/).waitFor();
    },
    isAt: prints(/\[0,1\]/, "vote", "--json"),
  },
  "file, with its message": {
    async hand({ page }) {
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
  "caption, which few had at first,": {
    role: "captioner",
    hand: (call) =>
      withOneCopyLate(call, "#caption-copies", () => write(call.page, "#caption-text", "Flooded")),
    isAt: prints(/Flooded/, "transcript"),
  },
  "order, which few had at first,": {
    role: "appoint",
    async hand(call) {
      await open(call.page, "Chair");
      await withOneCopyLate(call, "#order-copies", () => write(call.page, "#meeting-title", "Flooded"));
    },
    isAt: prints(/Flooded/, "chair", "show", "--json"),
  },
  lock: {
    role: "appoint",
    async hand({ page }) {
      await open(page, "Chair");
      await page.getByLabel("Locked").click();
      await letsGoOfItsOrders(page);
    },
    isAt: prints(/"door":"locked"/, "chair", "show", "--json"),
  },
  "removal of another": {
    role: "appoint",
    async hand({ page, link }) {
      await enter(await openTab(page.context().browser()!), guestLink(link), "Eve");
      await order(page, { name: "Eve" }, "Remove from the meeting");
      await button(page, "Remove").click();
      await letsGoOfItsOrders(page);
    },
    isAt: prints(/"removed":\[[^\]]*"Eve"/, "chair", "show", "--json"),
  },
  question: {
    role: "appoint",
    async hand({ page }) {
      await press(page, "Votes");
      await page.locator("#question").fill("Lunch?");
      await button(page, "Put it to the vote").click();
      await eventually("the form is empty", async () => !(await page.locator("#question").inputValue()));
    },
    isAt: prints(/Lunch\?/, "vote", "--json"),
  },
  "close of a vote": {
    role: "appoint",
    async hand({ page }) {
      await press(page, "Votes");
      await button(page, "Close the vote").click();
      await page.getByRole("dialog").getByRole("button", { name: "Close the vote" }).click();
      await letsGoOfItsOrders(page);
    },
    isAt: prints(/"closed"/, "vote", "--json"),
  },
};

async function gather(t: TestContext, role: Item["role"]): Promise<Call> {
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
    await eventually("a member has the question", () => prints(/Where/, "vote")(state));
  const page = await openTab(await launch(t));
  await enter(page, guestLink(link), "Gil");
  if (role) {
    await eventually("the host knows the guest", () => prints(/Gil/, "chair", "show", "--json")(host.state));
    await tidemesh(host.state, "chair", role, "Gil");
  }
  return { page, link, host, others };
}

for (const [name, { role, hand, isAt }] of Object.entries(ITEMS))
  void test(`a guest's ${name} is on three disks besides its host's`, async (t) => {
    const call = await gather(t, role);
    const { page, host, others } = call;
    await hand(call);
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

// Both show before they are saved.
const SHOWN: Record<string, Item> = {
  caption: {
    role: "captioner",
    async hand({ page }) {
      await write(page, "#caption-text", "Flooded");
      await page.locator('#caption-lines [aria-hidden="false"]', { hasText: "Flooded" }).waitFor();
    },
    isAt: prints(/Flooded/, "transcript"),
  },
  order: {
    role: "appoint",
    async hand({ page }) {
      await open(page, "Chair");
      await write(page, "#meeting-title", "Flooded");
      await page.getByText("Flooded").filter({ visible: true }).first().waitFor();
    },
    isAt: prints(/Flooded/, "chair", "show", "--json"),
  },
};

for (const [name, { role, hand, isAt }] of Object.entries(SHOWN))
  void test(`a guest's ${name} that its page has shown outlasts the only disk that had it`, async (t) => {
    const call = await gather(t, role);
    const { host, others } = call;
    const spare = await startMember(t, "Fay", "join", call.link, "--relay");
    // The link names only the host, so the spare must be in before the cut.
    await eventually("the spare is in", async () => {
      const { links } = JSON.parse(await tidemesh(spare.state, "status", "--json")) as { links: number };
      return links > others.length && prints(/Where/, "vote")(spare.state);
    });
    await spoilNetwork(t, `ip saddr ${host.address} ip daddr 203.0.113.0/24 drop`);
    await hand(call);
    await stop(host.child, "SIGKILL");
    rmSync(host.state, { recursive: true });
    for (const { state } of [spare, ...others]) await eventually("a member has it", () => isAt(state));
  });
