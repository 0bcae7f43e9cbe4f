// Every word of the chair's overview. No other file in this folder has any.

import { isolated } from "../text";
import { count } from "../ui/words";
import type { Cause, Expected, Totals, Troubled, Whereabouts } from "./model";

const people = (n: number): string => count(n, "person", "people");
const number = (n: number): string => n.toLocaleString("en");

/** What is wrong, and what a chair can do about it. */
const causes: Record<Cause, { what: string; remedy: string }> = {
  download: {
    what: "Their download is too slow",
    remedy: "Ask them to stop other downloads, or to choose Audio only under Devices.",
  },
  computer: {
    what: "Their computer cannot keep up",
    remedy: "Ask them to close other programs, or to choose Audio only under Devices.",
  },
  too_far: {
    what: "They are too far away",
    remedy: "They need a quicker line, or a meeting with a longer deadline. Chat still reaches them.",
  },
  no_host: {
    what: "No host has room for them",
    remedy: "Start another relay near them, or allow fewer cameras.",
  },
  speaker: {
    what: "The speaker’s own line is poor",
    remedy: "Ask the speaker to stop their camera, or to use a cable.",
  },
  shortage: {
    what: "The meeting is short of upload",
    remedy: "Allow fewer cameras, or start another relay.",
  },
  network: {
    what: "Much is lost on the way there",
    remedy: "Ask them to move closer to their Wi-Fi, or to use a cable.",
  },
  disconnected: {
    what: "Their connection has dropped",
    remedy: "They come back by themselves when it does.",
  },
};

function harm({ viewers, speechLost, videoLost }: Troubled): string {
  if (viewers > 0) return `Breaking up for ${people(viewers)}`;
  if (speechLost === 100 && videoLost === 100) return "Gets no sound or video";
  if (speechLost > 0 && videoLost > 0) return `Misses ${speechLost}% of sound, ${videoLost}% of video`;
  return speechLost > 0 ? `Misses ${speechLost}% of the sound` : `Misses ${videoLost}% of the video`;
}

export const words = {
  tabs: {
    label: "The chair’s views",
    controls: "Controls",
    reception: "Reception",
    forecast: "Will it work?",
  },
  badge: "in trouble",

  waiting: "Waiting for news…",
  waitingDetail: "Nothing is known while this page is not connected.",
  quiet: "Nothing to hear or see yet",
  quietDetail: (here: number): string => `${people(here)} connected. Nobody is speaking or on camera.`,
  allWell: "Everybody hears and sees well",
  noneKnown: "No trouble reported",
  inTrouble: (n: number): string => `${count(n, "person is", "people are")} in trouble`,
  poorSpeakers: (n: number): string => `${count(n, "speaker is", "speakers are")} breaking up`,
  summary: (all: Totals): string =>
    `${people(all.people)}, ${number(all.guests)} in a browser.` +
    (all.delayMs > 0 ? ` Typical delay: ${all.delayMs}\u00a0ms.` : ""),
  unreported: (n: number): string => `No word yet from ${number(n)} more.`,
  hearWell: "Hear well",
  seeWell: "See well",
  number,
  outOf: (whole: number): string => `of ${number(whole)}`,

  worstFirst: "Who, worst first",
  andMore: (n: number): string => `And ${number(n)} more.`,
  whatToDo: "What to do",
  causes,
  harm,

  region: "Region",
  delay: "Delay",
  milliseconds: (ms: number): string => (ms > 0 ? `${ms}\u00a0ms` : "–"),
  regionName: ({ place, near }: Whereabouts): string =>
    place ? isolated(place) : near ? `Near ${isolated(near)}` : "Elsewhere",
  ownWord: "This is what each person’s computer says of itself.",

  downloadReport: "Download a report",
  noReport: "There is no report yet: nobody has had anything to hear or see.",
  reportFile: (day: string): string => `report-${day}.html`,

  youExpect: "The call that you expect",
  expected: { people: "People in all", guests: "In a browser", cameras: "On camera" },
  checkNumbers: "Check those numbers",
  possibleNumbers: (most: Expected): string =>
    `Up to ${people(most.people)} and ${most.cameras} cameras. Those in a browser count among the people.`,
  verdicts: {
    yes: { title: "Yes, it should work", detail: "There is room for everybody, at full quality." },
    tight: { title: "It is tight", detail: "Pictures may be softer, and some people may miss some." },
    no: { title: "Not as it is", detail: "Many would miss pictures, or not get in." },
  },
  upload: "Upload, Mbit/s",
  openNodes: "Members with an open port",
  guestPlaces: "Places for guests",
  megabits: (kbps: number): string => number(Math.round(kbps / 1000)),
  balance: (has: string, needs: string): string => `has ${has}, needs ${needs}`,
  addRelays: (n: number, { place, near }: Whereabouts): string =>
    `Start ${count(n, "more relay")} ${place || near ? `near ${isolated(place || near)}` : "elsewhere"}`,
  whatARelayIs: "A relay is a computer that runs Tidemesh, with an open port and 100\u00a0Mbit/s of upload.",
  fewerCameras: (n: number): string => `Or allow only ${count(n, "camera")}, under Controls.`,
  assumptions:
    "This goes by the members and relays who are connected now. Those yet to come are taken to be near them.",
};
