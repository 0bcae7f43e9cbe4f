import type { Input } from "../capture/input";
import { canCapture } from "../capture/read_track";
import type { Meeting } from "../meeting";
import { element, icon, setAttribute, setHidden, setIcon, setText } from "./dom";
import type { PanelName, Panels } from "./panels";

interface Face {
  icon: string;
  label: string;
  look?: "off" | "active";
  expanded?: boolean;
  /** How many things wait behind it, and what they are. */
  badge?: [number, string];
  hidden?: boolean;
  disabled?: boolean;
}

interface Control {
  action: string;
  key?: string;
  face(): Face;
  run(): void;
}

function controlsOf(meeting: Meeting, panels: Panels): Control[] {
  const { microphone, camera, screen } = meeting.own;
  const device = (
    input: Input,
    key: string,
    barred: () => boolean | undefined,
    on: Face,
    off: Face,
  ): Control => ({
    action: input.kind,
    key,
    face: () => ({ ...(input.track ? on : off), disabled: !canCapture() || barred() }),
    run: () => input.toggle(),
  });
  const panel = (
    action: PanelName,
    label: string,
    key: string,
    more = (): Partial<Face> => ({}),
  ): Control => ({
    action,
    key,
    face: () => {
      const expanded = panels.open === action;
      return { icon: action, label, look: expanded ? "active" : undefined, expanded, ...more() };
    },
    run: () => panels.toggle(action),
  });
  return [
    device(
      microphone,
      "m",
      () => meeting.self?.muted,
      { icon: "mic", label: "Mute" },
      { icon: "mic-off", label: "Unmute", look: "off" },
    ),
    device(
      camera,
      "v",
      () => meeting.self?.cameraBarred || meeting.audioOnly,
      { icon: "camera", label: "Stop camera" },
      { icon: "camera-off", label: "Start camera", look: "off" },
    ),
    device(
      screen,
      "s",
      () => meeting.self?.cameraBarred || !navigator.mediaDevices.getDisplayMedia,
      { icon: "screen", label: "Stop sharing", look: "active" },
      { icon: "screen", label: "Share screen" },
    ),
    {
      action: "hand",
      key: "r",
      face: () =>
        meeting.handUp
          ? { icon: "hand", label: "Lower hand", look: "active" }
          : { icon: "hand", label: "Raise hand" },
      run: () => meeting.act({ do: "hand", on: !meeting.handUp }),
    },
    panel("people", "People", "p", () => {
      const { hands, waiting, chair } = meeting.state;
      return { badge: [hands.length + (chair ? waiting.length : 0), "with a hand up or at the door"] };
    }),
    panel("chat", "Chat", "c", () => ({ badge: [meeting.chat.unread.length, "unread"] })),
    panel("chair", "Chair", "o", () => ({ hidden: !meeting.state.chair })),
    panel("devices", "Devices", "d"),
    panel("health", "Health", "h"),
    {
      action: "invite",
      key: "i",
      face: () => ({ icon: "invite", label: "Invite" }),
      run: () => meeting.node.requestInvitation(),
    },
    { action: "leave", face: () => ({ icon: "leave", label: "Leave" }), run: () => meeting.leave() },
  ];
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
    setText(words, face.label);
    const [waiting, what] = face.badge ?? [0, ""];
    setAttribute(badge, "data-count", String(waiting));
    setHidden(button, face.hidden ?? false);
    button.toggleAttribute("disabled", face.disabled ?? false);
    setAttribute(button, "aria-label", face.label);
    setAttribute(button, "aria-description", waiting > 0 ? `${waiting} ${what}` : "");
    setAttribute(button, "title", control.key ? `${face.label} (${control.key.toUpperCase()})` : face.label);
    setAttribute(button, "data-look", face.look ?? "");
    if (face.expanded !== undefined) setAttribute(button, "aria-expanded", face.expanded);
  };
}

/** The buttons of the meeting, and the keys that stand for them. */
export class Controls {
  private readonly controls: Control[];
  private readonly redraws: (() => void)[];

  constructor(
    private readonly meeting: Meeting,
    private readonly panels: Panels,
  ) {
    this.controls = controlsOf(meeting, panels);
    this.redraws = this.controls.flatMap((control) => {
      const buttons = document.querySelectorAll<HTMLButtonElement>(`[data-action="${control.action}"]`);
      return Array.from(buttons, (button) => bind(button, control));
    });
    document.addEventListener("keydown", (event) => this.press(event));
  }

  update(): void {
    for (const redraw of this.redraws) redraw();
  }

  private press(event: KeyboardEvent): void {
    if (!this.meeting.joined || this.meeting.keptOut || document.querySelector("dialog[open]")) return;
    if (event.key === "Escape") return this.panels.close();
    const typing = (event.target as Element).matches(
      "textarea, select, input:not([type=checkbox], [type=radio])",
    );
    if (event.ctrlKey || event.metaKey || event.altKey || event.repeat || typing) return;
    const control = this.controls.find(({ key }) => key === event.key.toLowerCase());
    if (!control || control.face().disabled || control.face().hidden) return;
    event.preventDefault();
    control.run();
  }
}
