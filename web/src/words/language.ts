// Which language the page speaks, and how that writes numbers, lists and dates.

import { recall, remember } from "../memory";
import { Signal } from "../signal";

/** Each by its own name, so that somebody who cannot read the page can find theirs. */
export const LANGUAGES = { en: "English", es: "Español" } as const;
export type Language = keyof typeof LANGUAGES;

const languageOf = (tag: string): string => tag.split("-")[0]!.toLowerCase();
const isKnown = (language: string): language is Language => Object.hasOwn(LANGUAGES, language);
const preferred: readonly string[] = globalThis.navigator?.languages ?? [];

interface Locale {
  language: Language;
  counts: Intl.NumberFormat;
  measures: Intl.NumberFormat;
  plurals: Intl.PluralRules;
  lists: Intl.ListFormat;
  /** Undefined for the browser's own. */
  dates: string | undefined;
}

function localeOf(language: Language): Locale {
  // Mexico writes 1,500.5 and Colombia 1.500,5.
  const regional = preferred.find((tag) => languageOf(tag) === language && /^\w\w-(\w\w|\d{3})$/.test(tag));
  const tag = regional ?? language;
  return {
    language,
    counts: new Intl.NumberFormat(tag),
    measures: new Intl.NumberFormat(tag, { useGrouping: false }),
    plurals: new Intl.PluralRules(tag),
    lists: new Intl.ListFormat(tag),
    // Somebody who reads English for want of their own language keeps their own clock and calendar.
    dates: language === "en" && !isKnown(languageOf(preferred[0] ?? "")) ? undefined : tag,
  };
}

export let locale = localeOf([recall("language") ?? "", ...preferred.map(languageOf)].find(isKnown) ?? "en");
export const languageChanged = new Signal();

export function chooseLanguage(language: Language): void {
  remember("language", language);
  locale = localeOf(language);
  languageChanged.raise();
}

export const number = (n: number): string => locale.counts.format(n);
export const list = (items: string[]): string => locale.lists.format(items);
export const dateTime = (ms: number): string =>
  new Date(ms).toLocaleString(locale.dates, { dateStyle: "medium", timeStyle: "short" });
export const timeOfDay = (ms: number): string =>
  new Date(ms).toLocaleString(locale.dates, { timeStyle: "short" });
