import { RoomsPanel } from "../audience/rooms_panel";
import { WordsPanel } from "../audience/words_panel";
import type { Meeting } from "../meeting";
import type { Person } from "../node/model";
import { ChairTabs } from "../overview/tabs";
import { ChairPanel } from "./chair_panel";
import { ChatPanel } from "./chat_panel";
import { byId, setHidden } from "./dom";
import { Health } from "./health";
import { KeepersNote } from "./keepers_note";
import { People } from "./people";
import { VotesPanel } from "./votes_panel";

const NAMES = ["people", "chat", "words", "rooms", "votes", "chair", "devices", "health"] as const;
export type PanelName = (typeof NAMES)[number];

/** The side panel, which shows one view at most. */
export class Panels {
  open: PanelName | null = null;
  readonly chairTabs: ChairTabs;
  private readonly keepersNote: KeepersNote;
  private readonly views: Partial<Record<PanelName, { update(): void }>>;

  constructor(private readonly meeting: Meeting) {
    this.chairTabs = new ChairTabs(meeting);
    this.keepersNote = new KeepersNote(meeting);
    const words = new WordsPanel(meeting);
    const writeTo = ({ id, name }: Person): void => {
      words.address(id, name);
      this.toggle("words");
    };
    this.views = {
      people: new People(meeting, writeTo),
      words,
      rooms: new RoomsPanel(meeting),
      chat: new ChatPanel(meeting),
      votes: new VotesPanel(meeting),
      chair: new ChairPanel(meeting),
      health: new Health(meeting),
    };
    byId("ask-a-question").addEventListener("click", () => {
      this.views.votes?.update(); // its form is hidden until then, and could not take the focus
      this.toggle("votes", "#question");
    });
    byId("chat-private").addEventListener("click", () => this.toggle("words"));
    for (const id of ["room-chip", "working-groups"]) byId(id).addEventListener("click", () => this.toggle("rooms"));
    for (const button of document.querySelectorAll('[data-action="close"]'))
      button.addEventListener("click", () => this.close());
  }

  /** The keyboard's focus goes into a panel that opens, and back to its button when it closes. */
  toggle(name: PanelName, boxes = "#search, #chat-text, #words-text"): void {
    this.open = this.open === name ? null : name;
    for (const each of NAMES) setHidden(byId(each), each !== this.open);
    if (this.open !== "people") this.meeting.node.browse({ page: undefined, search: undefined });
    // On a phone a box would bring up the keyboard, over what the user came to read.
    const box = matchMedia("(pointer: coarse)").matches ? null : byId(name).querySelector<HTMLElement>(boxes);
    const openers = document.querySelectorAll<HTMLElement>(`[data-action="${name}"], [data-action="more"]`);
    (this.open ? (box ?? byId(name)) : [...openers].find((opener) => opener.offsetWidth > 0))?.focus();
    this.meeting.changed.raise();
  }

  close(): void {
    if (this.open) this.toggle(this.open);
  }

  update(): void {
    if (this.open === "chair" && !this.meeting.state.chair) this.close();
    if (this.open) this.views[this.open]?.update();
    if (this.open) this.keepersNote.update();
    if (this.open === "chair") this.chairTabs.update();
  }
}
