import type { StreamStatus } from "../node/model";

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
        return `Too far away: their ${what} cannot be shown to come within the deadline of ${deadlineMs} ms. A meeting hosted with a longer deadline, of about ${deadlineNeededMs} ms, would include them.`;
      return `Too far away: their ${what} takes ${Math.round(delayMs)} ms and the deadline is ${deadlineMs} ms. A meeting hosted with a longer deadline would include them.`;
    case "unreachable":
      return `No route brings their ${what} to you at present. Tidemesh keeps trying.`;
  }
}

/** What it rests on that nothing of one source's is played late: the weakest among its streams. */
export function describeBasis(streams: StreamStatus[]): string {
  const restsOn = (basis: string) => streams.some(({ deadlineRestsOn }) => deadlineRestsOn === basis);
  if (restsOn("host"))
    return "In time by the timings and the clock of the member who serves you. The way from there to you is allowed for in full.";
  if (restsOn("timings"))
    return "In time as long as the path is about as quick both ways: your clock or theirs is too far off to check that.";
  if (restsOn("wall_clocks")) return "In time by the network's timings, and by your clock and theirs.";
  return restsOn("proof") ? "Proven to be in time, whatever the network and the clocks." : "";
}
