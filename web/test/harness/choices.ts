/**
 * Runs in the page, before its own script. It chooses the gallery, and turns "Spare this computer" off, as a user
 * may. Otherwise what a test sees would depend on how busy its machine is. stage.test.ts plays the defaults.
 */
export function chooseWholeGallery(): void {
  try {
    for (const [key, value] of Object.entries({ view: "gallery", fitsComputer: false }))
      if (localStorage.getItem(key) === null) localStorage.setItem(key, JSON.stringify(value));
  } catch {
    // It is a blank tab, or its storage is blocked.
  }
}
