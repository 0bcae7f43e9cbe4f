import type { Meeting } from "../meeting";
import { confirm } from "../ui/confirm";
import { button, byId, element, List, setAttribute, setChildren, setHidden, setText } from "../ui/dom";
import { isolated } from "../text";
import { list, live, t } from "../words";
import { ALL_ROOMS, type Division, isGroup, MAIN_ROOM } from "./model";

interface Option {
  id: string;
  label: string;
}

/** Keeps a select's options, and the user's choice among them. */
export class Options {
  private readonly made = new Map<string, HTMLOptionElement>();

  constructor(readonly select: HTMLSelectElement) {}

  show(options: Option[], chosen = this.select.value): void {
    const elements = options.map(({ id, label }) => {
      const option = this.made.get(id) ?? new Option("", id);
      this.made.set(id, option);
      setText(option, label);
      return option;
    });
    setChildren(this.select, elements);
    if (this.select.value !== chosen && options.some(({ id }) => id === chosen)) this.select.value = chosen;
  }
}

interface Room {
  id: string;
  number: number;
  heads: number;
}

function rowOf(meeting: Meeting, { number }: Room): { root: HTMLElement; update: (room: Room) => void } {
  const [name, detail] = [element("p", "named"), element("p", "detail")];
  const enter = button(live("Enter#room"), () => meeting.act({ do: "room", room: number }), "small");
  const root = element("li", "person room", element("div", "who", name, detail), enter);
  const update = ({ heads }: Room): void => {
    const { rooms, state } = meeting;
    const { own, assigned, free } = rooms.known.rooms!;
    const isHere = rooms.own === number;
    setText(name, rooms.nameOf(number));
    const note = isHere ? t("You are here") : isGroup(number) && number === assigned && t("Your room");
    setText(detail, [t("{n} person|{n} people", { n: heads }), note].filter(Boolean).join(" · "));
    setAttribute(root, "aria-current", isHere);
    setAttribute(enter, "aria-label", `${enter.textContent}: ${rooms.nameOf(number)}`);
    setHidden(enter, own === number || !(free || state.chair || [MAIN_ROOM, assigned].includes(number)));
  };
  return { root, update };
}

/** The working groups and the interpreters' languages, and for a chair what opens and closes the first. */
export class RoomsPanel {
  private readonly rows: List<Room>;
  private readonly languages = new Options(byId<HTMLSelectElement>("rooms-language"));
  private readonly division = byId<HTMLSelectElement>("rooms-by");
  private readonly count = byId<HTMLInputElement>("rooms-count");
  /** Until the state shows the user's choice. */
  private choosingUntil = 0;

  constructor(private readonly meeting: Meeting) {
    this.rows = new List(byId("rooms-list"), (room) => rowOf(meeting, room));
    byId("rooms-open").addEventListener("submit", (event) => {
      event.preventDefault();
      const by = this.division.value as Division;
      meeting.act({ do: "open_rooms", by, ...(by !== "region" && { count: this.count.valueAsNumber }) });
      byId("rooms").focus();
    });
    this.division.addEventListener("change", () => meeting.changed.raise());
    byId("rooms-all").addEventListener("click", () =>
      meeting.act({ do: "room", room: meeting.rooms.known.rooms?.own === ALL_ROOMS ? MAIN_ROOM : ALL_ROOMS }),
    );
    byId("rooms-recall").addEventListener("click", () => void this.recall());
    this.languages.select.addEventListener("change", () => {
      this.choosingUntil = performance.now() + 2000;
      meeting.act({ do: "listen", language: this.languages.select.value || undefined });
    });
  }

  update(): void {
    const { rooms, state, node } = this.meeting;
    const open = rooms.known.rooms;
    this.rows.show(open?.list.map(({ heads }, number) => ({ id: String(number), number, heads })) ?? []);
    setHidden(byId("rooms-none"), !!open);
    setHidden(byId("rooms-open"), !state.chair || !!open);
    setHidden(this.count.parentElement!, (this.count.disabled = this.division.value === "region"));
    setHidden(byId("rooms-orders"), !state.chair || !open);
    setText(byId("rooms-all"), t(open?.own === ALL_ROOMS ? "Stop speaking to all" : "Speak to all rooms"));
    const names = open?.people.map(({ name }) => isolated(name)).sort() ?? [];
    setText(
      byId("rooms-company"),
      names.length > 0 ? t("In this room: {names}.", { names: list(names) }) : "",
    );
    setHidden(byId("rooms-privacy"), !open);

    setHidden(byId("rooms-interpreted"), rooms.languages.length === 0);
    this.languages.select.disabled = node.isBridged || rooms.own !== MAIN_ROOM;
    const chosen = rooms.languages.find((each) => each === rooms.known.language) ?? "";
    this.languages.show(
      [{ id: "", label: t("The floor alone") }, ...rooms.languages.map((id) => ({ id, label: id }))],
      performance.now() < this.choosingUntil ? undefined : node.isBridged ? "" : chosen,
    );
  }

  private async recall(): Promise<void> {
    const text = t("The working groups end at once, and everybody is back in the main room.");
    if (!(await confirm(t("Recall everybody?"), text, t("Recall")))) return;
    this.meeting.act({ do: "recall" });
    byId("rooms").focus();
  }
}
