// Text as people type and paste it, in any script.

import { utf8 } from "./node/bytes";

/** Of a name, and of the meeting's title. */
export const MAX_NAME_BYTES = 64;
export const MAX_MESSAGE_BYTES = 1000;

const FROM_THE_RIGHT = /[\u0590-\u08ff\u200f\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;

/**
 * What the meeting takes, with all that a reader would miss. It follows `as_typed` in src/base/text.h, since a
 * guest signs its own words. A control character cannot be seen in a box, so here it becomes a space.
 */
export function asTyped(text: string, severalLines = false): string {
  const numberMark = severalLines && FROM_THE_RIGHT.test(text) ? "\u200e" : "";
  const plain = text
    .replace(/\p{Surrogate}/gu, "\ufffd") // Node.js 18 has no toWellFormed()
    .replace(/[\u202a\u202d\u2066\u2068](?=[+(\d])/g, numberMark)
    .replace(/[\u202a-\u202e\u2066-\u2069]/g, "")
    .replace(/\r\n|[\v\f\r\u0085\u2028\u2029]/g, "\n")
    .replace(severalLines ? /[^\P{Cc}\n\t]/gu : /\p{Cc}/gu, " ");
  return plain.trim();
}

const lettersOf = (text: string) => Array.from(new Intl.Segmenter().segment(text), ({ segment }) => segment);

/** How many letters must go from its end for it to fit. A letter takes one byte in English, and three in Amharic. */
export function lettersOver(text: string, maxBytes: number): number {
  let excess = utf8(text).length - maxBytes;
  if (excess <= 0) return 0;
  const letters = lettersOf(text);
  let over = 0;
  for (; excess > 0; over++) excess -= utf8(letters.pop()!).length;
  return over;
}

/** The first letters of the first two words that have any. */
export function initialsOf(name: string): string {
  const firsts = name.split(/\s+/).flatMap((word) => word.match(/[\p{L}\p{N}]\p{M}*/u) ?? []);
  return firsts.slice(0, 2).join("").toUpperCase() || (lettersOf(name)[0] ?? "");
}

/** For a name inside a sentence. One that is written from the right would draw the words beside it into itself. */
export const isolated = (name: string): string => (FROM_THE_RIGHT.test(name) ? `\u2068${name}\u2069` : name);

// Chinese, Japanese and Thai put no space after an address, and Korean none before a particle.
const UNSPACED = String.raw`\p{sc=Han}\p{scx=Katakana}\p{sc=Hangul}\p{sc=Thai}`;
// Marks that turn the direction of writing, which are among \p{C}, could make an address look like another.
const NEVER = String.raw`\s<>"\x60\p{C}\p{Ps}\p{Pe}\p{Pi}\p{Pf}\p{sc=Hiragana}\u3000-\u303f\uff01-\uff65،؛؟…`;
const PLAIN = `[^${NEVER}${UNSPACED}]`;
// So their letters count only where they begin a part of it, as in /wiki/東京. Brackets count in pairs.
const PIECE = String.raw`${PLAIN}|(?<=[/=#_])[${UNSPACED}]+|\(${PLAIN}*\)|\[${PLAIN}*\]`;
// A phone's keyboard begins a message with a capital.
const ADDRESS = new RegExp(`([Hh]ttps?://(?:${PIECE})+(?<![.,;:!?'*]))`, "u");

/** Cuts text into plain parts and web addresses. An address leaves out the punctuation of its sentence. */
export function splitLinks(text: string): { text: string; link: boolean }[] {
  return text
    .split(ADDRESS)
    .map((part, i) => ({ text: part, link: i % 2 === 1 }))
    .filter((part) => part.text);
}

const DIGIT = "[0-9٠-٩۰-۹]";
// It begins with a plus or with an area's zero, which a date and a list of amounts do not.
const TELEPHONE = new RegExp(
  String.raw`(?<!${DIGIT}[ .,-]?)(\(?(?:\+${DIGIT}|[0٠۰]${DIGIT}{2})(?:\)?[ \u00a0-]?\(?${DIGIT}){6,14})`,
  "u",
);

/** Picks out telephone numbers, whose groups a line that is written from the right would turn round. */
export const splitNumbers = (text: string): { text: string; number: boolean }[] =>
  text.split(TELEPHONE).map((part, i) => ({ text: part, number: i % 2 === 1 }));
