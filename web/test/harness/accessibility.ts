import assert from "node:assert/strict";
import axe from "axe-core";
import type { Page } from "playwright-core";

/** Checks what is shown against WCAG 2.2 AA as far as a program can, and that nothing sticks out sideways. */
export async function assertAccessible(page: Page): Promise<void> {
  await page.evaluate(axe.source);
  const faults = await page.evaluate(async () => {
    const tags = ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa", "wcag22aa"];
    const { violations } = await (Reflect.get(window, "axe") as typeof axe).run({ runOnly: tags });
    const outside = [...document.querySelectorAll("button, input, select, header > *")].filter(
      (each) => each.getBoundingClientRect().right > innerWidth + 1,
    );
    return [
      ...violations.map(({ help, nodes }) => `${help}: ${nodes[0]!.html}`),
      ...outside.map((each) => `Out of sight: ${each.outerHTML}`),
    ];
  });
  assert.deepEqual(faults, []);
}
