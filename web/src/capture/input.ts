import { Signal } from "../signal";
import { SCREEN_FPS } from "../screen/format";
import { t } from "../words";
import { CAPTURE } from "./video_plan";

export type InputKind = "camera" | "microphone" | "screen";

const SCREEN = {
  video: { frameRate: { max: SCREEN_FPS } },
  audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false },
  // Only another tab's sound is offered, since the whole computer's would have the meeting's own in it.
  systemAudio: "exclude",
  windowAudio: "exclude",
  selfBrowserSurface: "exclude",
};

function ask(kind: InputKind, deviceId?: ConstrainDOMString): Promise<MediaStream> {
  switch (kind) {
    case "camera":
      return navigator.mediaDevices.getUserMedia({ video: { deviceId, ...CAPTURE.usual } });
    case "microphone": {
      // Left to itself, Firefox keeps both channels, and its processing then all but loses a voice that is on one.
      const processed = { echoCancellation: true, noiseSuppression: true, autoGainControl: true };
      return navigator.mediaDevices.getUserMedia({ audio: { deviceId, channelCount: 1, ...processed } });
    }
    case "screen":
      return navigator.mediaDevices.getDisplayMedia(SCREEN);
  }
}

const nameOf = (error: unknown) => (error as Partial<Error> | null)?.name;

/** Browsers ignore a mere wish for a device. The default one stands in only for one that is not plugged in. */
async function open(kind: InputKind, device: string): Promise<MediaStream> {
  try {
    return await ask(kind, device ? { exact: device } : undefined);
  } catch (error) {
    const isGone = nameOf(error) === "OverconstrainedError" || nameOf(error) === "NotFoundError";
    if (device && isGone) return ask(kind);
    throw error;
  }
}

function explain(kind: InputKind, name: string): string {
  if (kind === "screen") return name === "NotAllowedError" ? "" : t("Your screen could not be shared.");
  if (name === "NotAllowedError")
    return t(
      "The browser is blocking your {device}. Allow it with the icon in the address bar, and it goes on.",
      { device: t(kind) },
    );
  if (name === "NotFoundError")
    return t("No {device} was found. It goes on when you plug one in.", { device: t(kind) });
  return t(
    "Your {device} would not start. Another program may be using it. Close that, or choose another under Devices.",
    { device: t(kind) },
  );
}

/** A camera, a microphone or a shared screen. While it is off, the device is released. */
export class Input {
  readonly changed = new Signal();
  track: MediaStreamTrack | null = null;
  /** Of a shared screen, if the user shares that too. */
  sound: MediaStreamTrack | null = null;
  /** The name of the error with which it last failed to start. */
  private failure: string | null = null;
  /**
   * It is on, or goes on as soon as it can. Off until a person turns the device on, so that nobody is on the
   * air unasked. There is no gain to measure. See journal/bug-on-air-unasked.md.
   */
  wanted = false;
  private attempts = 0;

  constructor(
    readonly kind: InputKind,
    public device = "",
  ) {
    if (kind === "screen") return;
    navigator.mediaDevices.addEventListener("devicechange", () => {
      this.retry();
      void this.returnToChosen();
    });
    navigator.permissions.query({ name: kind }).then(
      (permission) => permission.addEventListener("change", () => this.retry()),
      () => {}, // a browser that cannot tell us leaves the retry to the user
    );
  }

  /** Why there is no track although the user asked for one, in words for the user. */
  get problem(): string {
    return this.failure === null ? "" : explain(this.kind, this.failure);
  }

  /** The system, or a switch on the device, gives the page nothing from it. A screen is so whenever it stands still. */
  get isMutedOutside(): boolean {
    return this.kind !== "screen" && !!this.track?.muted;
  }

  /** A camera that looks at the user is shown to them as a mirror would. One on a phone's back is not. */
  get facesUser(): boolean {
    return this.kind === "camera" && this.track?.getSettings().facingMode !== "environment";
  }

  async turn(on: boolean): Promise<void> {
    const attempt = ++this.attempts;
    this.wanted = on;
    this.settle(null);
    if (!on) return;
    try {
      const stream = await open(this.kind, this.device);
      if (attempt !== this.attempts) return stream.getTracks().forEach((each) => each.stop());
      const [track, sound] = [...stream.getVideoTracks(), ...stream.getAudioTracks()] as [
        MediaStreamTrack,
        MediaStreamTrack?,
      ];
      track.addEventListener("ended", () => void this.turn(this.kind !== "screen"));
      this.settle(track, null, sound);
    } catch (error) {
      if (attempt !== this.attempts) return;
      // Only a click can ask for a screen again.
      this.wanted = this.kind !== "screen";
      this.settle(null, nameOf(error));
    }
  }

  /** A second press takes the first back, whether or not the device has started. */
  toggle(): void {
    void this.turn(!this.wanted);
  }

  retry(): void {
    if (this.wanted && this.problem) void this.turn(true);
  }

  choose(device: string): void {
    this.device = device;
    if (this.wanted) void this.turn(true);
    else this.changed.raise();
  }

  /** Ends a stand-in's turn once the chosen device is plugged in again. */
  private async returnToChosen(): Promise<void> {
    const all = await navigator.mediaDevices.enumerateDevices();
    const isBack = this.device !== "" && all.some(({ deviceId }) => deviceId === this.device);
    if (isBack && this.track && this.track.getSettings().deviceId !== this.device) await this.turn(true);
  }

  private settle(
    track: MediaStreamTrack | null,
    failure: string | null = null,
    sound: MediaStreamTrack | null = null,
  ): void {
    for (const old of [this.track, this.sound]) old?.stop();
    [this.track, this.sound] = [track, sound];
    this.failure = failure;
    this.changed.raise();
  }
}
