import type { Page } from "playwright-core";
import { button, type Person } from "./browser";

export async function open(page: Page, panel: "People" | "Chat" | "Chair"): Promise<void> {
  if ((await button(page, panel).getAttribute("aria-expanded")) !== "true") await button(page, panel).click();
}

/** Chooses from the options for one person. */
export async function order(chair: Page, { name }: Pick<Person, "name">, choice: string): Promise<void> {
  await open(chair, "People");
  await chair.locator("#people-list").getByLabel(`Options for ${name}`).click();
  await chair.locator("#person").getByRole("button", { name: choice, exact: true }).click();
}
