import { languageChanged, live, liveAttribute } from "../words";
import { chooseLanguage, type Language, LANGUAGES, locale } from "../words/language";
import { translateDocument } from "../words/live";
import { element, setHidden } from "./dom";

function fill(select: HTMLSelectElement): void {
  for (const [lang, name] of Object.entries(LANGUAGES))
    select.append(Object.assign(new Option(name, lang), { lang }));
  liveAttribute(select, "aria-label", "Language");
  select.addEventListener("change", () => chooseLanguage(select.value as Language));
  const note = element(
    "p",
    "small-print",
    live("This translation was made by an AI model, and may have errors."),
  );
  select.closest(".card, .field")!.append(note);
  const show = (): void => {
    select.value = locale.language;
    setHidden(note, locale.language === "en");
  };
  languageChanged.listen(show);
  show();
}

/** Puts the page into the user's language, and lets them choose another in each of its parts. */
export function offerLanguages(): void {
  translateDocument();
  document.querySelectorAll<HTMLSelectElement>("select.language").forEach(fill);
}
