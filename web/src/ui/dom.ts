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
  for (const child of [...parent.children]) if (!wanted.has(child)) child.remove();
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

export function setAvatar(avatar: HTMLElement, { id, name }: Member): void {
  const initials = name.split(/\s+/, 2).map((word) => [...word][0] ?? "");
  setText(avatar, initials.join("").toUpperCase());
  avatar.style.setProperty("--hue", String(parseInt(id.slice(0, 4), 16) % 360));
  avatar.ariaHidden = "true";
}

/** Keeps one view for each member that is shown, from one redraw to the next. */
export class Views<View> {
  all = new Map<string, View>();

  constructor(private readonly make: (member: Member) => View) {}

  /** Forgets the views of all others. */
  of(members: Member[]): [Member, View][] {
    const pairs = members.map((member): [Member, View] => [
      member,
      this.all.get(member.id) ?? this.make(member),
    ]);
    this.all = new Map(pairs.map(([member, view]) => [member.id, view]));
    return pairs;
  }
}
