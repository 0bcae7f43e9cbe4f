/** The user's choices, kept for as long as the tab is, so that a reload carries on where it left off. */
export interface Choices {
  joined: boolean;
  name: string;
  camera: boolean;
  microphone: boolean;
  cameraDevice: string;
  microphoneDevice: string;
}

export function recall<Key extends keyof Choices>(key: Key): Choices[Key] | undefined {
  const text = sessionStorage.getItem(key);
  return text === null ? undefined : JSON.parse(text);
}

export function remember<Key extends keyof Choices>(key: Key, value: Choices[Key]): void {
  sessionStorage.setItem(key, JSON.stringify(value));
}
