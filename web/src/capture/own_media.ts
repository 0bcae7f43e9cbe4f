import { recall, remember } from "../memory";
import type { Connection } from "../node/connection";
import { Signal } from "../signal";
import { Input } from "./input";
import { SpeechSender } from "./speech_sender";
import { CAMERA, SCREEN } from "./video_plan";
import { VideoSender } from "./video_sender";

const RETRY_MS = 1000;

/** What this user sends. A member has one video track, so a shared screen takes the camera's place. */
export class OwnMedia {
  readonly changed = new Signal();
  readonly camera = new Input("camera", recall("cameraDevice"));
  readonly microphone = new Input("microphone", recall("microphoneDevice"));
  readonly screen = new Input("screen");
  picture: MediaStreamTrack | null = null;
  speech: SpeechSender | null = null;
  /** Null until the node has set one. */
  targetKbps: number | null = null;

  private video: VideoSender | null = null;
  private onAir = false;
  private announced = { showing: false, audible: false };
  private retry = 0;

  constructor(private readonly node: Connection) {
    this.camera.changed.listen(() => this.followPicture());
    this.screen.changed.listen(() => this.followPicture());
    this.microphone.changed.listen(() => this.followMicrophone());
    node.target.listen((kbps) => this.setTarget(kbps));
    node.keyFrameWanted.listen(() => this.video?.requestKeyFrame());
    // Another tab or tool holds a track. It may let go at any time.
    node.trackRefused.listen(() => {
      clearTimeout(this.retry);
      this.retry = window.setTimeout(() => this.announce(), RETRY_MS);
    });
    node.opened.listen(() => {
      this.setTarget(null);
      this.announce();
    });
  }

  start(): void {
    void this.camera.turn(recall("camera") ?? true);
    void this.microphone.turn(recall("microphone") ?? true);
  }

  /** Off the air, the devices feed only the preview. */
  setOnAir(onAir: boolean): void {
    this.onAir = onAir;
    if (!onAir) void this.screen.turn(false);
    this.announce();
  }

  private get plan() {
    return this.screen.track ? SCREEN : CAMERA;
  }

  private followPicture(): void {
    const picture = this.screen.track ?? this.camera.track;
    if (picture !== this.picture) {
      this.picture = picture;
      this.video?.stop();
      this.video = picture && new VideoSender(picture, this.plan, (frame) => this.node.publish(frame));
      this.video?.setTarget(this.targetKbps ?? 0);
    }
    remember("camera", this.camera.wanted);
    remember("cameraDevice", this.camera.device);
    this.announce();
  }

  private followMicrophone(): void {
    const { track, wanted, device } = this.microphone;
    this.speech?.stop();
    this.speech = track && new SpeechSender(track, (frame) => this.onAir && this.node.publish(frame));
    remember("microphone", wanted);
    remember("microphoneDevice", device);
    this.announce();
  }

  private announce(): void {
    const showing = this.onAir && this.picture !== null;
    if (!showing) this.setTarget(null);
    const audible = this.onAir && this.speech !== null;
    // A page that has turned nothing on says nothing, since the tracks may be another tab's.
    if (showing || this.announced.showing) this.node.setCamera(showing ? this.plan.range : null);
    if (audible || this.announced.audible) this.node.setMicrophone(audible);
    this.announced = { showing, audible };
    this.changed.raise();
  }

  private setTarget(kbps: number | null): void {
    this.targetKbps = this.onAir && this.picture ? kbps : null;
    this.video?.setTarget(this.targetKbps ?? 0);
  }
}
