// A guest in Firefox. Run it with ./isolated.

import { test } from "node:test";
import { enter } from "./harness/browser";
import { launchFirefox } from "./harness/firefox";
import { guestLink, invitationOf, startMember } from "./harness/guests";
import { PATIENCE_MS } from "./harness/patience";

void test("Firefox gets into one meeting while it has another open", async (t) => {
  const browser = await (await launchFirefox(t)).newContext();
  browser.setDefaultTimeout(PATIENCE_MS);
  for (const title of ["Water", "Logistics"]) {
    const host = await startMember(t, "Ada", "host", "--title", title);
    const tab = await browser.newPage();
    await enter(tab, guestLink(await invitationOf(host)), "Fox");
    await tab.locator("#title", { hasText: title }).waitFor();
  }
});
