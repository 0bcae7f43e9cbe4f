import { PersonForms } from "../audience/person_forms";
import type { Meeting } from "../meeting";
import type { Action, PeerId, Person } from "../node/model";
import { asTyped, isolated, MAX_NAME_BYTES } from "../text";
import { type Label, t } from "../words";
import { confirm } from "./confirm";
import { button, byId, setHidden, setText } from "./dom";
import { orderEvenIfAlone } from "./hasty_order";
import { limit } from "./text_box";

/** All that the user can do about one person. */
export class PersonMenu {
  private readonly dialog = byId<HTMLDialogElement>("person");
  private readonly checkName = limit(byId<HTMLInputElement>("vouch-name"), MAX_NAME_BYTES);

  private readonly forms: PersonForms;

  constructor(
    private readonly meeting: Meeting,
    private readonly writeTo: (person: Person) => void,
  ) {
    this.forms = new PersonForms(meeting, () => this.dialog.close());
  }

  open(id: PeerId): void {
    const person = this.meeting.person(id);
    if (!person) return;
    setText(byId("person-title"), person.name);
    const name = person.vouched
      ? t("A chair has vouched for this name.")
      : t("They chose this name, and nobody has checked it.");
    setText(byId("person-note"), t("{note} Their key begins {key}.", { note: name, key: id.slice(0, 8) }));
    const choice = (label: Label, run: () => unknown, className = "") =>
      button(t(label), () => (this.dialog.close(), run()), className);
    const choices = [
      choice(this.meeting.pinned === id ? "Unpin" : "Pin for me", () => this.meeting.togglePin(id)),
      ...this.orders(person).map(([label, action]) => choice(label, () => this.give(action))),
      ...(this.meeting.isSelf(id) ? [] : [choice("Write in private", () => this.writeTo(person))]),
    ];
    // A chair has to be dismissed first.
    if (this.meeting.state.chair && !person.chair)
      choices.push(choice("Remove from the meeting", () => this.remove(person), "danger"));
    byId("person-choices").replaceChildren(...choices);
    this.offerToVouch(person);
    this.forms.offer(person);
    this.dialog.showModal();
    choices[0]!.focus();
  }

  /** Its owner cannot change a name that is vouched for, so this is also how one is corrected. */
  private offerToVouch({ id, name }: Person): void {
    const [form, box] = [byId("vouch"), byId<HTMLInputElement>("vouch-name")];
    setHidden(form, !this.meeting.state.chair);
    box.value = name;
    this.checkName();
    form.onsubmit = (event) => {
      event.preventDefault();
      this.dialog.close();
      this.meeting.act({ do: "admit", who: id, name: asTyped(box.value) });
    };
  }

  private give(action: Action): void {
    if (action.do === "dismiss") void orderEvenIfAlone(this.meeting, { ...action, do: action.do });
    else this.meeting.act(action);
  }

  private orders(person: Person): [Label, Action][] {
    const { chair, organiser, spotlight, captioner, hands } = this.meeting.state;
    if (!chair) return [];
    const who = person.id;
    const other = !this.meeting.isSelf(who);
    const orders: ([Label, Action] | false)[] = [
      person.muted ? ["Allow to speak", { do: "unmute", who }] : other && ["Mute", { do: "mute", who }],
      hands.includes(who) && ["Lower their hand", { do: "lower_hand", who }],
      spotlight === who
        ? ["End the spotlight", { do: "spotlight" }]
        : ["Spotlight for everybody", { do: "spotlight", who }],
      person.presenter
        ? ["End their turn as presenter", { do: "camera", who, place: "line" }]
        : ["Make a presenter", { do: "camera", who, place: "presenter" }],
      person.cameraBarred
        ? ["Allow their camera and screen", { do: "camera", who, place: "line" }]
        : other && ["Stop their camera and screen", { do: "camera", who, place: "barred" }],
      captioner === who
        ? ["End the captions", { do: "captioner" }]
        : ["Make the captioner", { do: "captioner", who }],
      !!this.meeting.rooms.languageOf(who) && ["End their interpreting", { do: "interpreter", who }],
      organiser &&
        other &&
        (person.chair
          ? ["Dismiss as chair", { do: "dismiss", who }]
          : ["Make a chair", { do: "appoint", who }]),
    ];
    return orders.filter((order) => order !== false);
  }

  private async remove({ id, name }: Person): Promise<void> {
    const open = this.meeting.state.door === "open";
    const more = open
      ? ` ${t("They still have the link: to keep them from coming back as somebody else, replace it.")}`
      : "";
    if (
      await confirm(
        t("Remove {name}?", { name: isolated(name) }),
        t("They stop seeing and hearing the meeting at once.") + more,
        t("Remove"),
      )
    )
      this.meeting.act({ do: "remove", who: id });
  }
}
