import type { Input } from "../capture/input";
import { canCapture } from "../capture/read_track";
import { type Meeting, takesPart } from "../meeting";
import { type Label, t } from "../words";
import { confirm } from "./confirm";
import { byId, element, icon, setAttribute, setHidden, setIcon, setText } from "./dom";
import type { Grid } from "./grid";
import type { PanelName, Panels } from "./panels";
import { Typing } from "./typing";

interface Face {
  icon: string;
  label: Label;
  /** For a phone, if the label is too long there. */
  short?: Label;
  look?: "off" | "active" | "pending";
  expanded?: boolean;
  /** How many things wait behind it, and what they are. */
  badge?: [number, string];
  hidden?: boolean;
  disabled?: boolean;
  /** Why it is disabled, if no notice says so. */
  hint?: Label;
}

interface Control {
  action: string;
  key?: string;
  face(): Face;
  run(): void;
}

/** Whatever is on, or will go on by itself, says so and can be stopped. */
function device(input: Input, key: string, barred: () => boolean | undefined, on: Face, off: Face): Control {
  const pending: Face = { ...off, label: `Cancel ${input.kind}`, short: "Cancel#short", look: "pending" };
  const face = () =>
    input.track ? on : input.wanted ? pending : { ...off, disabled: !canCapture() || barred() };
  return { action: input.kind, key, face, run: () => input.toggle() };
}

function deviceControls(meeting: Meeting): Control[] {
  const { microphone, camera, screen } = meeting.own;
  const video = (input: Input, key: string, on: Face, off: Face): Control => {
    const control = device(input, key, () => meeting.self?.cameraBarred || meeting.node.isBridged, on, off);
    const hint = "A field line has no room for your camera or screen. You can turn it off under Devices.";
    return { ...control, face: () => ({ ...control.face(), ...(meeting.node.isBridged && { hint }) }) };
  };
  return [
    device(
      microphone,
      "m",
      () => meeting.self?.muted,
      { icon: "mic", label: "Mute", short: "Mute#short" },
      { icon: "mic-off", label: "Unmute", short: "Unmute#short", look: "off" },
    ),
    video(
      camera,
      "v",
      { icon: "camera", label: "Stop camera", short: "Camera" },
      { icon: "camera-off", label: "Start camera", short: "Camera", look: "off" },
    ),
    video(
      screen,
      "s",
      { icon: "screen", label: "Stop sharing", short: "Share screen#short", look: "active" },
      // No phone's browser can.
      {
        icon: "screen",
        label: "Share screen",
        short: "Share screen#short",
        hidden: !("getDisplayMedia" in navigator.mediaDevices),
      },
    ),
  ];
}

async function leave(meeting: Meeting): Promise<void> {
  const { chair, waiting, people } = meeting.state;
  const strands = chair && waiting.length > 0 && !people.some((each) => each.chair && !meeting.isSelf(each.id));
  const ask = () => confirm(t("Leave while people wait?"), t("No other chair is here to let them in."), t("Leave"));
  if (!strands || (await ask())) meeting.leave();
}

function otherControls(meeting: Meeting, panels: Panels, more: More): Control[] {
  const panel = (
    action: PanelName,
    label: Label,
    key: string,
    extra = (): Partial<Face> => ({}),
  ): Control => ({
    action,
    key,
    face: () => {
      const expanded = panels.open === action;
      return { icon: action, label, look: expanded ? "active" : undefined, expanded, ...extra() };
    },
    run: () => panels.toggle(action),
  });
  return [
    {
      action: "hand",
      key: "r",
      face: () =>
        meeting.hand.isUp
          ? { icon: "hand", label: "Lower hand", short: "Hand", look: "active" }
          : { icon: "hand", label: "Raise hand", short: "Hand" },
      run: () => meeting.hand.toggle(),
    },
    panel("people", "People", "p", () => {
      const waiting = meeting.state.chair ? meeting.countOf("waiting") : 0;
      return {
        short: "People#short",
        badge: [meeting.countOf("hands") + waiting, t("with a hand up or at the door")],
      };
    }),
    panel("chat", "Chat", "c", () => ({ badge: [meeting.chat.unread.length, t("unread")] })),
    panel("words", "Private", "w", () => ({
      icon: "lock",
      hidden: meeting.words.all.length === 0 && panels.open !== "words",
      badge: [meeting.words.unread, t("unread")],
    })),
    panel("rooms", "Rooms", "b", () => ({ hidden: !meeting.rooms.summary && panels.open !== "rooms" })),
    panel("votes", "Votes", "q", () => ({ short: "Votes#short", hidden: !meeting.state.votes })),
    panel("chair", "Chair", "o", () => ({ hidden: !meeting.state.chair, badge: panels.chairTabs.badge })),
    {
      action: "captions",
      key: "t",
      face: () => ({
        icon: "captions",
        label: meeting.captions.on ? "Hide captions" : "Show captions",
        short: "Captions",
        look: meeting.captions.on ? "active" : undefined,
        hidden: meeting.state.captioner
          ? meeting.isSelf(meeting.state.captioner)
          : !meeting.captions.haveBegun,
      }),
      run: () => meeting.captions.toggle(),
    },
    {
      action: "view",
      key: "g",
      face: () => ({
        ...(meeting.viewChoice.view === "speaker"
          ? { icon: "gallery", label: "Gallery" }
          : { icon: "speaker", label: "Speaker view", short: "Speaker view#short" }),
        // Between two, either view shows the other.
        hidden: meeting.viewChoice.view === "gallery" && meeting.people.filter(takesPart).length <= 2,
      }),
      run: () => meeting.toggleView(),
    },
    panel("devices", "Devices", "d"),
    panel("health", "Health", "h"),
    {
      action: "record",
      face: () =>
        meeting.recorder.on
          ? { icon: "record", label: "Stop recording", short: "Recording", look: "off" }
          : { icon: "record", label: "Record", hidden: meeting.node.isGuest },
      run: () => meeting.recorder.ask(meeting.recorder.on ? "stop" : "start"),
    },
    {
      action: "invite",
      key: "i",
      face: () => ({ icon: "invite", label: "Invite" }),
      run: () =>
        meeting.node.connected || meeting.node.isGuest
          ? meeting.node.requestInvitation()
          : meeting.tellNotDone("There is no link to give"),
    },
    {
      action: "more",
      face: () => ({
        icon: "more",
        label: "More",
        expanded: more.isOpen,
        badge: meeting.words.unread > 0 ? [meeting.words.unread, t("unread")] : panels.chairTabs.badge,
        look: more.isOpen ? "active" : undefined,
      }),
      run: () => more.show(!more.isOpen),
    },
    { action: "leave", face: () => ({ icon: "leave", label: "Leave" }), run: () => void leave(meeting) },
  ];
}

/** The controls for which a small screen has no room. On a large one the style puts them in the row. */
class More {
  isOpen = false;
  private readonly menu = byId("more");
  private readonly opener = document.querySelector<HTMLElement>('[data-action="more"]')!;

  constructor(private readonly changed: () => void) {
    document.addEventListener("click", ({ target }) => {
      if (!this.opener.contains(target as Node)) this.show(false);
    });
  }

  show(open: boolean): void {
    if (open === this.isOpen) return;
    if (this.menu.contains(document.activeElement)) this.opener.focus();
    this.menu.classList.toggle("open", (this.isOpen = open));
    this.changed();
  }
}

/** Brings one button to life, and returns what redraws it. */
function bind(button: HTMLButtonElement, control: Control): () => void {
  const [picture, words, badge] = [icon(control.face().icon), element("span"), element("b", "badge")];
  button.append(picture, words, badge);
  button.ariaKeyShortcuts = control.key ?? null;
  button.addEventListener("click", control.run);
  return () => {
    const face = control.face();
    setIcon(picture, face.icon);
    const label = t(face.label);
    setText(words, label);
    setAttribute(button, "data-short", t(face.short ?? face.label));
    const [waiting, what] = face.badge ?? [0, ""];
    setAttribute(badge, "data-count", String(waiting));
    setHidden(button, face.hidden ?? false);
    button.toggleAttribute("disabled", face.disabled ?? false);
    setAttribute(button, "aria-label", label);
    setAttribute(button, "aria-description", waiting > 0 ? `${waiting} ${what}` : "");
    const title = control.key ? `${label} (${control.key.toUpperCase()})` : label;
    setAttribute(button, "title", face.hint ? t(face.hint) : title);
    setAttribute(button, "data-look", face.look ?? "");
    if (face.expanded !== undefined) setAttribute(button, "aria-expanded", face.expanded);
  };
}

/** The key's own letter, or on a keyboard of another script, the Latin letter in its place. */
const letterOf = ({ key, code }: KeyboardEvent): string =>
  (/^[\0-\x7f]*$/.test(key) ? key : code.replace("Key", "")).toLowerCase();

/** The buttons of the meeting, and the keys that stand for them. */
export class Controls {
  private readonly controls: Control[];
  private readonly redraws: (() => void)[];
  private readonly more = new More(() => this.meeting.changed.raise());
  private readonly typing = new Typing(() => this.panels.open === "chat" || this.panels.toggle("chat"));

  constructor(
    private readonly meeting: Meeting,
    private readonly panels: Panels,
    grid: Grid,
  ) {
    // Its buttons are on the tiles.
    const fullScreen: Control = {
      action: "full-screen",
      key: "f",
      face: () => ({ icon: "expand", label: "Full screen" }),
      run: () => grid.toggleFullScreen(),
    };
    this.controls = [...deviceControls(meeting), ...otherControls(meeting, panels, this.more), fullScreen];
    this.redraws = this.controls.flatMap((control) => {
      const buttons = document.querySelectorAll<HTMLButtonElement>(`[data-action="${control.action}"]`);
      return Array.from(buttons, (button) => bind(button, control));
    });
    document.addEventListener("keydown", (event) => this.press(event));
    document
      .querySelector('[data-action="microphone"]')!
      .addEventListener("click", () => meeting.own.microphone.wanted && this.typing.noteUnmuting());
    byId("summary").addEventListener("click", () => panels.toggle("health"));
    byId("audio-only-chip").addEventListener("click", () => panels.toggle("devices"));
  }

  update(): void {
    for (const redraw of this.redraws) redraw();
  }

  private escape(): void {
    const closes = this.more.isOpen || this.panels.open !== null;
    if (this.more.isOpen) this.more.show(false);
    else this.panels.close();
    this.typing.escape(closes);
  }

  private press(event: KeyboardEvent): void {
    if (!this.meeting.joined || this.meeting.keptOut || document.querySelector("dialog[open]")) return;
    if (event.key === "Escape" && !event.isComposing) return this.escape();
    if (this.typing.takes(event) || event.ctrlKey || event.metaKey || event.altKey || event.repeat) return;
    const control = this.controls.find(({ key }) => key === letterOf(event));
    if (control?.face().hint) this.meeting.news.tell("control", "warn", control.face().hint!);
    if (!control || control.face().disabled || control.face().hidden) return;
    event.preventDefault();
    control.run();
  }
}
