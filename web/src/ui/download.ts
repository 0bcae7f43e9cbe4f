import { element } from "./dom";

export function download(name: string, file: Blob): void {
  const href = URL.createObjectURL(file);
  Object.assign(element("a"), { href, download: name }).click();
  URL.revokeObjectURL(href);
}
