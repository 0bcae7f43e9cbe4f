import assert from "node:assert/strict";
import { test } from "node:test";
import { Unsent } from "../src/guest/unsent";
import { BEN, browserOf, joinAs } from "./harness/browser";
import { open } from "./harness/chairing";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { startNode, stop } from "./harness/nodes";
import { eventually } from "./harness/patience";

test("a new host is told the newest message first, and again what it refused", async () => {
  const unsent = new Unsent();
  let told: number[] = [];
  const say = (stamp: number) => unsent.say(stamp, () => told.push(stamp));
  for (let stamp = 1; stamp <= 45; stamp++) {
    void say(stamp);
    unsent.takeReceipt("");
  }
  const last = say(46);
  unsent.loseHost();
  told = [];
  unsent.repeatAll();
  assert.equal(told[0], 46);
  assert.ok(told.length < 40);
  unsent.takeReceipt("");
  assert.equal(await last, true);

  assert.equal(unsent.takeReceipt("too fast"), false);
  for (let turn = 0; turn < 100; turn++) {
    unsent.takeReceipt("");
    unsent.repeatNext();
  }
  assert.equal(new Set(told).size, 46);
  assert.deepEqual(told.slice(46), [45]);
});

test("a guest's words stay in the box until a node has them, and one disk is not Sent", async (t) => {
  const host = await startMember(t, "Ada", "host", "--deadline-ms", "2000");
  const ben = await browserOf(t, BEN);
  await joinAs(ben, guestLink(await invitationOf(host)), BEN.name);
  await open(ben, "Chat");
  const box = ben.getByLabel("Write to everybody");
  const messages = ben.locator("#chat-list .message");
  await box.fill("Hello");
  // A page that has no host at that moment rightly keeps the words.
  await eventually("the box is empty", async () => {
    await box.press("Enter");
    return (await box.inputValue()) === "";
  });

  await box.fill("The bridge is down");
  await stop(host.child, "SIGKILL");
  await box.press("Enter");
  await ben.getByText("has gone").waitFor();
  assert.equal(await box.inputValue(), "The bridge is down");

  await startNode(t, host.state, "host", "--listen", "203.0.113.1:7400", "--cap-kbps", "100000");
  // If the page knew that it had no host, it has not sent them. Otherwise this changes nothing.
  await eventually("the box is empty", async () => {
    await box.press("Enter");
    return (await box.inputValue()) === "";
  });
  await messages.getByText("The bridge is down").waitFor();
  assert.equal(await messages.count(), 2);
  assert.equal(await ben.locator('#chat [data-state="sent"]').count(), 0);
});

test("a message that a lost host may have taken is not given back to be sent again", async () => {
  const unsent = new Unsent();
  let sends = 0;
  const taken = unsent.say(1, () => sends++);
  unsent.loseHost();
  unsent.repeatAll();
  unsent.takeReceipt("this node is still catching up");
  unsent.repeatNext();
  unsent.takeReceipt("");
  assert.equal(await taken, true, "its words stay in the box");
  assert.equal(sends, 3);
});
