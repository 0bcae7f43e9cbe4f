// Words that are put into the page once, and still follow a change of language.

import { languageChanged, locale } from "./language";
import { isLabel, type Label, t } from "./translate";

type Source = Label | (() => string);

const SPOKEN_ATTRIBUTES = ["title", "placeholder", "aria-label"];
const sources = new WeakMap<Node, () => string>();

function bind<Kind extends Text | Attr>(node: Kind, source: Source): Kind {
  const words = typeof source === "string" ? (): string => t(source) : source;
  sources.set(node, words);
  node.nodeValue = words();
  return node;
}

export const live = (source: Source): Text => bind(new Text(), source);

export function liveAttribute(target: Element, name: string, source: Source): void {
  target.setAttributeNode(bind(document.createAttribute(name), source));
}

function* textsAndAttributes(): Generator<Text | Attr> {
  const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_ELEMENT | NodeFilter.SHOW_TEXT);
  for (let node = walker.nextNode(); node; node = walker.nextNode()) {
    if (node instanceof Element) yield* node.attributes;
    else yield node as Text;
  }
}

/** Call it before anything that a user wrote is in the page. */
export function translateDocument(): void {
  for (const node of textsAndAttributes()) {
    if (node instanceof Attr && !SPOKEN_ATTRIBUTES.includes(node.name)) continue;
    const written = node.nodeValue!.replace(/\s+/g, " ");
    const label = written.trim();
    if (isLabel(label)) bind(node, () => written.replace(label, t(label)));
  }
  document.documentElement.lang = locale.language;
  languageChanged.listen(() => {
    document.documentElement.lang = locale.language;
    for (const node of textsAndAttributes()) {
      const words = sources.get(node);
      if (words) node.nodeValue = words();
    }
  });
}
