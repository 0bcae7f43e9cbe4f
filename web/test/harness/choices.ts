/**
 * Runs in the page, before its own script. It chooses the gallery, and turns "Spare this computer" off, as a user
 * may. Otherwise what a test sees would depend on how busy its machine is. stage.test.ts plays the defaults.
 *
 * It stores nothing. If a page from a file opens its storage this early, Chromium often loses all that the page stores.
 */
export function chooseWholeGallery(): void {
  const chosen: Record<string, string> = { view: '"gallery"', fitsComputer: "false" };
  Storage.prototype.getItem = new Proxy(Storage.prototype.getItem, {
    apply: (getItem, store, [key]) => getItem.call(store, key) ?? chosen[key] ?? null,
  });
}
