import { recall, remember } from "./memory";
import type { View } from "./remembered";

// With more cameras than the first a face is too small to read on a laptop. The way back lies well below it, so
// that the view does not flip as a camera comes and goes.
const CAMERAS = { many: 12, few: 6 };

/** Speaker view or the gallery. Until the user has chosen, it goes by the number of cameras. */
export class ViewChoice {
  private chosen = recall("view");
  private isLarge = false;

  get view(): View {
    return this.chosen ?? (this.isLarge ? "speaker" : "gallery");
  }

  noteCameras(count: number): void {
    this.isLarge = count > (this.isLarge ? CAMERAS.few : CAMERAS.many);
  }

  toggle(): void {
    remember("view", (this.chosen = this.view === "speaker" ? "gallery" : "speaker"));
  }
}
