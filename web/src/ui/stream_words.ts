import type { StreamStatus } from "../node/model";
import { missedShare, type Tally } from "../play/reception";
import { t } from "../words";

export function describeMisses(track: "speech" | "video", tally: Tally): string {
  if (tally.missed === 0) return "";
  const percent = 100 * missedShare(tally);
  const what = t(track);
  if (tally.played === 0) return t("All of their {what} could not be played in time.", { what });
  if (percent < 1) return t("Under 1% of their {what} could not be played in time.", { what });
  return t("{percent}% of their {what} could not be played in time.", { percent: Math.floor(percent), what });
}

/** Why a stream is not all that it should be; nothing if it is. */
export function explainStream(stream: StreamStatus, deadlineMs: number): string {
  const { state, track, delayMs, deadlineNeededMs } = stream;
  const what = t(track === "speech" ? "speech" : "video");
  switch (state) {
    case "playing":
      return "";
    case "connecting":
      return track === "speech" ? "" : t("Finding a route for their video.");
    case "thinned":
      return t("Shown with fewer frames a second, to fit your download.");
    case "shed":
      return t(
        "Their {what} is off: your download, or the meeting's upload, cannot carry it now. Pinning them puts them first.",
        { what },
      );
    case "too_far":
      if (deadlineNeededMs)
        return t(
          "Too far away: their {what} does not surely come within the deadline of {deadlineMs} ms. A longer deadline from a chair, of about {neededMs} ms, would include them.",
          { what, deadlineMs, neededMs: deadlineNeededMs },
        );
      return t(
        "Too far away: their {what} takes {ms} ms and the deadline is {deadlineMs} ms. A longer deadline from a chair would include them.",
        { what, ms: Math.round(delayMs), deadlineMs },
      );
    case "unreachable":
      return t("No route brings their {what} to you at present. Tidemesh keeps trying.", { what });
  }
}

/** What it rests on that nothing is played late: the weakest among these streams. */
export function describeBasis(streams: StreamStatus[]): string {
  const restsOn = (basis: string) => streams.some(({ deadlineRestsOn }) => deadlineRestsOn === basis);
  if (restsOn("host")) return t("The computer that brings you the meeting does the timing.");
  if (restsOn("timings"))
    return t(
      "Your clock or a speaker’s is set wrongly, so the timing assumes that the way there and the way back are about as quick.",
    );
  if (restsOn("wall_clocks")) return t("The timing is checked against your clock and the speakers’.");
  return restsOn("proof") ? t("The timing does not depend on any clock being right.") : "";
}
