import type { Meeting } from "../meeting";
import { recall, remember } from "../memory";
import { isolated } from "../text";
import { describeCopies } from "../ui/copies";
import { byId, element, List, setHidden, setText } from "../ui/dom";
import { type Label, t } from "../words";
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
  private meetingId = "";
  private timer = 0;
  private typedAt = Infinity;
  private endedByItself = false;

  constructor(private readonly meeting: Meeting) {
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
    this.choice.addEventListener("change", () => this.typist?.rename(this.speaker));
    meeting.node.captions.listen(({ lines }) => this.typist?.confirm(lines, meeting.state.captionCopies !== undefined));
    meeting.node.opened.listen(() => this.typist?.doubt(performance.now()));
    meeting.leaving.listen(() => {
      this.write(true);
      const rest = this.typist?.rest(performance.now()) ?? [];
      for (const action of rest) void meeting.node.act(action);
      setHidden(byId("lobby-captions"), rest.length === 0);
    });
    void meeting.node.meetingId.then((id) => (this.meetingId = id));
    addEventListener("pagehide", () => {
      this.typist?.doubt(performance.now());
      this.keepUnsent();
    });
  }

  update(now: number, isCaptioner: boolean): void {
    setHidden(this.box.form!, !isCaptioner);
    const { joined, status, state } = this.meeting;
    setText(byId("caption-copies"), describeCopies(state.captionCopies));
    setHidden(byId("caption-copies"), state.captionCopies === undefined);
    if (joined) setHidden(byId("lobby-captions"), true);
    if (isCaptioner && !this.typist) this.sitDown();
    if (!isCaptioner && this.typist) this.standUp();
    if (isCaptioner) this.followSpeakers(now);
    else if (joined && status && state.standing === "admitted") this.tellOfReplacement();
  }

  private sitDown(): void {
    this.typist = new Typist(Date.now());
    this.meeting.news.withdraw("captioner");
    this.showUnsaved(this.typist.resume(performance.now(), this.takeUnsent() ?? []));
    this.timer = window.setInterval(() => this.send(), SEND_EVERY_MS);
  }

  private standUp(): void {
    this.keepUnsent();
    this.typist = null;
    clearInterval(this.timer);
  }

  /** A node takes no line from a captioner whom a chair has replaced. The page may learn of that long after. */
  private tellOfReplacement(): void {
    const lines = this.takeUnsent();
    if (!lines) return;
    const notice = "You are no longer writing the captions.";
    if (!this.showUnsaved(lines, notice)) this.meeting.news.tell("captioner", "warn", notice);
  }

  /** Returns whether there are any. */
  private showUnsaved(lines: Begun[], lead?: Label): boolean {
    const typed = lines.flatMap(({ text, wasShown }) => (wasShown || !text ? [] : [text])).join(" ");
    const notice = (): string =>
      (lead ? `${t(lead)} ` : "") +
      t("These words may not be in the transcript: {words}", { words: isolated(typed) });
    if (typed) this.meeting.news.insist("captioner", "warn", notice);
    return typed !== "";
  }

  private keepUnsent(): void {
    if (!this.typist) return;
    const ahead = Date.now() - performance.now();
    const lines = this.typist.close(performance.now(), this.box.value);
    this.box.value = "";
    remember("unsentCaptions", {
      meeting: this.meetingId,
      lines: lines.map((each) => ({ ...each, begunAt: each.begunAt + ahead })),
    });
  }

  /** Null unless the user has stood up from the desk since the last call. */
  private takeUnsent(): Begun[] | null {
    const kept = recall("unsentCaptions");
    if (kept?.meeting !== this.meetingId) return null;
    remember("unsentCaptions", null);
    const ahead = Date.now() - performance.now();
    return kept.lines.map((each) => ({ ...each, begunAt: each.begunAt - ahead }));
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
