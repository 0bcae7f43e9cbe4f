import type { Meeting } from "../meeting";
import type { Member, PeerId } from "../node/model";
import { byId, element, icon, setAttribute, setAvatar, setChildren, setHidden, setText, Views } from "./dom";
import { count } from "./words";

/** So that "jose" finds José. */
const plain = (text: string) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();

class Row {
  private readonly avatar = element("div", "avatar");
  private readonly name = element("span", "name");
  private readonly microphone = icon("mic");
  private readonly camera = icon("camera");
  private readonly pin = element("button", "plain", icon("pin"));
  readonly root = element("li", "person", this.avatar, this.name, this.microphone, this.camera, this.pin);
  private shown: Member | null = null;

  constructor(
    private readonly meeting: Meeting,
    id: PeerId,
  ) {
    this.pin.addEventListener("click", () => meeting.togglePin(id));
  }

  update(member: Member, now: number): void {
    setAttribute(this.pin, "aria-pressed", this.meeting.pinned === member.id);
    this.root.classList.toggle("speaking", this.meeting.isSpeaking(member.id, now));
    if (member === this.shown) return;
    this.shown = member;
    setAvatar(this.avatar, member);
    setText(this.name, this.meeting.isSelf(member.id) ? `${member.name} (you)` : member.name);
    setHidden(this.microphone, !member.microphone);
    setHidden(this.camera, !member.camera);
    const devices = `camera ${member.camera ? "on" : "off"}, microphone ${member.microphone ? "on" : "off"}`;
    setAttribute(this.pin, "aria-label", `Pin ${member.name}, ${devices}`);
  }
}

/** The searchable list of everyone in the meeting. */
export class People {
  private readonly search = byId<HTMLInputElement>("search");
  private readonly rows = new Views(({ id }) => new Row(this.meeting, id));

  constructor(private readonly meeting: Meeting) {
    this.search.addEventListener("input", () => meeting.changed.raise());
  }

  update(now: number): void {
    const { members } = this.meeting;
    const query = plain(this.search.value.trim());
    const found = query ? members.filter(({ name }) => plain(name).includes(query)) : members;
    const rows = this.rows.of(found);
    for (const [member, row] of rows) row.update(member, now);
    setChildren(
      byId("people-list"),
      rows.map(([, row]) => row.root),
    );
    const everyone = count(members.length, "person", "people");
    setText(byId("people-count"), query ? `${found.length} of ${everyone}` : everyone);
  }
}
