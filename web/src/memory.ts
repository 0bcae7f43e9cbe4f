import type { SavedCompany } from "./capture/company";

export interface Choices {
  joined: boolean;
  sitting: { meeting: string; renewedAt: number } | null;
  company: SavedCompany;
  /** As in the last state that the page was sure of. */
  allowedBy: { unmuting?: string; unbarring?: string };
  /** The ids of the stops that the page has been told of, the latest last. */
  stopsSeen: string[];
  camera: boolean;
  microphone: boolean;
  cameraDevice: string;
  microphoneDevice: string;
  speakerDevice: string;
  audioOnly: boolean;
  name: string;
  guestName: string;
  guestKey: string;
  /** Where the organisation keeps the guests' page. */
  guestPage: string;
}

// What is on the air lasts as long as the tab, so that a reload can carry on. sitting.ts says when it may.
const OF_THIS_TAB: (keyof Choices)[] = ["joined", "sitting", "company", "allowedBy", "stopsSeen", "camera", "microphone", "name"];
const storeOf = (key: keyof Choices) => (OF_THIS_TAB.includes(key) ? sessionStorage : localStorage);

export function recall<Key extends keyof Choices>(key: Key): Choices[Key] | undefined {
  const text = storeOf(key).getItem(key);
  return text === null ? undefined : JSON.parse(text);
}

export function remember<Key extends keyof Choices>(key: Key, value: Choices[Key]): void {
  storeOf(key).setItem(key, JSON.stringify(value));
}
