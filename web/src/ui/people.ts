import { MAIN_ROOM } from "../audience/model";
import { attends, type Meeting, takesPart } from "../meeting";
import type { PeerId, Person, Standing } from "../node/model";
import { isolated } from "../text";
import { type Label, live, t } from "../words";
import {
  button,
  byId,
  element,
  icon,
  List,
  nameElement,
  setAttribute,
  setAvatar,
  setHidden,
  setText,
  vouchedMark,
} from "./dom";
import { showsFace } from "./layout";
import { Pager } from "./pager";
import { PersonMenu } from "./person_menu";
import { Aim } from "./pointer";
import { lettersOf, plain } from "./search";

const PER_PAGE = 50;
/** From the top. */
const SECTIONS = ["waiting", "hands", "line", "people"] as const;
type Section = (typeof SECTIONS)[number];
type Queue = Exclude<Section, "people">;

/** A chair's button in a row, and what it does to that row's person. */
type Shortcut = [label: Label, run: (who: PeerId) => void];

function describe(person: Partial<Person>): string {
  const words = [
    person.chair && t("Chair#role"),
    person.guest && t("Guest"),
    person.bridged && t("Field line: hears and answers late"),
    person.extensionMs && t("Far partner: up to {ms} ms later each way", { ms: person.extensionMs }),
    person.presenter && t("Presenter"),
    person.screen && t("Sharing"),
    person.muted && t("Muted by a chair"),
    person.cameraBarred && t("Camera stopped"),
    person.camera !== undefined && !attends(person as Person) && t("Only relaying"),
    !person.vouched && t("Name not checked"),
  ];
  return words.filter(Boolean).join(" · ");
}

export class PersonRow {
  private readonly avatar = element("div", "avatar");
  private readonly name = nameElement("span");
  private readonly vouched = vouchedMark();
  private readonly detail = element("p", "detail");
  private readonly microphone = icon("mic");
  private readonly camera = icon("camera");
  private readonly devices = element("span", "unseen");
  private readonly shortcuts: HTMLButtonElement[];
  private readonly more: HTMLButtonElement | null;
  readonly root = element("li", "person");

  constructor(
    private readonly meeting: Meeting,
    id: PeerId,
    private readonly options: {
      shortcuts?: Shortcut[];
      menu?: PersonMenu;
      numbered?: boolean;
      atTheDoor?: boolean;
    },
  ) {
    const { shortcuts = [], menu } = options;
    this.shortcuts = shortcuts.map(([label, run]) => button(live(label), () => run(id), "small"));
    this.more = menu ? button("", () => menu.open(id), "plain") : null;
    this.more?.append(icon("more"));
    const words = element(
      "div",
      "who",
      element("p", "named", this.name, this.vouched),
      this.detail,
      this.devices,
    );
    this.root.append(this.avatar, words, this.microphone, this.camera, ...this.shortcuts, this.more ?? "");
  }

  update(person: Standing & Partial<Person>, place: number): void {
    const { meeting, options } = this;
    const name = meeting.isSelf(person.id) ? t("{name} (you)", { name: isolated(person.name) }) : person.name;
    const camera = showsFace(person as Person);
    setAvatar(this.avatar, person, options.numbered ? place + 1 : undefined);
    setText(this.name, name);
    setHidden(this.vouched, !person.vouched);
    const isNamesake =
      options.atTheDoor &&
      meeting.people.some(({ id, name }) => id !== person.id && plain(name) === plain(person.name));
    const language = meeting.rooms.languageOf(person.id);
    const details = [
      meeting.state.rooms && !options.atTheDoor && meeting.rooms.nameOf(person.room ?? MAIN_ROOM),
      language && t("Interpreting: {language}", { language: isolated(language) }),
      describe(person),
    ];
    setText(
      this.detail,
      isNamesake ? t("Somebody who is in has the same name") : details.filter(Boolean).join(" · "),
    );
    setHidden(this.microphone, !person.microphone);
    setHidden(this.camera, !camera);
    setText(
      this.devices,
      [person.microphone && t("Microphone on"), camera && t("Camera on")].filter(Boolean).join(". "),
    );
    this.root.classList.toggle("speaking", meeting.isSpeaking(person.id, performance.now()));
    for (const shortcut of this.shortcuts) {
      setHidden(shortcut, !meeting.state.chair);
      setAttribute(shortcut, "aria-label", `${shortcut.textContent}: ${person.name}`);
    }
    if (this.more) setAttribute(this.more, "aria-label", t("Options for {name}", { name: person.name }));
  }
}

/** Who is at the door, whose hand is up, whose camera waits, and everyone: all narrowed by one search. */
export class People {
  private readonly search = byId<HTMLInputElement>("search");
  private readonly pager: Pager;
  private readonly aim = new Aim(byId("people-lists"));
  /** Those who wait, in the order in which this page saw them come. */
  private arrivals: PeerId[] = [];
  private readonly lists: Record<Section, List<Standing>>;

  constructor(
    private readonly meeting: Meeting,
    writeTo: (person: Person) => void,
  ) {
    const menu = new PersonMenu(meeting, writeTo);
    meeting.node.meeting.listen(({ waiting }) => {
      const ids = waiting.map(({ id }) => id);
      this.arrivals = [...new Set([...this.arrivals.filter((id) => ids.includes(id)), ...ids])];
    });
    const list = (name: string, options: ConstructorParameters<typeof PersonRow>[2]) =>
      new List<Standing>(byId(`${name}-list`), ({ id }) => new PersonRow(meeting, id, options));
    const letSpeak = (who: PeerId) => {
      // It is also what tells somebody who was not muted.
      meeting.act({ do: "unmute", who });
      meeting.act({ do: "lower_hand", who });
    };
    this.lists = {
      waiting: list("waiting", {
        atTheDoor: true,
        shortcuts: [
          ["Admit", (who) => meeting.act({ do: "admit", who })],
          ["Refuse", (who) => meeting.act({ do: "remove", who })],
        ],
      }),
      hands: list("hands", { menu, numbered: true, shortcuts: [["Let speak", letSpeak]] }),
      line: list("line", {
        menu,
        numbered: true,
        shortcuts: [["Give a place", (who) => meeting.act({ do: "camera", who, place: "presenter" })]],
      }),
      people: list("people", { menu }),
    };
    this.pager = new Pager(byId("people-pager"), "people", () => {
      this.aim.release();
      meeting.changed.raise();
      byId("people-count").scrollIntoView();
    });
    this.search.addEventListener("input", () => {
      this.aim.release();
      this.pager.page = 0;
      meeting.changed.raise();
    });
    byId("admit-all").addEventListener("click", () => meeting.act({ do: "admit", all: true }));
  }

  update(): void {
    const { people, state } = this.meeting;
    const query = plain(this.search.value.trim());
    const matches = ({ name }: Standing) => !query || plain(name).includes(query);
    const known = (ids: PeerId[]) => ids.flatMap((id) => this.meeting.person(id) ?? []);
    const held = this.heldDownTo();
    const waiting = state.chair ? state.waiting.filter(matches) : [];
    waiting.sort((a, b) => this.arrivals.indexOf(a.id) - this.arrivals.indexOf(b.id));
    this.showQueue("waiting", t("Waiting room"), waiting, held);
    setHidden(byId("admit-all"), query !== "" || state.waiting.length < 2);
    this.showQueue("hands", t("Hands up"), query ? [] : known(state.hands), held);
    this.showQueue("line", t("Waiting for a camera place"), query ? [] : known(state.line), held);

    const { rows, found } = state.listedUpTo ? this.fetchPage() : this.pickPage(people.filter(matches));
    this.lists.people.show(rows, held.people);
    setHidden(byId("people-may-lack"), !state.attendanceMayLack);
    const present = this.meeting.headCount;
    const all = state.listedUpTo ? present + (state.counts?.relays ?? 0) : people.length;
    const relays = present < all ? ` · ${t("{count} only relaying", { count: all - present })}` : "";
    setText(
      byId("people-count"),
      query
        ? t("{found} of {all} found", { found, all })
        : t("{n} person|{n} people", { n: present }) + relays,
    );
    this.meeting.node.browse({ page: this.pager.page, search: lettersOf(this.search.value.trim()) });
  }

  private pickPage(found: Person[]): { rows: Person[]; found: number } {
    // Whoever can be heard comes before the silent hundreds, so a chair finds a barking dog at once.
    const rank = (person: Person) => (person.chair ? 0 : person.microphone ? 1 : takesPart(person) ? 2 : 3);
    found.sort((a, b) => rank(a) - rank(b));
    this.pager.update(Math.ceil(found.length / PER_PAGE));
    return { rows: found.slice(this.pager.page * PER_PAGE).slice(0, PER_PAGE), found: found.length };
  }

  /** In a large meeting the node does the same. */
  private fetchPage(): { rows: Person[]; found: number } {
    const { page, found = 0 } = this.meeting.state;
    if (page) this.pager.update(Math.ceil(found / PER_PAGE));
    return { rows: (page ?? []).flatMap(({ id }) => this.meeting.person(id) ?? []), found };
  }

  /** Nothing may move under the pointer, so a section above the one that it is in may not even grow. */
  private heldDownTo(): Record<Section, number> {
    const { y } = this.aim;
    const begins = (name: Section) => byId(`${name}-list`).parentElement!.getBoundingClientRect().top <= y;
    const aimed = SECTIONS.map(
      (name) => y > -Infinity && !this.lists[name].isEmpty && begins(name),
    ).lastIndexOf(true);
    const pairs = SECTIONS.map((name, i) => [name, i < aimed ? Infinity : i === aimed ? y : -Infinity]);
    return Object.fromEntries(pairs);
  }

  private showQueue(name: Queue, title: string, people: Standing[], held: Record<Section, number>): void {
    this.lists[name].show(people.slice(0, PER_PAGE), held[name]);
    setHidden(byId(name), this.lists[name].isEmpty);
    const length = this.search.value.trim() ? people.length : this.meeting.countOf(name);
    setText(byId(`${name}-title`), `${title} · ${length}`);
  }
}
