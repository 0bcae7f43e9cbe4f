import { canCapture } from "../capture/read_track";
import type { Meeting } from "../meeting";
import { element, icon, setAttribute, setIcon, setText } from "./dom";
import type { PanelName, Panels } from "./panels";

interface Face {
  icon: string;
  label: string;
  look?: "off" | "active";
  expanded?: boolean;
}

interface Control {
  action: string;
  key?: string;
  disabled?: boolean;
  face(): Face;
  run(): void;
}

function controlsOf(meeting: Meeting, panels: Panels): Control[] {
  const { microphone, camera, screen } = meeting.own;
  const disabled = !canCapture();
  const panel = (action: PanelName, label: string, key: string): Control => ({
    action,
    key,
    face: () => ({
      icon: action,
      label,
      look: panels.open === action ? "active" : undefined,
      expanded: panels.open === action,
    }),
    run: () => panels.toggle(action),
  });
  return [
    {
      action: "microphone",
      key: "m",
      disabled,
      face: () =>
        microphone.track ? { icon: "mic", label: "Mute" } : { icon: "mic-off", label: "Unmute", look: "off" },
      run: () => microphone.toggle(),
    },
    {
      action: "camera",
      key: "v",
      disabled,
      face: () =>
        camera.track
          ? { icon: "camera", label: "Stop camera" }
          : { icon: "camera-off", label: "Start camera", look: "off" },
      run: () => camera.toggle(),
    },
    {
      action: "screen",
      key: "s",
      disabled,
      face: () =>
        screen.track
          ? { icon: "screen", label: "Stop sharing", look: "active" }
          : { icon: "screen", label: "Share screen" },
      run: () => screen.toggle(),
    },
    panel("people", "People", "p"),
    panel("health", "Health", "h"),
    {
      action: "invite",
      key: "i",
      face: () => ({ icon: "invite", label: "Copy invitation" }),
      run: () => meeting.node.requestInvitation(),
    },
    { action: "leave", face: () => ({ icon: "leave", label: "Leave" }), run: () => meeting.leave() },
  ];
}

/** Brings one button to life, and returns what redraws it. */
function bind(button: HTMLButtonElement, control: Control): () => void {
  const [picture, words] = [icon(control.face().icon), element("span")];
  button.append(picture, words);
  button.disabled = control.disabled ?? false;
  button.ariaKeyShortcuts = control.key ?? null;
  button.addEventListener("click", control.run);
  return () => {
    const face = control.face();
    setIcon(picture, face.icon);
    setText(words, face.label);
    setAttribute(button, "aria-label", face.label);
    setAttribute(button, "title", control.key ? `${face.label} (${control.key.toUpperCase()})` : face.label);
    setAttribute(button, "data-look", face.look ?? "");
    if (face.expanded !== undefined) setAttribute(button, "aria-expanded", face.expanded);
  };
}

/** The buttons of the lobby and the meeting, and the keys that stand for them. */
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
    if (!this.meeting.joined || document.querySelector("dialog[open]")) return;
    if (event.key === "Escape") return this.panels.close();
    if (
      event.ctrlKey ||
      event.metaKey ||
      event.altKey ||
      event.repeat ||
      event.target instanceof HTMLInputElement
    )
      return;
    const control = this.controls.find(({ key }) => key === event.key.toLowerCase());
    if (!control || control.disabled) return;
    event.preventDefault();
    control.run();
  }
}
