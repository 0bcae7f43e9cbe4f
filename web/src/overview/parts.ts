// What the overview's views are made of.

import type { Tone } from "../news";
import { element } from "../ui/dom";

export function toned(tone: Tone | "plain", made: HTMLElement): HTMLElement {
  made.dataset.tone = tone;
  return made;
}

export const verdictBox = (tone: Tone | "plain", title: string, detail: string): HTMLElement =>
  toned(tone, element("div", "verdict", element("b", "", title), element("p", "", detail)));

export const section = (title: string | Text, ...content: HTMLElement[]): HTMLElement =>
  element("section", "", element("h3", "", title), ...content);

export function meter(share: number): HTMLElement {
  const filled = element("div");
  filled.style.setProperty("--share", Math.min(share, 1).toFixed(3));
  return element("div", "bar", filled);
}

/** Replaces only the parts that differ, so that the rest can be read and selected in peace. */
export function redraw(parent: HTMLElement, parts: HTMLElement[]): void {
  parts.forEach((part, place) => {
    const shown = parent.children[place];
    if (!shown) parent.append(part);
    else if (!shown.isEqualNode(part)) shown.replaceWith(part);
  });
  while (parent.children.length > parts.length) parent.lastElementChild!.remove();
}
