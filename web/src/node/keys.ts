// What the node has put in this document, and in no address. See src/daemon/api/page_access.h.

let key = "";
let session = "";
/** As the form that asked for this document has said. A guest's page comes by none. */
let cameByReload: boolean | undefined;

/** Any site can send a tab to this page, and what the tab remembers comes with it. None can reload it. */
export const wasReloaded = (): boolean =>
  cameByReload ??
  (performance.getEntriesByType("navigation")[0] as PerformanceNavigationTiming | undefined)?.type ===
    "reload";

/** It outlasts the node's run, and is never sent. */
export const pageKey = (): string => key;

/** Where this run of the node takes the page's requests. */
export const sessionAddress = (name: string): string => new URL(`/${session}/${name}`, location.href).href;

/** The node has been restarted. */
export function followSession(token: string): void {
  session = token;
}

/**
 * Call before anything else. Tidemesh has no service worker, so one is from whoever held the port while the node
 * was stopped, and is removed. False if it has a hold on this document, which is then loaded again.
 */
export function takeOverOrigin(): boolean {
  const holder = document.getElementById("keys");
  [key = "", session = ""] = holder?.textContent?.split(" ") ?? [];
  holder?.remove();
  cameByReload = location.search === "?reloaded";
  // The document came by POST, which a reload would otherwise ask to repeat.
  history.replaceState(null, "", location.pathname + location.hash);
  const workers = navigator.serviceWorker as ServiceWorkerContainer | undefined;
  const isHeld = !!workers?.controller;
  workers
    ?.getRegistrations()
    .then((all) => Promise.all(all.map((each) => each.unregister())))
    .then(() => isHeld && location.reload(), console.warn);
  return !isHeld;
}
