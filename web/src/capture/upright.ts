/**
 * Draws pictures as their viewer should see them. A phone's camera gives them on their side or mirrored, with
 * a note of that, which no codec can carry. Safari keeps the note to itself, but heeds it when it draws a video.
 */
export class Upright {
  private pen: OffscreenCanvasRenderingContext2D | undefined;

  /** Takes the frame over. One that needs no turning is not copied. */
  ofFrame(frame: VideoFrame): VideoFrame {
    if (!frame.rotation && !frame.flip) return frame;
    try {
      return this.draw(frame, frame.displayWidth, frame.displayHeight, frame.timestamp);
    } finally {
      frame.close();
    }
  }

  ofVideo(video: HTMLVideoElement, timestamp: number): VideoFrame {
    return this.draw(video, video.videoWidth, video.videoHeight, timestamp);
  }

  private draw(picture: CanvasImageSource, width: number, height: number, timestamp: number): VideoFrame {
    if (this.pen?.canvas.width !== width || this.pen.canvas.height !== height)
      this.pen = new OffscreenCanvas(width, height).getContext("2d", { alpha: false })!;
    this.pen.drawImage(picture, 0, 0, width, height);
    return new VideoFrame(this.pen.canvas, { timestamp });
  }
}
