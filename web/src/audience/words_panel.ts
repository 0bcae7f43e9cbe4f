import type { Meeting } from "../meeting";
import type { PeerId } from "../node/model";
import { asTyped, isolated } from "../text";
import { button, byId, element, List, setAttribute, setHidden, setText } from "../ui/dom";
import { limit } from "../ui/text_box";
import { live, t, timeOfDay } from "../words";
import { MAX_WORD_BYTES, type PrivateWord } from "./model";
import { Options } from "./rooms_panel";

const CHAIRS = "chairs";
const STATES = { sending: "Sending…", delivered: "Delivered", not_delivered: "Not delivered" } as const;

/** The user's private words, and the box in which they write one. */
export class WordsPanel {
  private readonly rows: List<PrivateWord>;
  private readonly to = new Options(byId<HTMLSelectElement>("words-to"));
  private readonly box = byId<HTMLTextAreaElement>("words-text");
  /** Those whom the user has written to or heard from. Once this is shown, only the user changes who is chosen. */
  private readonly names = new Map<PeerId, string>();
  private isSending = false;

  constructor(private readonly meeting: Meeting) {
    this.rows = new List(byId("words-list"), (word) => this.rowOf(word));
    limit(this.box, MAX_WORD_BYTES);
    this.box.form!.addEventListener("submit", (event) => {
      event.preventDefault();
      void this.send();
    });
    this.box.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.box.form!.requestSubmit();
    });
  }

  address(id: PeerId, name: string): void {
    this.names.set(id, name);
    this.showReaders(id);
  }

  update(): void {
    const { words, news } = this.meeting;
    if (!document.hidden) words.unread = 0;
    if (!document.hidden) news.withdraw("word");
    this.rows.show(words.all);
    setHidden(byId("words-empty"), !this.rows.isEmpty);
    const latest = words.all.filter(({ state }) => state === "received").at(-1);
    this.showReaders(this.to.select.value || latest?.from);
  }

  /** Anybody can take another's name, so each has the start of their key beside it. */
  private labelOf(id: PeerId): string {
    return `${isolated(this.names.get(id) ?? this.meeting.person(id)?.name ?? "")} (${id.slice(0, 8)})`;
  }

  private showReaders(chosen?: string): void {
    const people = [...this.names.keys()].map((id) => ({ id, label: this.labelOf(id) }));
    this.to.show([{ id: CHAIRS, label: t("The chairs") }, ...people], chosen);
  }

  private rowOf(word: PrivateWord): { root: HTMLElement; update: (word: PrivateWord) => void } {
    const isOwn = word.state !== "received";
    const other = isOwn ? word.to[0]! : word.from;
    if (!isOwn) this.names.set(other, word.name);
    const [heading, state] = [element("b", "name"), element("span", "state")];
    const time = element("time", "", timeOfDay(word.time));
    const answer = button(live("Answer"), () => (this.showReaders(other), this.box.focus()), "small");
    const head = element("p", "named", heading, time, state, isOwn ? "" : answer);
    const root = element("li", "message", head, element("p", "text", word.text));
    const update = ({ state: now, to, toChairs, receivedBy }: PrivateWord): void => {
      const name = isOwn && toChairs ? t("the chairs") : this.labelOf(other);
      setText(heading, t(isOwn ? "To {name}" : toChairs ? "{name}, to the chairs" : "From {name}", { name }));
      const isPart = now === "delivered" && receivedBy.length < to.length;
      const part = t("Delivered to {some} of {all}", { some: receivedBy.length, all: to.length });
      setText(state, now === "received" ? "" : isPart ? part : t(STATES[now]));
      setAttribute(root, "data-state", now);
    };
    return { root, update };
  }

  private async send(): Promise<void> {
    const [typed, who] = [this.box.value, this.to.select.value];
    const text = asTyped(typed, true);
    if (!text || this.isSending) return;
    this.isSending = true;
    const isTaken = await this.meeting.ask({
      do: "whisper",
      text,
      ...(who === CHAIRS ? { chairs: true } : { who }),
    });
    this.isSending = false;
    if (isTaken && this.box.value.startsWith(typed)) this.box.value = this.box.value.slice(typed.length);
  }
}
