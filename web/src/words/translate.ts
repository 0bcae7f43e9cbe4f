import { spanish } from "./es";
import { type Language, locale } from "./language";

/** Something that the page says, in English. Only what every catalogue has is one. */
export type Phrase = keyof typeof spanish;

const CATALOGUES: Record<Language, Record<Phrase, string> | null> = { en: null, es: spanish };

type Holes<Text> = Text extends `${string}{${infer Name}}${infer Rest}` ? Name | Holes<Rest> : never;
type Values<Text> = [Holes<Text>] extends [never]
  ? []
  : [values: { [Name in Holes<Text>]: Name extends "n" ? number : string | number }];

/** A phrase with no holes. */
export type Label = Exclude<Phrase, `${string}{${string}`>;

// Tells apart two uses of one English word, as in "Chair#role".
const SENSE = /#\w+$/;
const HOLE = /\{(\w+)\}/g;

export const isLabel = (text: string): text is Label => Object.hasOwn(spanish, text) && !text.includes("{");

function say(phrase: Phrase, values: Record<string, string | number> = {}): string {
  const [one, other = one] = (CATALOGUES[locale.language]?.[phrase] ?? phrase.replace(SENSE, "")).split("|");
  const form = other === one || locale.plurals.select(Number(values.n)) === "one" ? one! : other!;
  return form.replace(HOLE, (_, name: string) => {
    const value = values[name]!;
    return typeof value === "number" ? (name === "n" ? locale.counts : locale.measures).format(value) : value;
  });
}

/** The phrase in the user's language. The count `n` chooses between the forms of "{n} vote|{n} votes". */
export const t = <Text extends Phrase>(phrase: Text, ...[values]: Values<Text>): string =>
  say(phrase, values);

// No message of a node's is longer, and matching takes time.
const LONGEST_MESSAGE = 600;

let patterns: [Phrase, RegExp][] | undefined;

/** The most telling first. */
function makePatterns(): [Phrase, RegExp][] {
  const fixedLetters = (phrase: Phrase): number => phrase.replace(HOLE, "").length;
  return (Object.keys(spanish) as Phrase[])
    .filter((phrase) => phrase.includes("{") && !phrase.includes("|"))
    .sort((a, b) => fixedLetters(b) - fixedLetters(a))
    .map((phrase) => [
      phrase,
      RegExp(`^${phrase.replace(/[$()*+.?[\\\]^]/g, "\\$&").replace(HOLE, "(.*?)")}$`),
    ]);
}

/**
 * Translates a message that came in English, by the phrase that it fits. A hole called `why` or `what` holds another
 * such message; any other holds a name or a number, which stays as it is. So does a message that fits no phrase.
 */
export function fromNode(message: string): string {
  if (isLabel(message)) return say(message);
  if (locale.language === "en" || message.length > LONGEST_MESSAGE) return message;
  for (const [phrase, pattern] of (patterns ??= makePatterns())) {
    const parts = pattern.exec(message);
    if (!parts) continue;
    const values = [...phrase.matchAll(HOLE)].map(([, name], place): [string, string] => {
      const part = parts[place + 1]!;
      return [name!, name === "why" || name === "what" ? fromNode(part) : part];
    });
    return say(phrase, Object.fromEntries(values));
  }
  return message;
}
