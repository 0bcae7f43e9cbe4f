import { mutedVideo } from "../capture/read_track";
import { element, showTrack } from "./dom";

/** Where a tile's pictures go. Each stays until the next. */
export interface Surface {
  readonly element: HTMLVideoElement | HTMLCanvasElement;
  /** Takes the picture over. */
  show(picture: VideoFrame): void;
  close(): void;
}

/** The browser converts and scales a video off the page's thread, which forty canvases would fill. */
function videoSurface(): Surface {
  const track = new MediaStreamTrackGenerator<VideoFrame>({ kind: "video" });
  const writer = track.writable.getWriter();
  const video = mutedVideo();
  return {
    element: video,
    show(picture) {
      // Moving a video to another place in the page may pause it.
      if (video.paused) showTrack(video, track);
      writer.write(picture).catch(() => picture.close());
    },
    close() {
      track.stop();
      showTrack(video, null);
    },
  };
}

function canvasSurface(): Surface {
  const canvas = element("canvas");
  return {
    element: canvas,
    show(picture) {
      if (canvas.width !== picture.displayWidth) canvas.width = picture.displayWidth;
      if (canvas.height !== picture.displayHeight) canvas.height = picture.displayHeight;
      canvas.getContext("2d", { alpha: false })?.drawImage(picture, 0, 0);
      picture.close();
    },
    close() {},
  };
}

export const makeSurface = (): Surface =>
  "MediaStreamTrackGenerator" in window ? videoSurface() : canvasSurface();
