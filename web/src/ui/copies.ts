import { t } from "../words";

/** How far something has come that fewer than three other members have. Nothing if three have it. */
export function describeCopies(copies: number | undefined): string {
  if (copies === undefined) return "";
  return t("Saved on only {n} computer so far.|Saved on only {n} computers so far.", { n: copies + 1 });
}
