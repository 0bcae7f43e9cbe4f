import { Signal } from "../signal";
import { SCREEN_FPS } from "../screen/format";
import { FPS } from "./video_plan";

export type InputKind = "camera" | "microphone" | "screen";

function open(kind: InputKind, device: string): Promise<MediaStream> {
  // A wish and no demand, so that another device stands in for one that was unplugged.
  const deviceId = device ? { ideal: device } : undefined;
  switch (kind) {
    case "camera":
      return navigator.mediaDevices.getUserMedia({
        video: { deviceId, width: 640, height: 360, frameRate: FPS },
      });
    case "microphone":
      return navigator.mediaDevices.getUserMedia({
        audio: { deviceId, echoCancellation: true, noiseSuppression: true, autoGainControl: true },
      });
    case "screen":
      return navigator.mediaDevices.getDisplayMedia({ video: { frameRate: { max: SCREEN_FPS } } });
  }
}

function explain(kind: InputKind, error: unknown): string {
  const name = error instanceof Error ? error.name : "";
  if (kind === "screen") return name === "NotAllowedError" ? "" : "Your screen could not be shared.";
  const meanwhile = "You can still see and hear the others.";
  if (name === "NotAllowedError")
    return `The browser is blocking your ${kind}. Allow it with the icon in the address bar. ${meanwhile}`;
  if (name === "NotFoundError") return `No ${kind} was found. ${meanwhile}`;
  return `Your ${kind} would not start. Another program may be using it. ${meanwhile}`;
}

/** A camera, a microphone or a shared screen. While it is off, the device is released. */
export class Input {
  readonly changed = new Signal();
  track: MediaStreamTrack | null = null;
  /** Why there is no track although the user wants one, in words for the user. */
  problem = "";
  /**
   * Off until a person turns the device on, so that nobody is on the air unasked. There is no gain to
   * measure. See journal/bug-on-air-unasked.md.
   */
  wanted = false;
  private attempts = 0;

  constructor(
    readonly kind: InputKind,
    public device = "",
  ) {
    if (kind === "screen") return;
    const retry = () => this.problem && void this.turn(this.wanted);
    navigator.mediaDevices.addEventListener("devicechange", retry);
    navigator.permissions.query({ name: kind }).then(
      (permission) => permission.addEventListener("change", retry),
      () => {}, // a browser that cannot tell us leaves the retry to the user
    );
  }

  async turn(on: boolean): Promise<void> {
    const attempt = ++this.attempts;
    this.wanted = on;
    this.settle(null, "");
    if (!on) return;
    try {
      const track = (await open(this.kind, this.device)).getTracks()[0]!;
      if (attempt !== this.attempts) return track.stop();
      track.addEventListener("ended", () => void this.turn(this.kind !== "screen"));
      this.settle(track, "");
    } catch (error) {
      if (attempt === this.attempts) this.settle(null, explain(this.kind, error));
    }
  }

  toggle(): void {
    // A second press while the device is still starting takes the first back.
    void this.turn(!this.wanted || (!this.track && (this.problem !== "" || this.kind === "screen")));
  }

  choose(device: string): void {
    this.device = device;
    if (this.wanted) void this.turn(true);
    else this.changed.raise();
  }

  private settle(track: MediaStreamTrack | null, problem: string): void {
    this.track?.stop();
    this.track = track;
    this.problem = problem;
    this.changed.raise();
  }
}
