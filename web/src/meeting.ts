import { OwnMedia } from "./capture/own_media";
import { recall, remember } from "./memory";
import type { Connection } from "./node/connection";
import type { Member, PeerId, Status, StreamStatus, Track } from "./node/model";
import { Players } from "./play/players";
import { Signal } from "./signal";

// In a meeting larger than this, a newcomer's microphone starts off.
const SMALL_MEETING = 12;

/** All that the views show, and all that they can do. */
export class Meeting {
  readonly changed = new Signal();
  readonly own: OwnMedia;
  readonly players: Players;
  /** By name. */
  members: Member[] = [];
  status: Status | null = null;
  pinned: PeerId | null = null;
  /** False in the lobby, where nothing is sent or played. */
  joined = false;
  private microphoneChosen = recall("microphone") !== undefined;

  constructor(readonly node: Connection) {
    this.own = new OwnMedia(node);
    this.players = new Players(node);
    this.own.changed.listen(() => {
      // After a reload, a browser lets a page play sound once it is capturing.
      if (this.joined) this.players.loudspeaker.unblock();
      this.changed.raise();
    });
    node.closed.listen(() => this.changed.raise());
    node.opened.listen(() => this.sendName());
    node.members.listen((members) => this.setMembers(members));
    node.status.listen((status) => {
      this.status = status;
      this.changed.raise();
    });
    if (recall("joined")) this.setJoined(true);
  }

  join(name: string): void {
    remember("name", name);
    this.setJoined(true);
    this.sendName();
  }

  leave(): void {
    this.setJoined(false);
  }

  togglePin(id: PeerId): void {
    this.pinned = this.pinned === id ? null : id;
    this.changed.raise();
  }

  isSelf(id: PeerId): boolean {
    return id === this.status?.id;
  }

  isSpeaking(id: PeerId, now: number): boolean {
    return (
      (this.isSelf(id) ? this.own.speech?.speaking : this.players.of(id)?.speech.isSpeaking(now)) ?? false
    );
  }

  stream(source: PeerId, track: Track): StreamStatus | undefined {
    return this.status?.streams.find((stream) => stream.source === source && stream.track === track);
  }

  private setJoined(joined: boolean): void {
    this.joined = joined;
    remember("joined", joined);
    this.players.listen(joined);
    this.own.setOnAir(joined);
  }

  private sendName(): void {
    const name = recall("name");
    if (this.joined && name) this.node.setName(name);
  }

  private setMembers(members: Member[]): void {
    const byName = new Intl.Collator(undefined, { numeric: true }).compare;
    this.members = members.sort((a, b) => byName(a.name, b.name) || byName(a.id, b.id));
    if (!members.some(({ id }) => id === this.pinned)) this.pinned = null;
    if (!this.microphoneChosen && members.length > SMALL_MEETING) void this.own.microphone.turn(false);
    this.microphoneChosen = true;
    this.changed.raise();
  }
}
