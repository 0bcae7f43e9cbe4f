import { MOST_KEPT } from "../chat";
import type { Files } from "../files/files";
import { FileCard, FileTray } from "../files/view";
import type { Meeting } from "../meeting";
import { recall, remember } from "../memory";
import type { ChatMessage, PeerId } from "../node/model";
import { asTyped, MAX_MESSAGE_BYTES, splitLinks, splitNumbers } from "../text";
import { dateTime, live, t, timeOfDay } from "../words";
import { byId, element, List, nameElement, setAttribute, setHidden, setText, vouchedMark } from "./dom";
import { limit } from "./text_box";

const STATES = {
  sending: ["Sending…", "Tidemesh keeps trying, even after a restart."],
  delivered: ["Delivered", "Everybody here has it, but they are fewer than three."],
  sent: ["Sent", "At least three others have saved it."],
} as const;

function when(time: number): string {
  const today = new Date(time).toDateString() === new Date().toDateString();
  return today ? timeOfDay(time) : dateTime(time);
}

function link(address: string): HTMLAnchorElement {
  return Object.assign(element("a", "", address), {
    href: address,
    dir: "ltr",
    target: "_blank",
    rel: "noopener noreferrer",
  });
}

function words(text: string): (HTMLElement | string)[] {
  return splitNumbers(text).map((part) =>
    part.number ? Object.assign(element("bdo", "", part.text), { dir: "ltr" }) : part.text,
  );
}

class Entry {
  private readonly vouched = vouchedMark();
  private readonly state = element("span", "state");
  private readonly removed = element("span", "removed");
  private readonly file: FileCard | null;
  readonly root: HTMLElement;

  constructor(
    { name, time, text, file }: ChatMessage,
    files: Files,
    private readonly isRemoved: (id: PeerId) => boolean,
  ) {
    const head = element(
      "p",
      "named",
      nameElement("b", name),
      this.vouched,
      this.removed,
      element(
        "time",
        "",
        live(() => when(time)),
      ),
      this.state,
    );
    const body = element(
      "p",
      "text",
      ...splitLinks(text).flatMap((part) => (part.link ? link(part.text) : words(part.text))),
    );
    this.file = file ? new FileCard(files, file, text) : null;
    this.root = element("li", "message", head, this.file?.root ?? body);
  }

  update({ from, vouched, state }: ChatMessage): void {
    setText(this.removed, this.isRemoved(from) ? t("Removed by a chair") : "");
    this.file?.update();
    setHidden(this.vouched, !vouched);
    setText(this.state, state === "received" ? "" : t(STATES[state][0]));
    setAttribute(this.state, "title", state === "received" ? "" : t(STATES[state][1]));
    setAttribute(this.root, "data-state", state);
  }
}

/** What was typed, and the ids of the messages that there were before. */
interface Words {
  typed: string;
  before: Set<string>;
}

export class ChatPanel {
  private readonly scroller = byId("chat-log");
  private readonly text = byId<HTMLTextAreaElement>("chat-text");
  private readonly checkLength = limit(this.text, MAX_MESSAGE_BYTES);
  private readonly list: List<ChatMessage>;
  private readonly tray: FileTray;
  private sending = false;
  private removed = new Set<PeerId>();
  /** Words that were not confirmed, and how many messages with them came earlier but were not yet listed. */
  private unconfirmed: (Words & { earlier: number }) | null = null;
  /** The node confirms a message before it lists it. */
  private lastConfirmed: Words | null = null;

  constructor(private readonly meeting: Meeting) {
    this.list = new List(
      byId("chat-list"),
      (message) => new Entry(message, meeting.files, (id) => this.removed.has(id)),
    );
    this.tray = new FileTray(meeting.files);
    byId("chat-earlier").addEventListener("click", () => meeting.chat.fetchEarlier());
    this.text.form!.addEventListener("submit", (event) => {
      event.preventDefault();
      void this.send();
    });
    this.text.addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
      event.preventDefault();
      this.text.form!.requestSubmit();
    });
    void meeting.node.meetingId.then((id) => this.keepDraft(id));
  }

  /** Through a reload, and in this meeting only. */
  private keepDraft(meeting: string): void {
    const draft = recall("draft");
    if (draft?.meeting === meeting) this.text.value ||= draft.text;
    this.checkLength();
    addEventListener("pagehide", () => remember("draft", { meeting, text: this.text.value }));
  }

  update(): void {
    const { chat, state } = this.meeting;
    this.noticeIfSaved();
    this.tray.update();
    this.removed = new Set(state.removed.map(({ id }) => id));
    setText(byId("chat-send"), t(this.sending ? "Sending…" : "Send"));
    if (!document.hidden) chat.unread = [];
    // The log is laid out from its end, so it stays at the newest message unless the user has scrolled.
    this.list.show(chat.messages.slice(-chat.wanted));
    const hasEarlier = state.chatTrimmed || chat.hasDropped || chat.messages.length > chat.wanted;
    const canFetch = chat.wanted < MOST_KEPT && (chat.messages.length >= chat.wanted || !chat.isComplete);
    setHidden(byId("chat-earlier"), !hasEarlier || !canFetch);
    setHidden(byId("chat-empty"), chat.messages.length > 0 || !chat.isComplete);
    setHidden(byId("chat-incomplete"), chat.isComplete);
    setHidden(byId("chat-trimmed"), !hasEarlier || canFetch);
    setHidden(byId("chat-missed"), !state.chatMissed);
  }

  /** The words leave the box only once the node has them. */
  private async send(): Promise<void> {
    const typed = this.text.value;
    const text = asTyped(typed, true);
    if (!text || this.sending) return;
    if (!this.meeting.node.connected) return this.meeting.tellNotDone(t("Your message was not sent"));
    this.sending = true;
    const before = new Set(this.meeting.chat.messages.map(({ id }) => id));
    const last = this.lastConfirmed;
    const earlier = Number(
      last !== null && asTyped(last.typed, true) === text && this.countListed(last) === 0,
    );
    const done = await this.meeting.node.act({ do: "say", text });
    this.sending = false;
    this.unconfirmed = done
      ? null
      : this.unconfirmed?.typed === typed
        ? this.unconfirmed
        : { typed, before, earlier };
    if (done) this.lastConfirmed = { typed, before };
    if (done) this.takeFromBox(typed);
    else if (!this.meeting.node.connected) this.meeting.tellNotDone(t("Your message may not have been sent"));
    this.scroller.scrollTop = 0;
  }

  /** A node can die between saving a message and saying so. It then has it when it is back. */
  private noticeIfSaved(): void {
    const { meeting, unconfirmed } = this;
    if (!unconfirmed || !meeting.node.connected || meeting.chat.moreFollows) return;
    if (this.countListed(unconfirmed) <= unconfirmed.earlier) return;
    this.takeFromBox(unconfirmed.typed);
    this.unconfirmed = null;
  }

  private countListed({ typed, before }: Words): number {
    const { meeting } = this;
    const isIt = ({ id, from, text }: ChatMessage) =>
      text === asTyped(typed, true) && meeting.isSelf(from) && !before.has(id);
    return meeting.chat.messages.filter(isIt).length;
  }

  private takeFromBox(typed: string): void {
    if (this.text.value.startsWith(typed)) this.text.value = this.text.value.slice(typed.length);
    this.checkLength();
  }
}
