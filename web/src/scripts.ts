// The node serves these scripts, and may be restarting.
export const FETCH_AGAIN_MS = 500;

/** Where a worker's script is: beside the page, or inside it if the page is one file. */
export function scriptAt(name: "sound.js" | "screen.js"): string {
  const text = document.getElementById(name)?.textContent;
  return text ? `data:text/javascript;charset=utf-8,${encodeURIComponent(text)}` : name;
}
