import type { Frame } from "../node/model";

// Far more than any layering reaches back.
const REMEMBERED = 64;

type Named = Pick<Frame, "stream" | "number" | "key" | "layer" | "refersBack">;

/**
 * Knows which frames a decoder has been given. A decoder that lacks a reference reports no error and paints a
 * wrong picture, so this is the only thing between a lost frame and a guess.
 */
export class References {
  /** True while only a key frame can bring the picture back. */
  broken = true;
  /** Of the latest frame. */
  stream = -1;
  private decoded: number[] = [];

  /** Says whether the frame can be decoded exactly. If so, the caller must decode it. */
  admit(frame: Named): boolean {
    if (frame.key || frame.stream !== this.stream) this.reset();
    this.stream = frame.stream;
    if (!frame.key && !this.decoded.includes(frame.number - frame.refersBack)) {
      // Layers 0 and 1 refer to the base, which only a key frame mends. A higher one may lack less than that.
      if (frame.layer <= 1) this.reset();
      return false;
    }
    this.broken = false;
    if (this.decoded.push(frame.number) > REMEMBERED) this.decoded.shift();
    return true;
  }

  reset(): void {
    this.broken = true;
    this.decoded = [];
  }
}
