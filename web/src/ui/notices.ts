import { canCapture } from "../capture/read_track";
import type { Meeting } from "../meeting";
import { byId, element, icon, setChildren } from "./dom";
import type { Tone } from "./words";

interface Notice {
  tone: Tone;
  text: string;
}

function noticesOf({ node, own, players, joined }: Meeting): Notice[] {
  const bad = [node.problem];
  const warn = [node.refusal, own.camera.problem, own.microphone.problem, own.screen.problem];
  if (!canCapture())
    warn.push(
      "In this browser you can watch and listen. To be seen and heard, use Chrome, Chromium or Edge.",
    );
  if (joined && players.loudspeaker.blocked)
    warn.push("The browser is holding back the sound. Click or press any key to hear the meeting.");
  return [
    ...bad.map((text): Notice => ({ tone: "bad", text })),
    ...warn.map((text): Notice => ({ tone: "warn", text })),
  ].filter(({ text }) => text);
}

/** Says what is wrong for as long as it is wrong, or until the user dismisses it. */
export class Notices {
  private shown = new Map<string, HTMLElement>();

  constructor(private readonly meeting: Meeting) {}

  update(): void {
    const notices = noticesOf(this.meeting);
    this.shown = new Map(notices.map((notice) => [notice.text, this.shown.get(notice.text) ?? make(notice)]));
    setChildren(byId("notices"), [...this.shown.values()]);
  }
}

function make({ tone, text }: Notice): HTMLElement {
  const dismiss = element("button", "plain", icon("close"));
  const notice = element("div", "notice", element("p", "", text), dismiss);
  notice.dataset.tone = tone;
  dismiss.ariaLabel = "Dismiss";
  dismiss.addEventListener("click", () => (notice.hidden = true));
  return notice;
}
