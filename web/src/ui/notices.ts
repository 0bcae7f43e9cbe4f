import { describeCaptioner } from "../captions/view";
import { canCapture } from "../capture/read_track";
import { extensionToOffer, isFarMember, mayEndExtension } from "../far/offers";
import type { Meeting } from "../meeting";
import type { Tone } from "../news";
import { maySpareUpload, spareUpload } from "../thrift";
import { fromNode, liveAttribute, t } from "../words";
import { button, byId, element, icon, setChildren } from "./dom";
import type { Grid } from "./grid";
import { saveFarPage } from "./invitation";
import { screenKey } from "./layout";
import type { Panels } from "./panels";
import { mayLeaveFieldLine, needsFieldLine } from "./verdict";
import { VoteNews } from "./vote_news";
import { describeOtherVersions, ownVideoTrouble, sentFromElsewhere } from "./words";

const LEAVE_SHOWN_MS = 20_000;
// As in src/mesh/most_nodes.h.
const MOST_NODES = 7936;

const LAPSES = {
  away: "This page was away from the meeting, so it has turned your camera, microphone and screen off.",
  alone:
    "The others have left, or cannot be reached, so this page has turned your camera, microphone and screen off.",
} as const;

interface Notice {
  tone: Tone;
  /** Empty if there is nothing to say. */
  text: string;
  /** A button, and what it does. */
  offer?: [string, () => void];
  /** It cannot be dismissed. */
  stays?: boolean;
  /** Of news. What is told anew is shown anew, though the same words have been dismissed. */
  toldAt?: number;
}

const keyOf = ({ text, toldAt = 0 }: Notice): string => `${toldAt} ${text}`;
const warning = (text: string | false | null | undefined): Notice => ({ tone: "warn", text: text || "" });
const offering = (text: string, label: string, run: () => void): Notice => ({
  tone: "good",
  text,
  offer: [label, run],
});

function aboutEffects({ own: { blur, quiet, camera }, node, joined }: Meeting): Notice[] {
  const waiting =
    node.isGuest && !joined
      ? t("The blur is fetched once you have joined. Until then your camera shows nothing.")
      : t("Fetching the blur. Your camera starts when that is here.");
  return [
    { tone: "good", text: blur.isWaiting && camera.wanted ? waiting : "" },
    warning(
      blur.failed &&
        t(
          "Your background could not be blurred, so your camera is off. Try again, or turn the blur off under Devices.",
        ),
    ),
    warning(quiet.failed && t("Noise suppression is not working, so your microphone is sent without it.")),
  ];
}

function aboutDistance(meeting: Meeting): Notice[] {
  const { node } = meeting;
  const ms = extensionToOffer(meeting);
  return [
    {
      ...warning(
        ms !== undefined &&
          t(
            "You are too far away for this meeting’s deadline. As a far partner you can see, hear and be heard, up to {ms} ms later than the others.",
            { ms },
          ),
      ),
      offer: [t("Be a far partner"), () => node.deadline?.extend(ms!)],
    },
    offering(
      mayEndExtension(meeting)
        ? t("You are a far partner, and later than the others. Your line is short, so it may not need that.")
        : "",
      t("Drop the extra time"),
      () => node.deadline?.extend(0),
    ),
    {
      ...warning(
        isFarMember(meeting) &&
          t(
            "Most of the meeting is too far from you for its deadline. You can join as a far partner: save this page, leave here, and open it.",
          ),
      ),
      offer: [t("Save the far partner’s page"), () => saveFarPage(meeting)],
    },
  ];
}

/** These hold in the lobby too. */
function aboutThisPage(meeting: Meeting): Notice[] {
  const { node, own, status } = meeting;
  return [
    // A guest who is early has done nothing wrong.
    { tone: node.isGuest ? "warn" : "bad", text: node.problem },
    { ...warning(sentFromElsewhere(meeting)), stays: true },
    ...aboutDistance(meeting),
    {
      ...warning(
        needsFieldLine(meeting) &&
          t(
            "Your line cannot keep up with this meeting. On a field line you can hear and be heard, about a second behind.",
          ),
      ),
      offer: [t("Use a field line"), () => node.field?.turn(true, true)],
    },
    offering(
      mayLeaveFieldLine(meeting)
        ? t("You are on a field line, without cameras. Your line is short, so it may not need one.")
        : "",
      t("Leave the field line"),
      () => node.field?.turn(false),
    ),
    warning(node.refusal),
    meeting.recorder.on && !node.inTouch ? warning("") : meeting.recorder.note,
    warning(status && node.inTouch && describeOtherVersions(status)),
    ...[own.camera, own.microphone].map(
      (input): Notice => ({ ...warning(input.problem), offer: [t("Try again"), () => input.retry()] }),
    ),
    ...[own.camera, own.microphone].map(({ isMutedOutside, kind }) =>
      warning(
        isMutedOutside &&
          t("Your {device} is switched off outside this page, by the system or on the device itself.", {
            device: t(kind),
          }),
      ),
    ),
    warning(
      own.speech?.failed &&
        t("Nobody can hear you: this browser cannot encode your microphone. Choose another under Devices."),
    ),
    warning(own.screen.problem),
    ...aboutEffects(meeting),
    warning(
      !canCapture() && t("In this browser you can watch and listen. To be seen and heard, use a newer one."),
    ),
  ];
}

function aboutTheUser(meeting: Meeting): Notice[] {
  const { own, players, self, news } = meeting;
  const maySpeak = !self?.muted && performance.now() - meeting.unmutedAt < LEAVE_SHOWN_MS;
  const leave = maySpeak ? t("A chair says that you may speak.") : "";
  return [
    warning(ownVideoTrouble(meeting)),
    warning(own.lapsed && t(LAPSES[own.lapsed])),
    warning(
      players.loudspeaker.wantsTouch &&
        t("The browser is holding back the sound. Tap, click or press a key to hear the meeting."),
    ),
    warning(self?.muted && t("A chair has muted you. Raise your hand to ask to speak.")),
    warning(self?.cameraBarred && t("A chair has stopped your camera and screen.")),
    own.microphone.wanted
      ? {
          tone: "good",
          text:
            leave &&
            `${leave} ${t(own.microphone.track ? "Your microphone is on." : "Your microphone is not on yet.")}`,
        }
      : offering(leave, t("Turn my microphone on"), () => void own.microphone.turn(true)),
    offering(
      maySpareUpload(meeting)
        ? t("Audio only spares your download. Speaking and relaying can still upload 1 Mbit/s or more.")
        : "",
      t("Limit it"),
      () => spareUpload(meeting),
    ),
    ...aboutSharing(meeting),
    aboutCaptions(meeting),
    ...news.recent,
  ];
}

function aboutSharing({ own: { sharing, isSharingSound, camera } }: Meeting): Notice[] {
  if (!sharing) return [];
  const { sense, isClip } = sharing;
  const mayBeClip = !isClip && sense.chosen === null && sense.motion.isOn(performance.now());
  const asClip = camera.track
    ? t("Your screen is sent as a clip, in place of your camera: smooth, but less sharp.")
    : t("Your screen is sent as a clip: smooth, but less sharp.");
  return [
    {
      tone: "good",
      text: isSharingSound ? t("Everybody hears the tab that you share, even while you are muted.") : "",
    },
    offering(
      mayBeClip ? t("Your screen keeps moving. Is it a clip?") : "",
      t("Send it smoothly"),
      () => (sense.chosen = true),
    ),
    offering(isClip ? asClip : "", t("Send it sharply"), () => (sense.chosen = false)),
  ];
}

function aboutCaptions(meeting: Meeting): Notice {
  const { captions, state } = meeting;
  const areMissed =
    state.captioner && meeting.person(state.captioner) && !meeting.isSelf(state.captioner) && !captions.on;
  return offering(areMissed ? describeCaptioner(meeting) : "", t("Show captions"), () => captions.toggle());
}

function aboutScreens(meeting: Meeting, grid: Grid): Notice[] {
  const sharer = meeting.audioOnly && meeting.people.find(({ id, screen }) => screen && !meeting.isSelf(id));
  if (sharer) {
    const text = t("{name} is sharing a screen, and you have chosen audio only.", {
      name: meeting.nameOf(sharer.id),
    });
    return [offering(text, t("Show video"), () => meeting.setAudioOnly(false))];
  }
  return grid.unseenSharers
    .slice(0, 1)
    .map(({ id }) =>
      offering(t("{name} is sharing a screen.", { name: meeting.nameOf(id) }), t("Show it"), () =>
        meeting.togglePin(screenKey(id)),
      ),
    );
}

function aboutTheComputer({ shedder, own }: Meeting, grid: Grid): Notice {
  if (!shedder.allowance.fullOwn && own.camera.track)
    return warning(
      t(
        "This computer is very busy, so the page shows little video and sends your camera small. Close other programs.",
      ),
    );
  if (grid.spared === "cameras")
    return warning(
      t(
        "This computer is busy, so the page shows fewer cameras at a time. They come back when there is room.",
      ),
    );
  return warning(
    grid.spared && t("This computer is busy, so pictures are less smooth or less sharp until there is room."),
  );
}

function forChairs(meeting: Meeting, panels: Panels): Notice[] {
  const { state } = meeting;
  const inDoubt = state.chair
    ? Math.max(state.counts?.inDoubt ?? 0, state.waiting.filter(({ doubt }) => doubt).length)
    : 0;
  const nameOf = (id: string): string => state.people.find((each) => each.id === id)?.name ?? id.slice(0, 8);
  const late = state.people.flatMap(({ name, letInBy }) =>
    letInBy ? [t("{name} (says {witness})", { name, witness: nameOf(letInBy) })] : [],
  );
  const {
    chair,
    noRoom,
    waiting,
    unsureOrders = [],
    lostRemovals = [],
    witnessedRemovals = [],
    voidOrders,
  } = state;
  const firstLate = late.slice(0, 5).join(", ");
  const atTheDoor = chair && waiting.length > 0 && panels.open !== "people";
  return [
    warning(
      chair &&
        noRoom.length > 0 &&
        t("{n} guest cannot get in: {why}|{n} guests cannot get in: {why}", {
          n: meeting.countOf("noRoom"),
          why: t(
            "no member that browsers can reach has upload to spare. Raise an upload cap, or start Tidemesh on a well-connected computer.",
          ),
        }),
    ),
    warning(
      chair &&
        meeting.headCount > MOST_NODES &&
        t(
          "Only {n} people who run Tidemesh can be listed, so lists and head counts may fall short. Ask any more to join from a browser.",
          { n: MOST_NODES },
        ),
    ),
    ...unsureOrders.map((subject) =>
      warning(
        t(
          "Two chairs' orders on {what} have crossed. The stricter holds, or else the later. Give the right one again.",
          { what: fromNode(subject) },
        ),
      ),
    ),
    ...witnessedRemovals.map((words) =>
      warning(
        t(
          "Before its dismissal a chair had removed {who}. If that is false, the organiser must dismiss that chair again.",
          { who: fromNode(words) },
        ),
      ),
    ),
    ...lostRemovals.map((words) =>
      warning(
        t("A dismissed chair had removed {who}. That has lapsed: remove them again if it should stand.", {
          who: fromNode(words),
        }),
      ),
    ),
    warning(
      voidOrders &&
        t("A chair had been dismissed, so orders on these are void: {what}. A chair can give them again.", {
          what: voidOrders.map(fromNode).join(", "),
        }),
    ),
    warning(
      late.length > 0 &&
        t("Not on the chair's list when the door or the link changed, but here before: {names}.", {
          names:
            late.length > 5 ? t("{names} and {n} more", { names: firstLate, n: late.length - 5 }) : firstLate,
        }),
    ),
    warning(state.mayLackOrdersOf && t("This computer may lack orders that another member claims to have.")),
    warning(
      state.dateUnconfirmed &&
        t("No chair has confirmed today's date, by which admissions expire. Check this computer's clock."),
    ),
    offering(
      inDoubt > 0
        ? t(
            "{n} person may have been in before the door or the link changed.|{n} people may have been in before the door or the link changed.",
            { n: inDoubt },
          )
        : "",
      t("Let them back in"),
      () => meeting.act({ do: "admit", in_doubt: true }),
    ),
    offering(
      atTheDoor
        ? t("{n} person is waiting to be let in.|{n} people are waiting to be let in.", {
            n: meeting.countOf("waiting"),
          })
        : "",
      t("See who"),
      () => panels.toggle("people"),
    ),
  ];
}

/** Says what is wrong for as long as it is wrong, or until the user dismisses it. */
export class Notices {
  private shown = new Map<string, HTMLElement>();
  private readonly voteNews = new VoteNews();

  constructor(
    private readonly meeting: Meeting,
    private readonly panels: Panels,
    private readonly grid: Grid,
  ) {}

  update(): void {
    const { meeting, panels, grid } = this;
    const all = aboutThisPage(meeting);
    if (meeting.joined && !meeting.keptOut)
      all.push(
        ...aboutTheUser(meeting),
        aboutTheComputer(meeting, grid),
        ...aboutScreens(meeting, grid),
        ...forChairs(meeting, panels),
      );
    const ofVotes = this.voteNews.of(performance.now(), meeting.state.votes ?? []);
    if (meeting.joined && panels.open !== "votes")
      all.push(...ofVotes.map(([text, label]) => offering(text, label, () => panels.toggle("votes"))));
    const notices = all.filter(({ text }) => text);
    this.shown = new Map(notices.map((each) => [keyOf(each), this.shown.get(keyOf(each)) ?? make(each)]));
    setChildren(byId("notices"), [...this.shown.values()]);
  }
}

function make({ tone, text, offer, stays }: Notice): HTMLElement {
  const dismiss = element("button", "plain", icon("close"));
  const notice = element(
    "div",
    "notice",
    element("p", "", text),
    offer ? button(...offer, "small") : "",
    stays ? "" : dismiss,
  );
  notice.dataset.tone = tone;
  liveAttribute(dismiss, "aria-label", "Dismiss");
  dismiss.addEventListener("click", () => (notice.hidden = true));
  return notice;
}
