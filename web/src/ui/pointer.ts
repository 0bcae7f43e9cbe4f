// A click must land on what the user was aiming at.

// Time enough to see what a click has done, and to aim the next.
const AIMING_MS = 2000;

/**
 * A double click is one press: its second half would undo the first, or press what the first has put under it.
 * Only pages are turned by quick clicks.
 */
export function guardDoubleClicks(): void {
  let first: Element | null = null;
  const guard = (event: MouseEvent) => {
    const pressed = (event.target as Element).closest("button, a, label");
    if (event.detail <= 1) first = pressed;
    if (!pressed || (pressed === first && (event.detail !== 2 || pressed.closest(".pager")))) return;
    event.preventDefault();
    event.stopPropagation();
  };
  document.addEventListener("click", guard, { capture: true });
}

/** Where in a box the user is aiming. Whatever is drawn there, or above, has to keep its place. */
export class Aim {
  private pointer: { x: number; y: number; at: number; hovers: boolean } | null = null;

  constructor(private readonly box: HTMLElement) {
    const note = ({ clientX, clientY, pointerType }: PointerEvent) =>
      (this.pointer = { x: clientX, y: clientY, at: performance.now(), hovers: pointerType !== "touch" });
    box.addEventListener("pointermove", note);
    box.addEventListener("pointerdown", note);
    // A finger leaves after every tap.
    box.addEventListener("pointerleave", () => this.pointer?.hovers && this.release());
  }

  /** In the window's pixels. Minus infinity unless the pointer has just moved there, or rests on a button. */
  get y(): number {
    if (!this.pointer) return -Infinity;
    const { x, y, at, hovers } = this.pointer;
    const under = hovers ? document.elementFromPoint(x, y)?.closest("button:enabled") : null;
    return performance.now() - at < AIMING_MS || (under && this.box.contains(under)) ? y : -Infinity;
  }

  /** The user has asked for something else to be shown. */
  release(): void {
    this.pointer = null;
  }
}
