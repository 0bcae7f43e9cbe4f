import { test } from "node:test";
import { ADA, BEN, browserOf, button, enter } from "./harness/browser";
import { invitationOf, spoilNetwork, startMember } from "./harness/guests";
import { tidemesh } from "./harness/nodes";
import { eventually } from "./harness/patience";
import { hears } from "./harness/senses";

test("a member whose line passes only small datagrams is told whom it cannot hear", async (t) => {
  const host = await startMember(t, ADA.name, "host", "--deadline-ms", "2000");
  const member = await startMember(t, BEN.name, "join", await invitationOf(host));
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, member.page, BEN.name)]);
  await button(ada, "Unmute").click();
  await hears(ben, ADA);

  const complaint = ben.locator('#summary[data-tone="bad"]').getByText("Cannot hear Ada");
  await t.test("while that lasts", async (narrow) => {
    await spoilNetwork(narrow, `ip daddr ${member.address} meta l4proto udp meta length > 140 drop`);
    await complaint.waitFor();
  });
  await t.test("and no longer", async () => {
    await hears(ben, ADA);
    await complaint.waitFor({ state: "hidden" });
  });
});

test("with Audio only a member can spare its upload too, until it wants video again", async (t) => {
  const host = await startMember(t, ADA.name, "host", "--deadline-ms", "2000");
  const member = await startMember(t, BEN.name, "join", await invitationOf(host));
  const [ada, ben] = await Promise.all([browserOf(t, ADA), browserOf(t, BEN)]);
  await Promise.all([enter(ada, host.page, ADA.name), enter(ben, member.page, BEN.name)]);
  const capIs = (kbps: number) =>
    eventually(
      `the cap is ${kbps}`,
      async () => JSON.parse(await tidemesh(member.state, "status", "--json")).cap_kbps === kbps,
    );
  const choose = async (audioOnly: boolean) => {
    await button(ben, "Devices").click();
    await ben.locator("#audio-only").setChecked(audioOnly);
  };

  await choose(true);
  await button(ben, "Limit it").click();
  await capIs(300);
  await button(ben, "Unmute").click();
  await hears(ada, BEN);

  await ben.reload();
  await choose(false);
  await capIs(100_000);
});
