// The page's own address outlasts the node, and so must not be sent to whoever takes its port. The node has
// the page fetch this script by an address that dies with its run.
let base = import.meta.url;

/** Where this run of the node serves that. */
export const runAddress = (name: string): string => new URL(name, base).href;

/** The node has been restarted. */
export function followRun(token: string): void {
  base = runAddress(`/${token}/`);
}
