/** What somebody pastes into the chat, and what the others should read. */
export const PASTED: [string, string][] = [
  ["Goma\t12\t300\r\nBukavu\t7\t150", "Goma\t12\t300\nBukavu\t7\t150"],
  ["Call \u202a+254 700 000000\u202c or \u2066112\u2069", "Call +254 700 000000 or 112"],
  ["one\u2028two\vthree", "one\ntwo\nthree"],
  ["نام\u200cخانوادگی\u200f 👩\u200d⚕️", "نام\u200cخانوادگی\u200f 👩\u200d⚕️"],
];
