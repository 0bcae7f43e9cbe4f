import { Blur, fetchBlur } from "../effects/blur";
import { Effect } from "../effects/effect";
import type { Parts } from "../effects/parts";
import { fetchQuiet } from "../effects/quiet";
import { recall, remember } from "../memory";
import type { Connection } from "../node/connection";
import type { OwnFrame, Status } from "../node/model";
import { UNLIMITED } from "../play/shedder";
import { isScreen } from "../screen/format";
import { ScreenSender } from "../screen/sender";
import { Signal } from "../signal";
import { Sitting } from "../sitting";
import { CameraSender } from "./camera_sender";
import { Company } from "./company";
import { Input } from "./input";
import { Layers } from "./layers";
import { RateMeter } from "./rate_meter";
import { SoundMix } from "./sound_mix";
import { SpeechSender } from "./speech_sender";
import { divide, FPS, PIXELS, rangeFor, THUMBNAIL } from "./video_plan";
import type { VideoTerms } from "./video_sender";

const RETRY_MS = 1000;
const CHECK_MS = 1000;
// A guest's new host, like a node that has just started, says zero until it has reckoned. A camera starts as slowly.
const SETTLES_MS = 3000;

/** What this user sends. The camera and a shared screen take turns in the member's one video stream. */
export class OwnMedia {
  readonly changed = new Signal();
  /** Lends each of the camera's pictures. */
  readonly pictureTaken = new Signal<VideoFrame>();
  readonly camera = new Input("camera", recall("cameraDevice"));
  readonly microphone = new Input("microphone", recall("microphoneDevice"));
  readonly screen = new Input("screen");
  readonly quiet = new Effect("suppressesNoise", () => fetchQuiet(this.parts));
  /** While it is on, no picture is sent or shown without it. */
  readonly blur = new Effect("blursBackground", () => fetchBlur(this.parts));
  readonly sitting = new Sitting(() => this.endSitting());
  /** Why what was on has been turned off, if the user has turned nothing on since. */
  lapsed: "away" | "alone" | null = null;
  /** What has really left this page. */
  readonly sent = { camera: new RateMeter(), screen: new RateMeter() };
  speech: SpeechSender | null = null;
  sharing: ScreenSender | null = null;
  /** For the camera and the screen together. Null until the node has set one. */
  targetKbps: number | null = null;
  /** What the computer has room for. */
  allowance = UNLIMITED;
  /** Most of the others are likely to have this user in their large tile. */
  isWatchedLarge = false;

  /** When the target last began or ceased to be zero, or the camera was changed. */
  private changedAt = 0;
  private video: CameraSender | null = null;
  private mix: SoundMix | null = null;
  /** The shared screen's sound, while it is part of what `speech` sends. */
  private sharedSound: MediaStreamTrack | null = null;
  private isMutedByChair = false;
  private frameBytes = 0;
  private thumbnailOnly = false;
  /** As the node last set it. It lapses with the target. */
  private frameRateLimit = 0;
  /** It is sending, or has been and is changing device: to tell the node of that gap would cost the place. */
  private hasCamera = false;
  private readonly layers = { video: new Layers(), thumbnail: new Layers() };
  private onAir = false;
  private announced = { showing: false, audible: false, sharing: false };
  private retry = 0;
  private readonly company = new Company();
  /** The node answers, but is out of the meeting. */
  private cutOff = false;
  private status: Status | null = null;

  constructor(
    private readonly node: Connection,
    private readonly parts: Parts,
  ) {
    this.quiet.changed.listen(() => this.followMicrophone());
    this.blur.changed.listen(() => (this.blur.failed ? void this.camera.turn(false) : this.followCamera()));
    this.camera.changed.listen(() => this.followCamera());
    this.screen.changed.listen(() => this.followScreen());
    this.microphone.changed.listen(() => this.followMicrophone());
    node.field?.turned.listen(() => [this.camera, this.screen].forEach((input) => void input.turn(false)));
    node.displaced.listen(() => this.turnAllOff());
    node.target.listen((kbps) => this.setTarget(kbps));
    node.frameRateLimit.listen((perSecond) => (this.frameRateLimit = perSecond));
    node.frameSizeLimit.listen((bytes) => (this.frameBytes = bytes));
    node.thumbnailOnly.listen((on) => (this.thumbnailOnly = on));
    node.keyFrameWanted.listen((size) => {
      this.video?.video.requestKeyFrame(size);
      if (size === "video") this.sharing?.repeat();
    });
    node.meeting.listen((state) => {
      this.company.follow(state);
      this.isMutedByChair = !!state.people[0]?.muted;
      this.followSharedSound();
      this.noticeReturn();
    });
    node.members.listen((members) => this.company.noteSenders(members));
    node.status.listen((status) => {
      if (!this.anyWanted) this.company.forget();
      this.cutOff = this.company.isLost(status);
      this.status = status;
      this.noticeReturn();
    });
    node.heard.listen(() => (this.cutOff ? this.sitting.check() : this.sitting.renew()));
    setInterval(() => (this.anyWanted ? this.sitting.check() : this.sitting.renew()), CHECK_MS);
    addEventListener("pagehide", () => this.onAir && remember("company", this.company.saved));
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

  /** After a reload. */
  resume(): void {
    this.onAir = true;
    const company = recall("company");
    if (company) this.company.restore(company);
    this.cutOff = !this.status || this.company.isLost(this.status);
    const [camera, microphone] = [recall("camera"), recall("microphone")];
    if (camera) void this.camera.turn(true);
    if (microphone) void this.microphone.turn(true);
  }

  /** Off the air, the devices feed only the preview. Either way, all begin off. */
  setOnAir(onAir: boolean): void {
    this.turnAllOff();
    this.onAir = onAir;
    this.lapsed = null;
  }

  /** The target has had time to be believed, and the camera to meet it. */
  get isSettled(): boolean {
    return performance.now() - this.changedAt > SETTLES_MS;
  }

  get shares(): { camera: number; screen: number } {
    return divide(this.targetKbps ?? 0, this.sendsCamera, this.sharing !== null);
  }

  /** Its sound goes out with the microphone's, or alone. */
  get isSharingSound(): boolean {
    return this.sharedSound !== null;
  }

  /** The camera as the others see it. */
  get preview(): MediaStreamTrack | null {
    return this.blur.on ? (this.video?.blur?.preview ?? null) : this.camera.track;
  }

  get cameraFailed(): boolean {
    return this.video?.video.failed ?? false;
  }

  /** It would send 720 lines, but for the computer's limits. */
  get wantsSharp(): boolean {
    return this.sharing
      ? this.sharing.isClip
      : this.isWatchedLarge && this.camera.track !== null && !this.blur.on;
  }

  /** A clip takes the camera's place. */
  private get sendsCamera(): boolean {
    return this.hasCamera && !this.sharing?.isClip;
  }

  private get showing(): boolean {
    return this.onAir && (this.hasCamera || this.sharing !== null);
  }

  private get anyWanted(): boolean {
    return this.camera.wanted || this.microphone.wanted || this.screen.wanted;
  }

  private turnAllOff(): void {
    for (const input of [this.camera, this.microphone, this.screen]) void input.turn(false);
  }

  private noticeReturn(): void {
    if (this.status && this.company.isBackFromCut(this.status, Date.now())) this.endSitting();
  }

  private endSitting(): void {
    if (!this.onAir || !this.anyWanted) return;
    this.turnAllOff();
    this.company.forget();
    this.lapsed = this.cutOff && this.node.inTouch ? "alone" : "away";
  }

  private publish(frame: OwnFrame): void {
    // When a computer wakes, a device may be quicker than any timer.
    this.sitting.check();
    if (!this.onAir || this.lapsed) return;
    this.node.publish(frame);
    const what = isScreen(frame) || this.sharing?.isClip ? "screen" : "camera";
    const counts = frame.track === (this.thumbnailOnly && what === "camera" ? "thumbnail" : "video");
    if (counts && this.node.connected) this.sent[what].add(frame.data.length, performance.now());
  }

  private followCamera(): void {
    const { wanted, device, problem } = this.camera;
    this.video?.stop();
    if (wanted) this.blur.failed = false;
    const blur = this.camera.track && this.startBlur();
    const track = this.blur.on && !blur ? null : this.camera.track;
    this.hasCamera = track !== null || (this.hasCamera && wanted && !problem);
    this.changedAt = performance.now();
    this.video =
      track &&
      new CameraSender(
        track,
        this.layers,
        (frame) => this.sendsCamera && this.publish(frame),
        () => this.termsFor("camera"),
        (picture) => this.pictureTaken.raise(picture),
        blur,
      );
    remember("camera", wanted);
    remember("cameraDevice", device);
    this.announce();
  }

  private startBlur(): Blur | null {
    const program = this.blur.need();
    try {
      return program && new Blur(program, (error) => this.blur.fail(error));
    } catch (error) {
      queueMicrotask(() => this.blur.fail(error));
      return null;
    }
  }

  private followScreen(): void {
    const { track, sound } = this.screen;
    this.sharing?.stop();
    const send = (frame: OwnFrame) => this.publish(frame);
    this.sharing = track && new ScreenSender(track, sound, this.layers, send, () => this.termsFor("screen"));
    this.sharing?.turned.listen(() => this.announce());
    this.followSharedSound();
    this.announce();
  }

  private followSharedSound(): void {
    const sound = this.isMutedByChair ? null : this.screen.sound;
    if (sound === this.sharedSound) return;
    this.sharedSound = sound;
    this.followMicrophone();
  }

  private termsFor(what: "camera" | "screen"): VideoTerms {
    const { sharp, fullOwn } = this.allowance;
    const size = !fullOwn ? "reduced" : sharp && this.wantsSharp ? "sharp" : "full";
    return {
      kbps: this.shares[what],
      pixels: this.thumbnailOnly && what === "camera" ? 0 : PIXELS[size],
      fps: Math.min(this.frameRateLimit || FPS, fullOwn ? FPS : THUMBNAIL.fps),
      frameBytes: this.frameBytes,
      hasThumbnail: what === "camera",
    };
  }

  private followMicrophone(): void {
    const { wanted, device } = this.microphone;
    this.speech?.stop();
    this.mix?.stop();
    const [microphone, shared] = [this.microphone.track, this.sharedSound];
    const quiet = microphone && this.quiet.need();
    this.mix =
      (shared || quiet) && new SoundMix({ microphone, shared, quiet }, (error) => this.quiet.fail(error));
    const track = this.mix?.track ?? microphone;
    const sendLevel = (db: number): void => {
      if (this.announced.audible) this.node.setSpeechLevel(db);
    };
    const isOnFieldLine = (): boolean => this.node.isBridged;
    this.speech =
      track &&
      new SpeechSender(
        track,
        (frame) => this.publish(frame),
        sendLevel,
        isOnFieldLine,
        (lostMs) => this.node.noteListening(lostMs),
      );
    remember("microphone", wanted);
    remember("microphoneDevice", device);
    this.announce();
  }

  private announce(): void {
    const { showing, node, announced } = this;
    if (this.anyWanted) this.lapsed = null;
    this.setTarget(this.targetKbps);
    const [audible, sharing] = [this.onAir && this.speech !== null, showing && this.sharing !== null];
    // A page that has turned nothing on says nothing, since the tracks may be another tab's.
    if (sharing || announced.sharing) void node.act({ do: "screen", on: sharing, only: !this.sendsCamera });
    if (showing) node.setThumbnail(this.sendsCamera ? THUMBNAIL.kbps : 0);
    if (showing || announced.showing) node.setCamera(showing ? rangeFor(sharing) : null);
    if (audible || announced.audible) node.setMicrophone(audible);
    this.announced = { showing, audible, sharing };
    this.changed.raise();
  }

  private setTarget(kbps: number | null): void {
    const target = this.showing ? kbps : null;
    if (Math.sign(target ?? -1) !== Math.sign(this.targetKbps ?? -1)) this.changedAt = performance.now();
    this.targetKbps = target;
    if (target === null) this.frameRateLimit = 0;
    this.sharing?.setTarget(this.shares.screen);
  }
}
