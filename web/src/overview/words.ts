// The sentences of the chair's overview.

import { isolated } from "../text";
import { type Label, number, t } from "../words";
import type { Cause, Expected, Totals, Troubled, Whereabouts } from "./model";

const people = (n: number): string => t("{n} person|{n} people", { n });

/** What is wrong, and what a chair can do about it. */
const causes: Record<Cause, { what: Label; remedy: Label }> = {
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
    remedy: "They can join as a far partner, or you can lengthen the deadline. Chat still reaches them.",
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
  if (viewers > 0) return t("Breaking up for {people}", { people: people(viewers) });
  if (speechLost === 100 && videoLost === 100) return t("Gets no sound or video");
  if (speechLost > 0 && videoLost > 0)
    return t("Misses {speechLost}% of sound, {videoLost}% of video", { speechLost, videoLost });
  return speechLost > 0
    ? t("Misses {speechLost}% of the sound", { speechLost })
    : t("Misses {videoLost}% of the video", { videoLost });
}

export const words = {
  tabs: {
    label: "The chair’s views",
    controls: "Controls",
    reception: "Reception",
    forecast: "Will it work?",
  },

  quietDetail: (here: number): string =>
    t("{people} connected. Nobody is speaking or on camera.", { people: people(here) }),
  inTrouble: (n: number): string => t("{n} person is in trouble|{n} people are in trouble", { n }),
  poorSpeakers: (n: number): string => t("{n} speaker is breaking up|{n} speakers are breaking up", { n }),
  summary: (all: Totals): string =>
    t("{people}, {guests} in a browser.", { people: people(all.people), guests: number(all.guests) }) +
    (all.delayMs > 0 ? ` ${t("Typical delay: {ms}\u00a0ms.", { ms: all.delayMs })}` : ""),
  unreported: (n: number): string => t("No word yet from {count} more.", { count: number(n) }),
  number,
  outOf: (whole: number): string => t("of {whole}", { whole: number(whole) }),

  andMore: (n: number): string => t("And {count} more.", { count: number(n) }),
  causes,
  harm,

  milliseconds: (ms: number): string => (ms > 0 ? `${ms}\u00a0ms` : "–"),
  regionName: ({ place, near }: Whereabouts): string =>
    place ? isolated(place) : near ? t("Near {place}", { place: isolated(near) }) : t("Elsewhere"),

  reportFile: (day: string): string => t("report-{day}.html", { day }),

  expected: { people: "People in all", guests: "In a browser", cameras: "On camera" },
  possibleNumbers: (most: Expected): string =>
    t("Up to {people} and {cameras} cameras. Those in a browser count among the people.", {
      people: people(most.people),
      cameras: most.cameras,
    }),
  verdicts: {
    yes: { title: "Yes, it should work", detail: "There is room for everybody, at full quality." },
    tight: { title: "It is tight", detail: "Pictures may be softer, and some people may miss some." },
    no: { title: "Not as it is", detail: "Many would miss pictures, or not get in." },
  },
  megabits: (kbps: number): string => number(Math.round(kbps / 1000)),
  balance: (has: string, needs: string): string => t("has {has}, needs {needs}", { has, needs }),
  addRelays: (n: number, { place, near }: Whereabouts): string =>
    t("Start {n} more relay {where}|Start {n} more relays {where}", {
      n,
      where: place || near ? t("near {place}", { place: isolated(place || near) }) : t("elsewhere"),
    }),
  fewerCameras: (n: number): string =>
    t("Or allow only {n} camera, under Controls.|Or allow only {n} cameras, under Controls.", { n }),
} as const;
