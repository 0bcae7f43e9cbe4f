import { recall, remember } from "../memory";

const FIELD = "textarea, select, input:not([type=checkbox], [type=radio], [type=file])";
const LETTER = /^(\S|\P{ASCII}+|Dead|Process|Backspace)$/u;

/** The chat and the captions each have one box, which is meant wherever in them the focus is. */
function boxAt(target: Element): HTMLElement | null {
  const own = target.closest("#chat, #captions")?.querySelector<HTMLElement>("#chat-text, #caption-text");
  return own?.checkVisibility() ? own : target.closest(`#meeting :is(${FIELD}):not(select)`);
}

/**
 * Tells words from shortcuts, which would turn a microphone on. People type on after a click elsewhere, after a reload, and after a
 * chair's order has taken their box away. So letters go to the box that was last written in, or nowhere, until the
 * user closes it or presses Escape.
 */
export class Typing {
  private box = document.querySelector<HTMLElement>(`:is(#chat-text, #caption-text)[id="${recall("writingIn")}"]`);
  /** The box is the one from before a reload, which has closed the chat. */
  private isFromBefore = true;
  /** It has the focus only because it was clicked, so a space is not meant to press it again. */
  private clicked: Element | null = null;

  constructor(private readonly openChat: () => void) {
    const enter = ({ target }: Event): void => {
      const box = boxAt(target as Element);
      if (box) this.writeIn(box);
    };
    document.addEventListener("input", enter);
    // The search has the focus whenever People is opened, so that alone shows no wish to write.
    document.addEventListener(
      "focusin",
      (event) => (event.target as Element).id !== "search" && enter(event),
    );
    document.addEventListener("click", ({ target, detail }) => {
      this.clicked = detail > 0 ? (target as Element).closest("button, a, input, select, [tabindex]") : null;
      if (!(target as Element).closest(".notice") && !this.box?.checkVisibility()) this.writeIn(null);
    });
  }

  /** Call after Escape has done its work. If that closed something else, the user is still writing. */
  escape(hasClosedSomething: boolean): void {
    const goesOn = hasClosedSomething || this.box === document.activeElement;
    if (!goesOn || !this.box?.checkVisibility()) this.writeIn(null);
  }

  /** Somebody who has sent their words and unmutes is speaking now, and M must mute them. */
  noteUnmuting(): void {
    if (this.box?.matches("#chat-text:placeholder-shown")) this.writeIn(null);
  }

  /** Whether the key is a part of somebody's words. If so, it is sent to their box. */
  takes(event: KeyboardEvent): boolean {
    const target = event.target as Element;
    if (event.key === "Tab") this.clicked = null;
    if (target.matches(FIELD) && target.id !== "caption-speaker") return true;
    if (!this.box || event.ctrlKey || event.metaKey) return false;
    const isStray = target === this.clicked || !target.matches("button, a, input, select, .tile");
    if (!LETTER.test(event.key) && !(isStray && [" ", "Enter"].includes(event.key))) return false;
    if (this.isFromBefore && this.box.id === "chat-text") this.openChat();
    this.box.focus();
    if (event.key === "Enter" || document.activeElement !== this.box) event.preventDefault();
    return true;
  }

  private writeIn(box: HTMLElement | null): void {
    if (box !== this.box) remember("writingIn", box?.id ?? "");
    [this.box, this.isFromBefore] = [box, false];
  }
}
