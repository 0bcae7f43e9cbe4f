import { hasReachedMeeting } from "../capture/company";
import type { Meeting } from "../meeting";
import { t } from "../words";
import { byId, setHidden, setText } from "./dom";

/** What stands in the place of the tiles while there is nobody to show. */
export function updateStageNote({ status, people, state }: Meeting): void {
  const isEmpty = !byId("stage").querySelector(".tile");
  setHidden(byId("stage-note"), !isEmpty);
  const isEntering = status && hasReachedMeeting(status, people) && state.standing === "catching_up";
  setText(byId("stage-note-title"), isEntering ? t("Coming in…") : t("Waiting for the meeting"));
}
