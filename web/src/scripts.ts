import { runAddress } from "./node/run_address";

// The node serves these scripts, and may be restarting.
export const FETCH_AGAIN_MS = 500;

let withheld = false;

/** For as long as the program behind the page's port may not be its node. */
export function withholdScripts(on: boolean): void {
  withheld = on;
}

/** Where a script is: beside the page, or in `text` if the page is one file. Throws while withheld. */
export function addressOfScript(name: string, text?: string | null): string {
  if (withheld) throw new Error("the node is away");
  return text ? `data:text/javascript;charset=utf-8,${encodeURIComponent(text)}` : runAddress(name);
}

/** The same for one that a page of one file has inside it. */
export const scriptAt = (name: "sound.js" | "speech.js" | "screen.js" | "decoder.js"): string =>
  addressOfScript(name, document.getElementById(name)?.textContent);
