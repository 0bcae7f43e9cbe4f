import { element } from "./dom";

/** For a file's name, in the user's own time zone. */
export const dayOf = (ms: number): string =>
  new Date(ms - new Date(ms).getTimezoneOffset() * 60_000).toISOString().slice(0, 10);

export function download(name: string, file: Blob): void {
  const href = URL.createObjectURL(file);
  Object.assign(element("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
