// What Unicode does not split into a letter and a mark. A phone's keyboard curls an apostrophe by itself.
const ALIKE = { "'": "‘’ʻʼ", b: "ɓ", d: "đɗ", h: "ħ", i: "ı", k: "ƙ", l: "ł", o: "ø", σ: "ς" };
const BASES = new Map(Object.entries(ALIKE).flatMap(([base, all]) => [...all].map((each) => [each, base])));

/** So that "jose" finds José. */
export const plain = (text: string): string =>
  text
    .normalize("NFD")
    .replace(/\p{M}/gu, "")
    .toLowerCase()
    .replace(/\P{ASCII}/gu, (letter) => BASES.get(letter) ?? letter);

// The alphabets with cases and accents, and the apostrophes, end here.
const LAST_LETTER = 0x2019;
const MOST_LETTERS = 64;
const variants = new Map<string, string>();

/** For each letter, all that pass for it. A node, which has no tables of Unicode, searches by these. */
export function lettersOf(query: string): string[] {
  if (query && variants.size === 0) {
    for (let code = 0x20; code <= LAST_LETTER; code++) {
      const letter = String.fromCodePoint(code);
      const base = plain(letter);
      if (base) variants.set(base, (variants.get(base) ?? "") + letter);
    }
  }
  return [...query.normalize("NFC")]
    .slice(0, MOST_LETTERS)
    .map((letter) => variants.get(plain(letter)) ?? letter);
}
