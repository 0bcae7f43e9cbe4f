import type { Connection } from "../node/connection";
import { type Frame, isDated, type PeerId, type Standing, type Watched } from "../node/model";
import { PlaybackReporter } from "../overview/playback";
import { isScreen } from "../screen/format";
import { ScreenPlayer } from "../screen/player";
import { Signal } from "../signal";
import { BRIDGED, type Heard } from "../speech/messages";
import { SpeechThread } from "../speech/thread";
import { Lag } from "./lag";
import { Loudspeaker } from "./loudspeaker";
import type { Manner } from "./picture_queue";
import { Reception } from "./reception";
import { Timeline } from "./timeline";
import { VideoPlayer } from "./video_player";

const SPEAKING_FOR_MS = 700;
// With more cameras than this, some picture would change at nearly every refresh of the screen.
const UNCROWDED = 4;

export interface SourcePlayer {
  readonly timeline: Timeline;
  spokeAt: number;
  /** Null while its tile is not watched. */
  video: VideoPlayer | null;
  screen: ScreenPlayer | null;
  /** The sharing that was on show when they last stopped. */
  stoppedSharing?: string;
}

/** Plays all speech, and the video of the cameras that are watched. */
export class Players {
  readonly loudspeaker = new Loudspeaker();
  readonly lag = new Lag();
  readonly manner: Manner = { crowded: false, smooth: true };
  readonly reception = new Reception();
  /** Of a field line's mix. */
  readonly bridgedTimeline = new Timeline();
  /** Its one listener takes the picture over. */
  readonly pictureDue = new Signal<{ source: PeerId; picture: VideoFrame }>();
  private readonly sources = new Map<PeerId, SourcePlayer>();
  private readonly reporter: PlaybackReporter;
  private readonly speech: SpeechThread;
  private watched: Watched[] = [];
  private sharers: PeerId[] = [];
  private listening = false;

  constructor(private readonly node: Connection) {
    this.reporter = new PlaybackReporter(node, this.lag);
    node.frame.listen((frame) => this.take(frame));
    node.status.listen(({ streams }) => this.reception.note(streams, performance.now()));
    node.opened.listen(() => node.watch(this.watched));
    node.members.listen((members) => this.keepOnly(new Set(members.map(({ id }) => id))));
    node.meeting.listen(({ people }) => this.followScreens(people));
    node.field?.turned.listen(() => this.reception.forget());
    this.speech = new SpeechThread(node, this.loudspeaker, (source) =>
      source === BRIDGED ? this.bridgedTimeline : this.sourceOf(source).timeline,
    );
    this.speech.heard.listen((heard) => this.noteHeard(heard));
    // Until the next bridge says otherwise.
    node.closed.listen(() => this.sources.forEach(({ screen }) => screen?.loseBridge()));
    node.field?.still.listen(({ sharer, data }) => this.takeStill(sharer, data));
  }

  lastSpokeAt(id: PeerId): number {
    return Math.max(this.of(id)?.spokeAt ?? -Infinity, this.node.field?.lastSpokeAt(id) ?? -Infinity);
  }

  isSpeaking(id: PeerId, now: number): boolean {
    return now - this.lastSpokeAt(id) < SPEAKING_FOR_MS;
  }

  of(source: PeerId): SourcePlayer | undefined {
    return this.sources.get(source);
  }

  listen(listening: boolean): void {
    this.listening = listening;
    this.speech.listen(listening);
    if (listening) this.loudspeaker.unblock();
  }

  /** Most important first. */
  watch(cameras: Watched[]): void {
    if (JSON.stringify(cameras) === JSON.stringify(this.watched)) return;
    this.watched = cameras;
    this.manner.crowded = cameras.length > UNCROWDED;
    this.node.watch(cameras);
    for (const [id, source] of this.sources) {
      if (this.isWatched(id)) continue;
      source.video?.close();
      source.video = source.screen = null;
    }
  }

  private isWatched(id: PeerId): boolean {
    return this.watched.some(({ source }) => source === id);
  }

  private take(frame: Frame): void {
    if (!this.listening || frame.track === "speech" || !isDated(frame)) return;
    const [player, now] = [this.playerFor(frame, this.sourceOf(frame.source)), performance.now()];
    if (player?.take(frame) === false) this.noteDrop(frame.source);
    else if (player instanceof VideoPlayer && player.state(now) === "held")
      this.reception.noteHeld(frame.source, now);
  }

  private noteHeard({ source, spokeAt, dropped }: Heard): void {
    if (source === BRIDGED) return;
    this.sourceOf(source).spokeAt = spokeAt;
    for (let each = 0; each < dropped; each++) this.noteDrop(source);
  }

  private noteDrop(source: PeerId): void {
    this.reception.noteDrop(source, performance.now());
    this.reporter.noteDrop();
  }

  private takeStill(sharer: string, data: Uint8Array): void {
    const id = this.watched.find(({ source }) => source.startsWith(sharer))?.source;
    if (id) this.screenOf(id, this.sourceOf(id)).takeStill(data);
  }

  private screenOf(id: PeerId, source: SourcePlayer): ScreenPlayer {
    return (source.screen ??= new ScreenPlayer(
      () => this.node.requestKeyFrame(id),
      () => this.node.inTouch,
    ));
  }

  private playerFor(frame: Frame, source: SourcePlayer) {
    if (!this.isWatched(frame.source)) return null;
    if (isScreen(frame)) return this.screenOf(frame.source, source);
    return (source.video ??= this.openVideo(frame.source, source.timeline));
  }

  private openVideo(source: PeerId, timeline: Timeline): VideoPlayer {
    return new VideoPlayer(
      timeline,
      this.manner,
      (picture) => this.pictureDue.raise({ source, picture }),
      () => this.node.requestKeyFrame(source),
    );
  }

  private sourceOf(id: PeerId): SourcePlayer {
    if (!this.sources.has(id))
      this.sources.set(id, { timeline: new Timeline(), spokeAt: -Infinity, video: null, screen: null });
    return this.sources.get(id)!;
  }

  /** What somebody has stopped sharing must not show again when they next share. */
  private followScreens(people: Standing[]): void {
    const before = this.sharers;
    this.sharers = people.filter(({ screen }) => screen).map(({ id }) => id);
    for (const [id, source] of this.sources) {
      const shares = this.sharers.includes(id);
      if (shares === before.includes(id)) continue;
      if (!shares) source.stoppedSharing = source.screen?.sharing;
      // Frames and the news of them go different ways, so some of the old ones may have come since.
      if (source.screen?.sharing === source.stoppedSharing) source.screen = null;
    }
  }

  private keepOnly(members: Set<PeerId>): void {
    for (const [id, source] of this.sources) {
      if (members.has(id)) continue;
      source.video?.close();
      this.speech.forget(id);
      this.sources.delete(id);
    }
  }
}
