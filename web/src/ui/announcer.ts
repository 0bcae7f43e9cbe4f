import type { Meeting } from "../meeting";
import { t } from "../words";
import { byId, element } from "./dom";
import { recordingNote } from "./header";

// More at once than this would keep a screen reader talking over the meeting.
const MOST_AT_ONCE = 3;

/** Tells a screen reader what others see at a glance. Each thing is said once, as it becomes true. */
export class Announcer {
  private readonly region = byId("announcements");
  private known = new Set<string>();

  constructor(private readonly meeting: Meeting) {}

  update(): void {
    const facts = this.meeting.joined && !this.meeting.keptOut ? this.facts().filter(Boolean) : [];
    const news = facts.filter((fact) => !this.known.has(fact)).slice(0, MOST_AT_ONCE);
    this.known = new Set(facts);
    if (news.length > 0) this.region.replaceChildren(...news.map((fact) => element("p", "", fact)));
  }

  private facts(): string[] {
    const { meeting } = this;
    const { state, own, people, chat, self } = meeting;
    const name = (id: string) => meeting.person(id)?.name ?? t("Somebody");
    return [
      recordingNote(meeting),
      self?.muted
        ? ""
        : own.microphone.track
          ? t("Your microphone is on.")
          : t("Your microphone is off. Press M to speak."),
      t(own.camera.track ? "Your camera is on." : "Your camera is off."),
      state.spotlight ? t("{name} is in the spotlight.", { name: name(state.spotlight) }) : "",
      ...people
        .filter(({ screen }) => screen)
        .map((sharer) => t("{name} is sharing a screen.", { name: sharer.name })),
      ...(state.chair ? state.hands.map((id) => t("{name} has raised a hand.", { name: name(id) })) : []),
      ...chat.unread
        .slice(-1)
        .map((message) => t("{name} wrote: {text}", { name: message.name, text: message.text })),
    ];
  }
}
