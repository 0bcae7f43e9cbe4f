import type { Page } from "playwright-core";
import { button, type Person } from "./browser";

export async function open(
  page: Page,
  panel: "People" | "Chat" | "Chair" | "Devices" | "Health",
): Promise<void> {
  if (!(await page.locator(`#${panel.toLowerCase()}`).isVisible())) await press(page, panel);
}

/** Presses one of the meeting's controls, which on a phone may be under More. */
export async function press(page: Page, control: string): Promise<void> {
  await button(page, "Leave").waitFor();
  const isUnderMore = (await button(page, "More").isVisible()) && !(await button(page, control).isVisible());
  if (isUnderMore) await button(page, "More").click();
  await button(page, control).click();
}

/** Chooses from the options for one person. */
export async function order(chair: Page, { name }: Pick<Person, "name">, choice: string): Promise<void> {
  await open(chair, "People");
  await chair.locator("#people-list").getByLabel(`Options for ${name}`).click();
  await chair.locator("#person").getByRole("button", { name: choice, exact: true }).click();
}
