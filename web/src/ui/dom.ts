import type { Member } from "../node/model";
import { initialsOf } from "../text";
import { liveAttribute } from "../words";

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

/** It is laid out in the direction of its own script. */
export const nameElement = (tag: "span" | "b", name: string | Text = ""): HTMLElement =>
  Object.assign(element(tag, "name", name), { dir: "auto" });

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
  setText(avatar, String(number ?? initialsOf(name)));
  avatar.style.setProperty("--hue", String(parseInt(id.slice(0, 4), 16) % 360));
  setAttribute(avatar, "aria-hidden", true);
}

export function button(label: string | Text, run: () => void, className = ""): HTMLButtonElement {
  const made = element("button", className, label);
  made.type = "button";
  made.addEventListener("click", run);
  return made;
}

/** The mark of a name that a chair has vouched for. No name can imitate it, since it is no character. */
export function vouchedMark(): HTMLElement {
  const mark = element("span", "vouched", icon("vouched"));
  mark.setAttribute("role", "img");
  liveAttribute(mark, "title", "A chair has vouched for this name");
  liveAttribute(mark, "aria-label", "vouched for");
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

interface Row<Thing> {
  root: HTMLElement;
  update(thing: Thing, place: number): void;
}

/** A list in the page, with a row for each thing. */
export class List<Thing extends { id: string }> {
  private readonly rows: Views<Thing, Row<Thing>>;
  private shown: [Thing, Row<Thing>][] = [];

  constructor(
    private readonly parent: Element,
    make: (thing: Thing) => Row<Thing>,
  ) {
    this.rows = new Views(make);
  }

  get isEmpty(): boolean {
    return this.shown.length === 0;
  }

  /**
   * The rows that begin above `heldDownTo` keep their places, and one whose thing has gone stays as a ghost. If
   * that is infinite, none is added either.
   */
  show(things: Thing[], heldDownTo = -Infinity): void {
    const places = new Map(things.map(({ id }, place) => [id, place]));
    const held =
      heldDownTo === -Infinity
        ? []
        : this.shown.filter(([, { root }]) => root.getBoundingClientRect().top <= heldDownTo);
    const rest =
      heldDownTo === Infinity ? [] : things.filter(({ id }) => !held.some(([thing]) => thing.id === id));
    this.shown = this.rows.of([...held.map(([thing]) => thing), ...rest]).map(([thing, row]) => {
      const place = places.get(thing.id);
      row.root.toggleAttribute("inert", place === undefined);
      if (place === undefined) return [thing, row];
      row.update(things[place]!, place);
      return [things[place]!, row];
    });
    setChildren(
      this.parent,
      this.shown.map(([, row]) => row.root),
    );
  }
}
