import type { Address } from "./guest/invitation";
import type { Belongings, Goodbye, Letter, SavedCompany, View } from "./remembered";

export interface Choices {
  joined: boolean;
  sitting: { meeting: string; renewedAt: number } | null;
  company: SavedCompany;
  /** As in the last state that the page was sure of. */
  allowedBy: { unmuting?: string; unbarring?: string };
  /** The ids of the stops that the page has been told of, the latest last. */
  stopsSeen: string[];
  /** When the user's hand was last known to be up, by the wall clock. */
  handUpAt: number;
  /** What is in the chat's box, and the messages that no node has confirmed. */
  draft: {
    meeting: string;
    text: string;
    audience?: number;
    held?: { id: string; typed: string };
    letters?: Letter[];
  };
  /** The captions that were typed and may not be saved, each with when it was begun by the wall clock. */
  captionSheets: {
    id: string;
    meeting: string;
    order: string;
    keptAt: number;
    lines: { line: number; speaker: string; text: string; begunAt: number; wasShown?: boolean }[];
  }[];
  /** How far in the user has been, before any removal. */
  reached: { meeting: string; standing: "waiting" | "admitted" };
  /** The meeting in which this tab has known of a captioner. */
  captioned: string;
  /** To which this tab last showed that its user sends. */
  audience: number;
  /** The id of the box that letters go to, if any. */
  writingIn: string;
  camera: boolean;
  microphone: boolean;
  cameraDevice: string;
  microphoneDevice: string;
  speakerDevice: string;
  audioOnly: boolean;
  /** Only once the user has chosen. */
  view: View;
  /** Whether the page shows less when its computer is busy. */
  fitsComputer: boolean;
  suppressesNoise: boolean;
  blursBackground: boolean;
  captions: boolean;
  fieldLine: boolean;
  /** A far partner's. */
  extensionMs: number;
  /** Only once the user has used the switch. */
  language: string;
  /** The upload cap to go back to when Audio only ends. */
  capBeforeThrift: { kbps: number | null } | null;
  name: string;
  guestName: string;
  guestKey: string;
  /** The number of that key's latest pass. */
  guestStay: number;
  /** Its latest Leave, or the closing of its tab, in each meeting. */
  guestGoodbyes: Goodbye[];
  guestSpareGoodbyes: Goodbye[];
  /** Earlier pages stored only one. */
  guestGoodbye: Goodbye;
  /** The latest meeting first. */
  guestDoors: { meeting: string; doors: Address[][] }[];
  /** The signed orders that bear on it, in hex. The latest meeting first. */
  guestOrders: { meeting: string; entries: string }[];
  /** The latest meeting first. */
  guestSatchels: { meeting: string; keptAt: number; belongings: Partial<Belongings> }[];
  /** The meetings in which the user has agreed to be linked to other guests, the latest first. */
  guestPods: string[];
  /** The keys of the links that it has made as a chair, the latest first. */
  guestTickets: string[];
  /** Where the organisation keeps the guests' page. */
  guestPage: string;
}

// What is on the air lasts as long as the tab, so that a reload can carry on. sitting.ts says when it may.
const OF_THIS_TAB: (keyof Choices)[] = [
  "joined",
  "sitting",
  "company",
  "allowedBy",
  "stopsSeen",
  "camera",
  "microphone",
  "name",
  "handUpAt",
  "draft",
  "captioned",
  "writingIn",
  "audience",
];
const storeOf = (key: keyof Choices) => (OF_THIS_TAB.includes(key) ? sessionStorage : localStorage);

/** What the browser would not store, because that is blocked or full. It lasts until a reload. */
const unsaved: Partial<Choices> = {};

export function recall<Key extends keyof Choices>(key: Key): Choices[Key] | undefined {
  try {
    if (key in unsaved) return unsaved[key];
    const saved = storeOf(key).getItem(key);
    return saved === null ? undefined : JSON.parse(saved);
  } catch {
    return undefined;
  }
}

export function remember<Key extends keyof Choices>(key: Key, value: Choices[Key]): void {
  try {
    storeOf(key).setItem(key, JSON.stringify(value));
    delete unsaved[key];
  } catch {
    unsaved[key] = value;
  }
}
