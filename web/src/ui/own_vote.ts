import type { Vote } from "../node/votes";
import { t } from "../words";
import { describeCopies } from "./copies";

/** The user's last press, until it is known to be counted. */
export interface Press {
  place: number;
  isAnswered: boolean;
  isTaken: boolean;
}

/** The answer to a press can come before the state that shows it. */
export const isSending = (press: Press | null): boolean => !!press && (!press.isAnswered || press.isTaken);

/** What has become of the user's own ballot. */
export function describeOwn(
  { own, closed, lacksLatest, unchecked }: Vote,
  press: Press | null,
  hasAllVotes: boolean,
  lacksMajority = false,
): string {
  const isRepeated = lacksLatest && !own?.final && !(closed && hasAllVotes);
  if (own?.state === "saving" && lacksMajority && !lacksLatest)
    return t("Pending: it is saved once enough members are here.");
  if (isSending(press) || own?.state === "saving" || isRepeated) return t("Sending…");
  const isMissing = lacksLatest || (press && press.place !== own?.choice);
  // A host that has died since may have passed it on to the chair.
  if (isMissing && unchecked) return t("It is not known here yet whether your vote is counted.");
  if (own?.state === "late") return t("Your vote came too late. It is not counted.");
  if (own?.state === "removed") return t("Your vote is not counted, because of a removal.");
  if (own?.lateChoice !== undefined) return t("Your change came too late, so your earlier vote stands.");
  if (isMissing)
    return t(own ? "Your change was not taken, so your earlier vote stands." : "Your vote was not taken.");
  if (!own) return "";
  if (closed) return t("Your vote is counted.");
  const change = t(
    own.final ? "You have changed it as often as one can." : "You can change it until the close.",
  );
  const taken = t("Saved. Your vote will be counted.");
  return [taken, change, describeCopies(own.copies)].filter(Boolean).join(" ");
}
