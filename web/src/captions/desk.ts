import { MAIN_ROOM } from "../audience/model";
import type { Meeting } from "../meeting";
import { isolated } from "../text";
import { describeCopies } from "../ui/copies";
import { byId, element, List, setHidden, setText } from "../ui/dom";
import { type Label, t } from "../words";
import { Drawer } from "./drawer";
import { type Begun, Typist } from "./typist";

// About three words. Twice as often is more than thin lines pass on: see journal/captions.md.
const SEND_EVERY_MS = 1200;
// A screen reader is given only finished lines.
const ENDS_AFTER_MS = 8000;
const MOST_SPEAKERS = 20;
const [LAST_HEARD, NO_NAME] = ["last heard", "no name"];

interface Choice {
  id: string;
  name: string;
}

/** Where the captioner types, and says who is speaking. */
export class Desk {
  private readonly box = byId<HTMLInputElement>("caption-text");
  private readonly choice = byId<HTMLSelectElement>("caption-speaker");
  private readonly choices = new List<Choice>(this.choice, ({ id }) => {
    const root = Object.assign(element("option"), { value: id });
    return { root, update: ({ name }): void => setText(root, name) };
  });
  /** Their names by their ids, the latest last. */
  private readonly heard = new Map<string, string>();
  private typist: Typist | null = null;
  private readonly drawer: Drawer;
  /** The one that names the captioner. */
  private order = "";
  private timer = 0;
  private typedAt = Infinity;
  private endedByItself = false;
  /** Another tab speaks for this guest. */
  private isDisplaced = false;

  constructor(private readonly meeting: Meeting) {
    this.drawer = new Drawer(meeting.node.meetingId);
    this.box.addEventListener("input", (event) => {
      if ((event as InputEvent).isComposing) this.typedAt = Infinity;
      else this.write(false);
    });
    this.box.addEventListener("compositionend", () => this.write(false));
    this.box.form!.addEventListener("submit", (event) => {
      event.preventDefault();
      this.write(true);
      // The tab may be closed before the timer's turn.
      if (this.typist) this.send();
    });
    this.box.addEventListener("keydown", ({ key }) => {
      if (key === "Backspace" && this.endedByItself) this.box.value ||= this.typist?.reopen() ?? "";
    });
    this.choice.addEventListener("change", () => {
      this.typist?.rename(this.speaker);
      this.keep();
    });
    meeting.node.captions.listen(({ order, lines }) => {
      this.order = order;
      this.takeOver();
      this.typist?.confirm(lines, meeting.state.captionCopies !== undefined);
      this.keep();
    });
    meeting.node.opened.listen(() => {
      this.isDisplaced = false;
      this.typist?.doubt(performance.now());
    });
    meeting.node.displaced.listen(() => {
      this.isDisplaced = true;
      if (this.typist) this.standUp();
    });
    meeting.leaving.listen(() => setHidden(byId("lobby-captions"), !this.sendRest()));
    addEventListener("beforeunload", (event) => {
      const unsaved = meeting.node.inTouch ? [] : (this.typist?.unsaved(performance.now()) ?? []);
      if (unsaved.some(({ text, wasShown }) => text && !wasShown)) event.preventDefault();
    });
    addEventListener("pagehide", () => this.sendRest());
  }

  update(now: number, isCaptioner: boolean): void {
    // Captions go to the whole meeting, and a line is offered until it shows. So none is begun in a working group.
    const mayWrite = isCaptioner && this.meeting.rooms.company === MAIN_ROOM;
    setHidden(this.box.form!, !mayWrite || this.isDisplaced);
    if (this.isDisplaced) return;
    const { joined, status, state } = this.meeting;
    const pending = state.captionsPending && t("Pending: it is saved once enough members are here.");
    setText(byId("caption-copies"), pending || describeCopies(state.captionCopies));
    setHidden(byId("caption-copies"), state.captionCopies === undefined);
    if (joined || this.drawer.hasUnsent) setHidden(byId("lobby-captions"), joined);
    if (mayWrite && !this.typist) this.sitDown();
    if (!mayWrite && this.typist) this.standUp();
    this.takeOver();
    if (mayWrite) this.followSpeakers(now);
    else if (!isCaptioner && joined && status && state.standing === "admitted") this.tellOfReplacement();
  }

  private sitDown(): void {
    this.typist = new Typist(Date.now(), () => Date.now());
    this.meeting.news.withdraw("captioner");
    this.drawer.begin();
    this.timer = window.setInterval(() => this.send(), SEND_EVERY_MS);
  }

  private standUp(): void {
    this.drawer.keep(this.order, this.typist!.close(performance.now(), this.box.value));
    this.drawer.end();
    this.meeting.node.keepSpareCaption?.(null);
    this.box.value = "";
    this.typist = null;
    clearInterval(this.timer);
  }

  /** A node takes no line from a captioner whom a chair has replaced. The page may learn of that long after. */
  private tellOfReplacement(): void {
    const lines = this.drawer.take(this.order);
    if (!lines) return;
    const notice = "You are no longer writing the captions.";
    if (!this.showUnsaved(lines, notice)) this.meeting.news.tell("captioner", "warn", notice);
  }

  /** Returns whether there are any. */
  private showUnsaved(lines: Begun[], lead?: Label): boolean {
    const isShown = ({ line, text }: Begun): boolean =>
      this.meeting.captions.lines.some((each) => each.done && each.line === line && each.text === text);
    const typed = lines
      .flatMap((each) => (each.wasShown || !each.text || isShown(each) ? [] : [each.text]))
      .join(" ");
    const notice = (): string =>
      (lead ? `${t(lead)} ` : "") +
      t("These words may not be in the transcript: {words}", { words: isolated(typed) });
    if (typed) this.meeting.news.insist("captioner", "warn", notice);
    return typed !== "";
  }

  /** Sends what a closed tab has left, or this one before a reload or a Leave. */
  private takeOver(): void {
    const lines = this.typist && this.order ? this.drawer.take(this.order) : null;
    if (!lines) return;
    this.showUnsaved(this.typist!.resume(performance.now(), lines));
    this.keep();
  }

  /** A browser may end a page without a word. */
  private keep(): void {
    if (!this.typist) return;
    this.drawer.keep(this.order, this.typist.unsaved(performance.now()));
    this.meeting.node.keepSpareCaption?.(this.typist.ending(performance.now()));
  }

  /** Ends the open line, and lets no line wait for its turn. Returns whether there were any. */
  private sendRest(): boolean {
    this.write(true);
    const rest = this.typist?.rest(performance.now()) ?? [];
    for (const action of rest) void this.meeting.node.act(action);
    return rest.length > 0;
  }

  private followSpeakers(now: number): void {
    const speaking = this.meeting.people.filter(({ id }) => this.meeting.isSpeaking(id, now));
    const last = [...this.heard.keys()].at(-1);
    // Somebody's cough does not take the floor from whoever has it.
    const speaker = speaking.find(({ id }) => id === last) ?? speaking[0];
    if (speaker) {
      this.heard.delete(speaker.id);
      this.heard.set(speaker.id, speaker.name);
    }
    const recent = [...this.heard]
      .filter(([id], place) => place >= this.heard.size - MOST_SPEAKERS || id === this.choice.value)
      .map(([id, name]) => ({ id, name }));
    const name = recent.at(-1)?.name;
    this.choices.show([
      { id: LAST_HEARD, name: name ? t("{name} (last heard)", { name }) : t("Whoever was last heard") },
      { id: NO_NAME, name: t("No name") },
      ...recent.sort((a, b) => a.name.localeCompare(b.name)),
    ]);
  }

  private get speaker(): string {
    const { value } = this.choice;
    return (value === LAST_HEARD ? [...this.heard.values()].at(-1) : this.heard.get(value)) ?? "";
  }

  private write(ends: boolean): void {
    this.endedByItself = false;
    const now = performance.now();
    const rest = this.typist?.write(now, this.box.value, this.speaker, ends) ?? this.box.value;
    if (rest !== this.box.value) this.box.value = rest;
    this.typedAt = ends ? Infinity : now;
    this.keep();
  }

  private send(): void {
    const { node } = this.meeting;
    if (performance.now() - this.typedAt > ENDS_AFTER_MS) {
      const wasOpen = this.box.value.trim() !== "";
      this.write(true);
      this.endedByItself = wasOpen;
    }
    if (node.inTouch) for (const action of this.typist!.due(performance.now())) void node.act(action);
  }
}
