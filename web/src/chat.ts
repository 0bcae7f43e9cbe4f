import type { Connection } from "./node/connection";
import type { ChatMessage } from "./node/model";

const MOST_IN_A_NOTICE = 500;
// These two follow src/session/browsing.h.
const PER_PAGE = 200;
export const MOST_KEPT = 20_000;
// On a field line the usual page would take a quarter of a minute, and as long again at each new bridge.
const FEW = 20;
// A node fetches the earlier chat only once it has been let in.
const HISTORY_COMES_WITHIN_MS = 30_000;

/** The meeting's messages, in the order that everybody has. */
export class Chat {
  messages: ChatMessage[] = [];
  /** Other people's, since the user last looked. The history that a page starts with is not news. */
  unread: ChatMessage[] = [];
  /** The node has yet to pass on some that it holds. */
  moreFollows = true;
  /** It has been given more than it keeps. */
  hasDropped = false;
  /** So many of the latest are shown. */
  wanted = PER_PAGE;
  /** What sorts before this was asked for, and is no news. */
  private historyUntil = "";
  private readonly byId = new Map<string, ChatMessage>();
  private hidden: string[] = [];
  private hasHistory = false;
  private nodeHasAll = false;
  private isKeptOut = false;
  /** By the wall clock. */
  private letInAt = 0;

  constructor(private readonly node: Connection) {
    const spareLine = (): void => {
      if (node.isBridged) node.browse({ messages: (this.wanted = FEW) });
    };
    spareLine();
    node.field?.turned.listen(spareLine);
    node.opened.listen(() => (this.moreFollows = true));
    node.meeting.listen(({ chatComplete, standing, hidden = [] }) => {
      if (this.isKeptOut) this.letInAt = Date.now();
      if (standing !== "catching_up") this.isKeptOut = standing !== "admitted";
      if (String(hidden) !== String(this.hidden)) this.hide(hidden);
      this.nodeHasAll = chatComplete;
      this.hasHistory ||= this.isComplete;
    });
    node.chat.listen((messages) => {
      for (const message of messages) {
        const isNews = this.hasHistory && message.order > this.historyUntil && !this.byId.has(message.id);
        const isEarlier = message.time < this.letInAt && Date.now() < this.letInAt + HISTORY_COMES_WITHIN_MS;
        if (isNews && !isEarlier && message.state === "received") this.unread.push(message);
        this.byId.set(message.id, message);
      }
      this.unread = this.unread.slice(-MOST_KEPT);
      this.moreFollows = messages.length >= MOST_IN_A_NOTICE;
      // A guest's history comes in short lists, so only the state tells of its end.
      this.hasHistory ||= node.isGuest ? this.isComplete : !this.moreFollows;
      this.messages = [...this.byId.values()].sort(
        (a, b) => Number(a.order > b.order) - Number(a.order < b.order),
      );
      for (const { id } of this.messages.splice(0, this.messages.length - MOST_KEPT)) {
        this.byId.delete(id);
        this.hasDropped = true;
      }
    });
  }

  fetchEarlier(): void {
    if (this.wanted >= MOST_KEPT) return;
    this.historyUntil = this.messages.slice(-this.wanted)[0]?.order ?? "";
    this.moreFollows = true;
    this.node.browse({ messages: (this.wanted += PER_PAGE) });
  }

  /** If they are shown again, the node passes them on again. */
  private hide(authors: string[]): void {
    this.hidden = authors;
    const hidden = new Set(authors);
    for (const { id, from } of this.messages) if (hidden.has(from)) this.byId.delete(id);
    this.messages = this.messages.filter(({ from }) => !hidden.has(from));
    this.unread = this.unread.filter(({ from }) => !hidden.has(from));
  }

  /** The node has all of it, and has passed it on. */
  get isComplete(): boolean {
    return this.nodeHasAll && !this.moreFollows;
  }
}
