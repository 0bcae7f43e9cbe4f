import type { Meeting } from "../meeting";
import type { Person } from "../node/model";
import { asTyped } from "../text";
import { byId, setHidden } from "../ui/dom";
import { limit } from "../ui/text_box";
import { ALL_ROOMS, MAIN_ROOM, MAX_LANGUAGE_BYTES, type RoomOrder } from "./model";
import { Options } from "./rooms_panel";

/** In a chair's options for one person: their room, and the language into which they interpret. */
export class PersonForms {
  private readonly room = new Options(byId<HTMLSelectElement>("assign-room"));
  private readonly language = byId<HTMLInputElement>("interpret-language");
  private readonly checkLanguage = limit(this.language, MAX_LANGUAGE_BYTES);

  constructor(
    private readonly meeting: Meeting,
    private readonly close: () => void,
  ) {}

  offer({ id: who, room = MAIN_ROOM }: Person): void {
    const { rooms, state } = this.meeting;
    const open = rooms.known.rooms?.list ?? [];
    const options = open.map((_, number) => ({ id: String(number), label: rooms.nameOf(number) }));
    this.room.show(options, String(room === ALL_ROOMS ? MAIN_ROOM : room));
    this.bind("assign", state.chair && open.length > 0, () => ({
      do: "assign",
      who,
      room: Number(this.room.select.value),
    }));
    this.language.value = "";
    this.checkLanguage();
    this.bind("interpret", state.chair && !rooms.languageOf(who), () => ({
      do: "interpreter",
      who,
      language: asTyped(this.language.value).trim(),
    }));
  }

  private bind(form: string, isOffered: boolean, order: () => RoomOrder): void {
    setHidden(byId(form), !isOffered);
    byId(form).onsubmit = (event) => {
      event.preventDefault();
      this.close();
      this.meeting.act(order());
    };
  }
}
