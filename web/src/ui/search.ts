/** So that "jose" finds José. */
export const plain = (text: string): string => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

// The alphabets with cases and accents end here.
const LAST_LETTER = 0x1fff;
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
