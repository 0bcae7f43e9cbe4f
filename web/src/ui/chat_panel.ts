import { MAIN_ROOM } from "../audience/model";
import { MOST_KEPT } from "../chat";
import type { Files } from "../files/files";
import { FileCard, FileTray } from "../files/view";
import { attends, type Meeting } from "../meeting";
import type { ChatMessage, PeerId } from "../node/model";
import { splitLinks, splitNumbers } from "../text";
import { dateTime, live, t, timeOfDay } from "../words";
import { Composer } from "./composer";
import { byId, element, List, nameElement, setAttribute, setHidden, setText, vouchedMark } from "./dom";
import { plain } from "./search";

const STATES = {
  sending: ["Sending…", "Tidemesh keeps trying, even after a restart."],
  pending: ["Pending", "Pending: it is saved once enough members are here."],
  delivered: ["Delivered", "It is saved, by fewer than three others."],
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

/** The names that two people go by, leaving aside case and accents. */
function namesakesAmong(people: { id: PeerId; name: string }[]): Set<string> {
  const idsOf = new Map<string, Set<PeerId>>();
  const plainOf = new Map([...new Set(people.map(({ name }) => name))].map((name) => [name, plain(name)]));
  for (const { id, name } of people)
    idsOf.set(plainOf.get(name)!, (idsOf.get(plainOf.get(name)!) ?? new Set()).add(id));
  return new Set([...plainOf].flatMap(([name, key]) => (idsOf.get(key)!.size > 1 ? name : [])));
}

class Entry {
  private readonly vouched = vouchedMark();
  /** The start of the writer's id, as `tidemesh chat` prints it. */
  private readonly mark = element("span", "mark");
  private readonly state = element("span", "state");
  private readonly removed = element("span", "removed");
  private readonly file: FileCard | null;
  readonly root: HTMLElement;

  constructor(
    { name, time, text, file, room }: ChatMessage,
    files: Files,
    private readonly isRemoved: (id: PeerId) => boolean,
    private readonly isShared: (name: string) => boolean,
    private readonly lacksMajority: () => boolean,
  ) {
    const head = element(
      "p",
      "named",
      nameElement("b", name),
      this.vouched,
      this.mark,
      this.removed,
      room
        ? element(
            "span",
            "room-mark",
            live(() => t("Room {room}", { room })),
          )
        : "",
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

  update({ from, name, vouched, state }: ChatMessage): void {
    setText(this.mark, this.isShared(name) ? from.slice(0, 8) : "");
    setAttribute(this.mark, "title", this.isShared(name) ? t("Somebody else has the same name") : "");
    setText(this.removed, this.isRemoved(from) ? t("Removed by a chair") : "");
    this.file?.update();
    setHidden(this.vouched, !vouched);
    const shown = state === "sending" && this.lacksMajority() ? "pending" : state;
    setText(this.state, shown === "received" ? "" : t(STATES[shown][0]));
    setAttribute(this.state, "title", shown === "received" ? "" : t(STATES[shown][1]));
    setAttribute(this.root, "data-state", state);
  }
}

export class ChatPanel {
  private readonly composer: Composer;
  private readonly list: List<ChatMessage>;
  private readonly tray: FileTray;
  private removed = new Set<PeerId>();
  private sharedNames = new Set<string>();

  constructor(private readonly meeting: Meeting) {
    this.list = new List(
      byId("chat-list"),
      (message) =>
        new Entry(
          message,
          meeting.files,
          (id) => this.removed.has(id),
          (name) => this.sharedNames.has(name),
          () => !!meeting.state.mustCome,
        ),
    );
    this.tray = new FileTray(meeting.files);
    byId("chat-earlier").addEventListener("click", () => meeting.chat.fetchEarlier());
    this.composer = new Composer(meeting);
  }

  update(): void {
    const { chat, state } = this.meeting;
    this.composer.update();
    this.tray.update();
    this.removed = new Set(state.removed.map(({ id }) => id));
    const writers = chat.messages.map(({ from, name }) => ({ id: from, name }));
    this.sharedNames = namesakesAmong([...writers, ...this.meeting.people.filter(attends)]);
    if (!document.hidden) chat.unread = [];
    // The log is laid out from its end, so it stays at the newest message unless the user has scrolled.
    this.list.show(chat.messages.slice(-chat.wanted));
    const hasEarlier = state.chatTrimmed || chat.hasDropped || chat.messages.length > chat.wanted;
    const canFetch = chat.wanted < MOST_KEPT && (chat.messages.length >= chat.wanted || !chat.isComplete);
    setHidden(byId("chat-earlier"), !hasEarlier || !canFetch);
    const isInGroup = this.meeting.rooms.company !== MAIN_ROOM;
    setHidden(byId("chat-empty"), chat.messages.length > 0 || !chat.isComplete || isInGroup);
    setHidden(byId("chat-incomplete"), chat.isComplete);
    setHidden(byId("chat-trimmed"), !hasEarlier || canFetch);
    setHidden(byId("chat-own-calls"), !state.chatOfOwnCalls);
    setHidden(byId("chat-missed"), !state.chatMissed);
  }
}
