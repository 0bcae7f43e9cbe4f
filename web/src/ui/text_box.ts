import { asTyped, lettersOver } from "../text";
import { languageChanged, t } from "../words";
import { element, setText } from "./dom";

/**
 * Says under a box when its text is too long, and keeps its form from being sent. `maxlength` would cut what is
 * pasted without a word, and counts in another unit. Returns the check, for when a script has filled the box.
 */
export function limit(box: HTMLInputElement | HTMLTextAreaElement, maxBytes: number): () => void {
  const complaint = element("p", "complaint");
  complaint.role = "alert";
  (box.closest(".row, label") ?? box).after(complaint);
  const check = () => {
    const over = lettersOver(asTyped(box.value, box instanceof HTMLTextAreaElement), maxBytes);
    const words =
      over > 0 ? t("This is {n} letter too long.|This is {n} letters too long.", { n: over }) : "";
    // The browser's own words for this are in its language, and not the page's.
    const isBlank = box instanceof HTMLInputElement && (box.required || box.value) && !asTyped(box.value);
    box.setCustomValidity(isBlank ? t("Type more than spaces.") : words);
    setText(complaint, words);
  };
  box.addEventListener("input", check);
  languageChanged.listen(check);
  return check;
}
