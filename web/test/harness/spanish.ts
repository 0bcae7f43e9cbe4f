import assert from "node:assert/strict";
import type { Browser, Page } from "playwright-core";
import { spanish } from "../../src/words/es";
import { chooseWholeGallery } from "./choices";
import { PATIENCE_MS } from "./patience";
import { installEar } from "./senses";

/** A blank tab of a phone that is set to Spanish. */
export async function spanishPhone(browser: Browser, scripts = [chooseWholeGallery]): Promise<Page> {
  const context = await browser.newContext({
    locale: "es-CO",
    permissions: ["camera", "microphone"],
    viewport: { width: 360, height: 660 },
  });
  context.setDefaultTimeout(PATIENCE_MS);
  for (const script of [installEar, ...scripts]) await context.addInitScript(script);
  return (await context.newPage()).on("pageerror", (error) => {
    throw error;
  });
}

// Keys, paths and addresses are in no language, nor are initials.
const wordsOf = (text: string): string[] =>
  text
    .replace(/\S*[\d/]\S*|\b[a-f]{8}\b/g, "")
    .toLowerCase()
    .match(/\p{L}{2,}/gu) ?? [];
const VOCABULARY = new Set(wordsOf(`${Object.values(spanish).join(" ")} English Español`));

/** Runs in the page. All that is shown or read out, and those of its texts that do not fit where they are. */
function survey(standIns: Record<string, string>): { texts: string[]; clipped: string[] } {
  const [texts, clipped]: [string[], string[]] = [[], []];
  for (const [selector, textContent] of Object.entries(standIns))
    Object.assign(document.querySelector(selector)!, { textContent, hidden: false });
  // A badge is meant to stick out of its button.
  const badges = [...document.querySelectorAll<HTMLElement>(".badge")];
  for (const { style } of badges) style.display = "none";
  for (const each of document.body.querySelectorAll<HTMLElement>("*")) {
    // The devices have their makers' names, and the months the browser's.
    if (!(each.closest("select") ?? each).checkVisibility() || each.matches("[id$=-device]:enabled *, time"))
      continue;
    for (const name of ["title", "placeholder", "aria-label", "aria-description", "data-short"])
      texts.push(each.getAttribute(name) ?? "");
    const own = [...each.childNodes]
      .flatMap((node) => (node instanceof Text ? node.data : []))
      .join(" ")
      .trim();
    texts.push(own);
    // The header's title and figures give way to its verdict, in every language.
    if (!(own || each.dataset.short) || each.closest(".unseen, select, #title, #headcount, #speaking"))
      continue;
    const { left, right } = each.getBoundingClientRect();
    const frame = (
      each.closest("dialog, .panel, .card, .tile, .more.open") ?? document.body
    ).getBoundingClientRect();
    const spills = each.scrollWidth > each.clientWidth + 1;
    const isCutShort =
      getComputedStyle(each).overflowY === "hidden" && each.scrollHeight > each.clientHeight + 2;
    if (spills || isCutShort || left < frame.left - 1 || right > Math.min(frame.right, innerWidth) + 1)
      clipped.push(own || each.dataset.short!);
  }
  for (const { style } of badges) style.display = "";
  return { texts, clipped };
}

/** `written` is all that the users have typed, their names too. `standIns` are texts to try, by selector. */
export async function assertSpanishAndWhole(
  page: Page,
  written: string,
  standIns: Record<string, string> = {},
): Promise<void> {
  const { texts, clipped } = await page.evaluate(survey, standIns);
  const isForeign = (word: string): boolean => !VOCABULARY.has(word) && !wordsOf(written).includes(word);
  assert.ok(texts.filter(Boolean).length > 3);
  assert.deepEqual(
    texts.filter((text) => wordsOf(text).some(isForeign)),
    [],
  );
  assert.deepEqual(clipped, []);
  assert.equal(await page.locator("html").getAttribute("lang"), "es");
}
