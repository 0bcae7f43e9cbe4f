// Every word of the pages. The code says each phrase in English, and es/ is the catalogue: see docs/languages.md.

export { dateTime, languageChanged, list, number, timeOfDay } from "./language";
export { live, liveAttribute } from "./live";
export { fromNode, type Label, type Phrase, t } from "./translate";
