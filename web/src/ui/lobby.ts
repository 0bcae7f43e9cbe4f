import { canCapture } from "../capture/read_track";
import { attends, type Meeting } from "../meeting";
import { recall } from "../memory";
import { asTyped, MAX_NAME_BYTES } from "../text";
import { t } from "../words";
import { AnotherLink } from "./another_link";
import { byId, setHidden, setText, showTrack } from "./dom";
import { recordingNote } from "./header";
import { limit } from "./text_box";

const DOUBTS = {
  roll_missing: "A chair has closed the meeting, and the list of who was in has not arrived.",
  dated_after: "A chair has closed the meeting, and by the clocks you came just after.",
  said_goodbye: "You left before you had heard that a chair had closed the meeting.",
  unvouched: "A chair has closed the meeting, and nobody whom they knew had seen you in it.",
  heard_late: "A chair has closed the meeting, and heard too late that you were in it.",
  was_restarting: "A chair closed the meeting while you were away for a moment.",
} as const;

const OUTSIDE = {
  waiting: [
    "Waiting for a chair to let you in",
    "This page goes on by itself when one does. Until then, nobody sees or hears you.",
  ],
  locked_out: [
    "This meeting is locked",
    "A chair has closed it to newcomers. This page goes on by itself if it is opened again.",
  ],
  removed: [
    "A chair has removed you",
    "You can no longer see, hear or speak in this meeting. Only a chair can let you back in.",
  ],
  refused: [
    "A chair did not let you in",
    "Nobody has seen or heard you while you waited. This page goes on by itself if they change their mind.",
  ],
  shut_out: ["A chair has removed you, or did not let you in", "Only a chair can let you in now."],
} as const;

/** A refusal at the door is a removal too, and only this page knows which it was. */
function whyOutside({
  state: { standing, doubt },
  reached,
}: Meeting): readonly [title: string, text: string] {
  if (standing === "admitted" || standing === "catching_up") return ["", ""];
  const neverIn = standing === "removed" && reached !== "admitted";
  const [title, text] = OUTSIDE[neverIn ? (reached ? "refused" : "shut_out") : standing];
  return [t(title), standing === "waiting" && doubt ? `${t(DOUBTS[doubt])} ${t(text)}` : t(text)];
}

/** Where the user checks name and devices before anything is sent, and where they wait if they are kept out. */
export class Lobby {
  private readonly name = byId<HTMLInputElement>("name");
  private readonly check = byId<HTMLButtonElement>("check");
  private readonly checkName = limit(this.name, MAX_NAME_BYTES);
  private readonly anotherLink = new AnotherLink();
  private named = false;

  constructor(private readonly meeting: Meeting) {
    const { camera, microphone } = meeting.own;
    this.name.addEventListener("input", () => (this.named = true));
    this.check.disabled = !canCapture();
    this.check.addEventListener("click", () => {
      const on = !this.checking;
      void microphone.turn(on);
      void camera.turn(on && !meeting.audioOnly && !meeting.node.isBridged);
    });
    byId("join").addEventListener("submit", (event) => {
      event.preventDefault();
      meeting.join(asTyped(this.name.value));
    });
    byId("outside-back").addEventListener("click", () => meeting.leave());
  }

  private get checking(): boolean {
    return this.meeting.own.camera.wanted || this.meeting.own.microphone.wanted;
  }

  update(): void {
    const { own, status, state, self, joined } = this.meeting;
    const [title, text] = whyOutside(this.meeting);
    setText(byId("outside-title"), title);
    setText(byId("outside-text"), text);
    showTrack(byId("preview"), joined ? null : own.preview);
    byId("preview").classList.toggle("mirrored", own.camera.facesUser);
    this.anotherLink.update(this.meeting);
    if (joined) return;

    if (!this.named && status) {
      this.named = true;
      this.name.value = recall("name") ?? status.name;
      this.name.select();
    }
    this.name.readOnly = self?.vouched ?? false;
    if (self?.vouched) this.name.value = self.name;
    this.checkName();
    const starting = own.camera.wanted && !own.camera.problem;
    const note = starting ? t("Waiting for your camera…") : t("Your camera is off");
    setText(byId("preview-note"), own.preview ? "" : note);
    setText(this.check, this.checking ? t("Stop the check") : t("Check camera and microphone"));
    setText(byId("lobby-title"), state.title || t("Ready to join?"));
    setText(byId("lobby-count"), this.whoIsThere());
    setText(byId("lobby-recording"), recordingNote(this.meeting));
    setHidden(byId("lobby-recording"), state.recording.length === 0);
  }

  private whoIsThere(): string {
    const { people, status, state, node } = this.meeting;
    if (state.standing === "waiting") return t("A chair will let you in.");
    if (this.meeting.keptOut) return `${whyOutside(this.meeting)[0]}.`;
    if (!status?.joined || !node.hasFoundMeeting) return t("Looking for the meeting…");
    // A guest is told no names until it has joined, and a count only if the door is open.
    if (node.isGuest && state.door !== "open")
      return state.door === "locked" ? t("This meeting is locked to newcomers.") : t("A chair may have to let you in.");
    if (node.isGuest && (state.peoplePartial || state.headCount === undefined)) return "";
    const others = node.isGuest
      ? state.headCount!
      : this.meeting.headCount -
        Number(people.some((person) => attends(person) && person.id === status.id));
    return others > 0
      ? t("{n} other person is here.|{n} other people are here.", { n: others })
      : t("Nobody else is here yet.");
  }
}
