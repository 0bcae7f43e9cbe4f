/**
 * Names the reference of each frame that leaves libvpx in L1T3 mode, whose layers run 0 2 1 2.
 * A base frame refers to the last base frame, and any other to the newest frame of a lower layer.
 */
export class Layers {
  private count = 0;
  private newestBase = 0;
  private newestBelowTop = 0;
  private newestInterjected = 0;

  /** For a frame of a shared screen, which comes between the camera's. It names the last frame of layer 0. */
  interject(): number {
    const number = this.count++;
    const back = number - Math.max(this.newestBase, this.newestInterjected);
    this.newestInterjected = number;
    return back;
  }

  /** Call once for each frame, in order. */
  refersBack(key: boolean, layer: number): number {
    const number = this.count++;
    const reference = layer < 2 ? this.newestBase : this.newestBelowTop;
    if (layer < 1) this.newestBase = number;
    if (layer < 2) this.newestBelowTop = number;
    return key ? 0 : number - reference;
  }
}
