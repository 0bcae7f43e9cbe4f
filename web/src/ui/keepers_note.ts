import type { Meeting } from "../meeting";
import type { MeetingState } from "../node/model";
import { isolated } from "../text";
import { dateTime, list, t } from "../words";
import { confirm } from "./confirm";
import { byId, setHidden, setText } from "./dom";

function whoMustCome({ keepers = [], keepersNeeded, mustCome }: MeetingState): string {
  if (!mustCome) return "";
  if (!keepersNeeded) return t("Messages and votes are pending until the organiser has met another member.");
  const names = list(
    keepers.filter(({ here }) => !here).map(({ id, name }) => isolated(name) || id.slice(0, 8)),
  );
  return t(
    "New messages and votes are pending until {n} of these is here: {names}.|New messages and votes are pending until {n} of these are here: {names}.",
    { n: keepersNeeded, names },
  );
}

/** Says who must come while no majority of the keepers is here, and lets the organiser carry on without them. */
export class KeepersNote {
  constructor(private readonly meeting: Meeting) {
    byId("carry-on").addEventListener("click", async () => {
      const consequence = t(
        "Do this only if they will not come again. What only they have saved may be missing, and the record says so for good.",
      );
      if (await confirm(t("Carry on without them?"), consequence, t("Carry on")))
        meeting.act({ do: "carry_on" });
    });
  }

  update(): void {
    const { state } = this.meeting;
    const pending = whoMustCome(state);
    for (const note of document.querySelectorAll(".keepers-note")) {
      setText(note, pending);
      setHidden(note, !pending);
    }
    setHidden(byId("carry-on"), !pending || !state.organiser);
    const last = state.carriedOn?.at(-1);
    const carriedOn = last
      ? t("On {date} the organiser carried on without those who kept the record.", {
          date: dateTime(last.time),
        })
      : "";
    setText(byId("carried-on"), carriedOn);
    setHidden(byId("carried-on"), !last);
  }
}
