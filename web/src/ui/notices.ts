import { canCapture } from "../capture/read_track";
import type { Meeting } from "../meeting";
import { button, byId, element, icon, setChildren } from "./dom";
import type { Panels } from "./panels";
import { count, ownVideoTrouble, sentFromElsewhere, type Tone } from "./words";

const LEAVE_SHOWN_MS = 20_000;

interface Notice {
  tone: Tone;
  text: string;
  /** A button, and what it does. */
  offer?: [string, () => void];
  /** It cannot be dismissed. */
  stays?: boolean;
}

function noticesOf(meeting: Meeting, panels: Panels): Notice[] {
  const { node, own, players, joined, state, self } = meeting;
  const warn = [node.refusal, own.camera.problem, own.microphone.problem, own.screen.problem];
  const news: Notice[] = [];
  if (!canCapture())
    warn.push(
      "In this browser you can watch and listen. To be seen and heard, use a recent Chrome, Edge or Firefox.",
    );
  if (joined && !meeting.keptOut) {
    warn.push(ownVideoTrouble(meeting));
    if (own.lapsed)
      warn.push(
        "This page was away from the meeting, so it has turned your camera, microphone and screen off.",
      );
    if (players.loudspeaker.blocked)
      warn.push("The browser is holding back the sound. Click or press any key to hear the meeting.");
    if (self?.muted) warn.push("A chair has muted you. Raise your hand to ask to speak.");
    else if (!own.microphone.wanted && performance.now() - meeting.unmutedAt < LEAVE_SHOWN_MS)
      news.push({
        tone: "good",
        text: "A chair says that you may speak.",
        offer: ["Turn my microphone on", () => own.microphone.toggle()],
      });
    if (self?.cameraBarred) warn.push("A chair has stopped your camera and screen.");
    const sharer = meeting.audioOnly && meeting.people.find(({ id, screen }) => screen && id !== self?.id);
    if (sharer)
      news.push({
        tone: "good",
        text: `${sharer.name} is sharing a screen, and you have chosen audio only.`,
        offer: ["Show video", () => meeting.setAudioOnly(false)],
      });
    if (state.chair && state.noRoom.length > 0)
      warn.push(
        `${count(state.noRoom.length, "guest", "guests")} cannot get in: no member that browsers can reach has upload to spare. Raise an upload cap, or start Tidemesh on a well-connected computer.`,
      );
    for (const subject of state.unsureOrders ?? [])
      warn.push(`Two chairs gave orders on ${subject}, one with a wrong date. Give the right one again.`);
    for (const words of state.lostRemovals ?? [])
      warn.push(
        `A dismissed chair had removed ${words}. That has lapsed: remove them again if it should stand.`,
      );
    if (state.voidOrders)
      warn.push(
        `You had been dismissed, so your orders on these are void: ${state.voidOrders.join(", ")}. A chair can give them again.`,
      );
    if (state.chair && state.waiting.length > 0 && panels.open !== "people")
      news.push({
        tone: "good",
        text: `${count(state.waiting.length, "person is", "people are")} waiting to be let in.`,
        offer: ["See who", () => panels.toggle("people")],
      });
  }
  return [
    { tone: "bad", text: node.problem } as Notice,
    { tone: "warn", text: sentFromElsewhere(meeting), stays: true } as Notice,
    ...warn.map((text): Notice => ({ tone: "warn", text })),
    ...news,
  ].filter(({ text }) => text);
}

/** Says what is wrong for as long as it is wrong, or until the user dismisses it. */
export class Notices {
  private shown = new Map<string, HTMLElement>();

  constructor(
    private readonly meeting: Meeting,
    private readonly panels: Panels,
  ) {}

  update(): void {
    const notices = noticesOf(this.meeting, this.panels);
    this.shown = new Map(notices.map((notice) => [notice.text, this.shown.get(notice.text) ?? make(notice)]));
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
  dismiss.ariaLabel = "Dismiss";
  dismiss.addEventListener("click", () => (notice.hidden = true));
  return notice;
}
