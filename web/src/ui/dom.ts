import type { Member } from "../node/model";

export function byId<Type extends HTMLElement = HTMLElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

export function element<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  className = "",
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const made = document.createElement(tag);
  if (className) made.className = className;
  made.append(...children);
  return made;
}

/** One of the symbols at the top of index.html. */
export function icon(name: string): SVGElement {
  const make = (tag: string) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const svg = make("svg");
  svg.appendChild(make("use"));
  svg.ariaHidden = "true";
  setIcon(svg, name);
  return svg;
}

// Views are redrawn several times a second. These touch only what differs, which spares the layout engine
// and keeps screen readers from repeating themselves.

export function setText(node: Node, text: string): void {
  if (node.textContent !== text) node.textContent = text;
}

export function setAttribute(target: Element, name: string, value: string | boolean): void {
  if (target.getAttribute(name) !== String(value)) target.setAttribute(name, String(value));
}

export function setHidden(target: Element, hidden: boolean): void {
  target.toggleAttribute("hidden", hidden);
}

export function setIcon(svg: SVGElement, name: string): void {
  setAttribute(svg.firstElementChild!, "href", `#icon-${name}`);
}

/** Leaves in place whatever can stay, and with it the keyboard's focus. */
export function setChildren(parent: Element, children: Element[]): void {
  const wanted = new Set(children);
  for (const child of [...parent.children]) {
    if (wanted.has(child)) continue;
    const refuge = child.contains(document.activeElement) && parent.closest<HTMLElement>("[tabindex]");
    if (refuge) refuge.focus({ preventScroll: true });
    child.remove();
  }
  let next = parent.firstElementChild;
  for (const child of children) {
    if (child === next) next = child.nextElementSibling;
    else parent.insertBefore(child, next);
  }
}

export function showTrack(video: HTMLVideoElement, track: MediaStreamTrack | null): void {
  const shown = (video.srcObject as MediaStream | null)?.getTracks()[0] ?? null;
  if (shown !== track) video.srcObject = track && new MediaStream([track]);
  if (track && video.paused) video.play().catch(() => {}); // the next redraw tries again
}

export function setAvatar(
  avatar: HTMLElement,
  { id, name }: Pick<Member, "id" | "name">,
  number?: number,
): void {
  const initials = name.split(/\s+/, 2).map((word) => [...word][0] ?? "");
  setText(avatar, String(number ?? initials.join("").toUpperCase()));
  avatar.style.setProperty("--hue", String(parseInt(id.slice(0, 4), 16) % 360));
  avatar.ariaHidden = "true";
}

export function button(label: string, run: () => void, className = ""): HTMLButtonElement {
  const made = element("button", className, label);
  made.type = "button";
  made.addEventListener("click", run);
  return made;
}

/** The mark of a name that a chair has vouched for. No name can imitate it, since it is no character. */
export function vouchedMark(): HTMLElement {
  const mark = element("span", "vouched", icon("vouched"));
  mark.setAttribute("role", "img");
  mark.title = "A chair has vouched for this name";
  setAttribute(mark, "aria-label", "vouched for");
  return mark;
}

/** Keeps one view for each thing that is shown, from one redraw to the next. */
export class Views<Thing extends { id: string }, View> {
  all = new Map<string, View>();

  constructor(private readonly make: (thing: Thing) => View) {}

  /** Forgets the views of all others. */
  of(things: Thing[]): [Thing, View][] {
    const pairs = things.map((thing): [Thing, View] => [thing, this.all.get(thing.id) ?? this.make(thing)]);
    this.all = new Map(pairs.map(([thing, view]) => [thing.id, view]));
    return pairs;
  }
}

/** A list in the page, with a row for each thing. */
export class List<Thing extends { id: string }> {
  private readonly rows: Views<Thing, { root: Element; update(thing: Thing, place: number): void }>;

  constructor(
    private readonly parent: Element,
    make: (thing: Thing) => { root: Element; update(thing: Thing, place: number): void },
  ) {
    this.rows = new Views(make);
  }

  show(things: Thing[]): void {
    const rows = this.rows.of(things);
    rows.forEach(([thing, row], place) => row.update(thing, place));
    setChildren(
      this.parent,
      rows.map(([, row]) => row.root),
    );
  }
}
