import { MAIN_ROOM } from "../audience/model";
import type { Meeting } from "../meeting";
import { recall, remember } from "../memory";
import { Outbox } from "../outbox";
import type { Letter } from "../remembered";
import { asTyped, MAX_MESSAGE_BYTES } from "../text";
import { live, t } from "../words";
import { button, byId, element, List, setAttribute, setHidden, setText } from "./dom";
import { limit } from "./text_box";

function rowOf(outbox: Outbox, letter: Letter): { root: HTMLElement; update: () => void } {
  const note = element("span", "quiet");
  const choices = [
    button(live("Try again"), () => outbox.retry(letter), "small"),
    button(live("Dismiss#failure"), () => outbox.drop(letter), "small"),
  ];
  const update = (): void => {
    setText(note, t(letter.state === "failed" ? "Your message may not have been sent" : "Sending…"));
    for (const choice of choices) setHidden(choice, letter.state !== "failed");
  };
  const words = element("p", "text", letter.text);
  return { root: element("div", "letter", words, element("p", "row", note, ...choices)), update };
}

/** The chat's box. Words stay in it until the node has them, or make way when the user begins the next message. */
export class Composer {
  private readonly box = byId<HTMLTextAreaElement>("chat-text");
  private readonly checkLength = limit(this.box, MAX_MESSAGE_BYTES);
  private readonly outbox: Outbox;
  private readonly rows: List<Letter>;
  /** The letter that is still in the box, as it was typed. */
  private held: { id: string; typed: string } | undefined;

  /** The room in which what is in the box was begun. */
  private typedIn: number | undefined;
  /** Only this gives it another audience: Enter and Send are pressed without looking. */
  private readonly redirect = byId("chat-redirect");

  constructor(private readonly meeting: Meeting) {
    this.outbox = new Outbox(meeting, ({ id }) => {
      if (id === this.held?.id) this.makeWay();
      byId("chat-log").scrollTop = 0;
    });
    this.rows = new List(byId("chat-outbox"), (letter) => rowOf(this.outbox, letter));
    this.box.form!.addEventListener("submit", (event) => {
      event.preventDefault();
      this.send();
    });
    this.box.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.box.form!.requestSubmit();
    });
    for (const type of ["beforeinput", "compositionstart", "input"])
      this.box.addEventListener(type, () => this.isSending && this.makeWay());
    this.box.addEventListener("input", () => {
      this.typedIn = this.box.value ? (this.typedIn ?? meeting.rooms.company) : undefined;
    });
    this.redirect.addEventListener("click", () => {
      this.typedIn = meeting.rooms.company;
      this.send();
      this.box.focus();
    });
    void meeting.node.meetingId.then((id) => this.keepDraft(id));
  }

  update(): void {
    this.outbox.follow();
    const isInGroup = this.meeting.rooms.company !== MAIN_ROOM;
    for (const name of ["placeholder", "aria-label"])
      setAttribute(this.box, name, t(isInGroup ? "Write to this room" : "Write to everybody"));
    setHidden(byId("chat-attach"), isInGroup);
    setHidden(this.redirect, !this.isForAnotherRoom);
    setText(this.redirect, t(isInGroup ? "Send it to this room" : "Send it to everybody"));
    if (this.heldLetter && this.box.value === "") this.outbox.drop(this.heldLetter);
    this.rows.show(this.outbox.letters.filter(({ id }) => id !== this.held?.id));
    setText(byId("chat-send"), t(this.isSending ? "Sending…" : "Send"));
  }

  private get isForAnotherRoom(): boolean {
    return this.typedIn !== undefined && this.typedIn !== this.meeting.rooms.company;
  }

  private get heldLetter(): Letter | undefined {
    return this.outbox.letters.find(({ id }) => id === this.held?.id);
  }

  private get isSending(): boolean {
    return (this.heldLetter?.state ?? "failed") !== "failed";
  }

  private send(): void {
    const { meeting, outbox, heldLetter } = this;
    const typed = this.box.value;
    const text = asTyped(typed, true);
    meeting.files.acceptQuickOffers();
    if (!text || this.isSending) return;
    if (!meeting.node.connected) return meeting.tellNotDone("Your message was not sent");
    if (this.isForAnotherRoom)
      return meeting.news.tell("room", "warn", "You began that in another room, so it was not sent.");
    if (heldLetter?.text === text) return outbox.retry(heldLetter, meeting.rooms.company);
    if (heldLetter) outbox.drop(heldLetter);
    this.held = { id: outbox.add(text).id, typed };
  }

  private makeWay(): void {
    const { typed } = this.held!;
    if (this.box.value.startsWith(typed)) this.box.value = this.box.value.slice(typed.length);
    this.held = undefined;
    if (!this.box.value) this.typedIn = undefined;
    this.checkLength();
  }

  /** Through a reload, and in this meeting only. */
  private keepDraft(meeting: string): void {
    const draft = recall("draft");
    if (draft?.meeting === meeting) {
      this.box.value ||= draft.text;
      this.held = draft.held;
      if (draft.text) this.typedIn = draft.audience;
      this.outbox.restore(draft.letters ?? []);
    }
    this.checkLength();
    addEventListener("pagehide", () =>
      remember("draft", {
        meeting,
        text: this.box.value,
        audience: this.typedIn,
        held: this.held,
        letters: this.outbox.letters,
      }),
    );
  }
}
