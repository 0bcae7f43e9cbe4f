import type { StreamStatus } from "../node/model";
import { missedShare, type Tally } from "../play/reception";

export function describeMisses(what: string, tally: Tally): string {
  if (tally.missed === 0) return "";
  const percent = 100 * missedShare(tally);
  const share = tally.played === 0 ? "All" : percent < 1 ? "Under 1%" : `${Math.floor(percent)}%`;
  return `${share} of their ${what} could not be played in time.`;
}

/** Why a stream is not all that it should be; nothing if it is. */
export function explainStream(stream: StreamStatus, deadlineMs: number): string {
  const { state, track, delayMs, deadlineNeededMs } = stream;
  const what = track === "speech" ? "speech" : "video";
  switch (state) {
    case "playing":
      return "";
    case "connecting":
      return track === "speech" ? "" : "Finding a route for their video.";
    case "thinned":
      return "Shown with fewer frames a second, to fit your download.";
    case "shed":
      return `Their ${what} is off: your download, or the meeting's upload, cannot carry it now. Pinning them puts them first.`;
    case "too_far":
      if (deadlineNeededMs)
        return `Too far away: their ${what} does not surely come within the deadline of ${deadlineMs} ms. A meeting hosted with a longer deadline, of about ${deadlineNeededMs} ms, would include them.`;
      return `Too far away: their ${what} takes ${Math.round(delayMs)} ms and the deadline is ${deadlineMs} ms. A meeting hosted with a longer deadline would include them.`;
    case "unreachable":
      return `No route brings their ${what} to you at present. Tidemesh keeps trying.`;
  }
}

/** What it rests on that nothing is played late: the weakest among these streams. */
export function describeBasis(streams: StreamStatus[]): string {
  const restsOn = (basis: string) => streams.some(({ deadlineRestsOn }) => deadlineRestsOn === basis);
  if (restsOn("host")) return "The computer that brings you the meeting does the timing.";
  if (restsOn("timings"))
    return "Your clock or a speaker’s is set wrongly, so the timing assumes that the way there and the way back are about as quick.";
  if (restsOn("wall_clocks")) return "The timing is checked against your clock and the speakers’.";
  return restsOn("proof") ? "The timing does not depend on any clock being right." : "";
}
