import { companyOf, MAIN_ROOM, type OpenRooms, type Whisper } from "../audience/model";
import type { CaptionAction } from "../captions/model";
import type { Deadline } from "../far/deadline";
import { FieldLine } from "../field/field_line";
import { recall, remember } from "../memory";
import { concat, fromHex, toHex, utf8 } from "../node/bytes";
import { Connection } from "../node/connection";
import { type Notice, request, RequestType, streamOf } from "../node/messages";
import type {
  Action,
  MeetingState,
  Member,
  Minutes,
  OwnFrame,
  RateRange,
  Status,
  Track,
  Watched,
} from "../node/model";
import type { Verdict } from "../node/verdict";
import { asTyped } from "../text";
import { type Label, t } from "../words";
import { type Access, Association } from "./association";
import { Author, type DatedCaption } from "./author";
import { OwnBallots } from "./ballots";
import { Refusal } from "./chair_channel";
import { Deputy, reasonOf } from "./deputy";
import { Dialling } from "./dialling";
import type { AtTheDoor } from "./drafts";
import { Feeds } from "./feeds";
import { Hosts, TICK_MS } from "./hosts";
import { Inbox } from "./inbox";
import { type Bytes, deriveKey, Identity, sha256 } from "./keys";
import { keepDoors } from "./known_doors";
import { Line } from "./line";
import { OwnKeys } from "./media_keys";
import { ask, type Door, type Told } from "./messages";
import { askForMinutes } from "./minutes";
import { Relaying } from "./pod/relaying";
import { RoomChat } from "./room_chat";
import { FrameSeal } from "./seal";
import { Seat } from "./seat";
import { SeenMessages } from "./seen";
import { ToldDate } from "./told_date";
import { Unsent } from "./unsent";
import { fallBackTo } from "./web_doors";
import { Whispers } from "./whispers";

const STATUS_MS = 500;
const REPEAT_MS = 500;
const GOODBYE_MS = 500;
const SPARE_GOODBYE_MS = 1000;
const CAPTION_DATE_READINGS = 16;
const COMPLAIN_AFTER_MS = 8000;
const [LONGEST_FREEZE_MS, SILENCE_MS] = [3_600_000, 20];
const OPUS_SILENCE = [0xf8, 0xff, 0xfe];

const PROBLEMS = {
  lost: "The computer that brought you the meeting has gone. This page is looking for another.",
  full: "The meeting has no room for another guest: no member has upload to spare. The chair has been told, and this page goes on by itself when there is room.",
  fullForLobby:
    "The meeting has no room for another guest: no member has upload to spare. Join, and the chair will be told.",
  displaced: "You have opened this meeting somewhere else. Reload this page to go on here.",
} as const;

/** The page's line to the meeting when it has no node of its own. It does the signing and checking itself. */
export class GuestConnection extends Connection {
  readonly isGuest = true;
  readonly meetingId: Promise<string>;
  override readonly field: FieldLine;
  override readonly deadline: Deadline;
  override readonly relaying: Relaying;
  private readonly hosts: Hosts<Line>;
  private readonly dialling: Dialling;
  private readonly author: Author;
  private readonly deputy: Deputy;
  private readonly inbox: Inbox;
  private readonly feeds: Feeds;
  private readonly seat: Seat;
  /** Since it began, or last had a host. */
  private seekingSince = performance.now();
  private trouble: Label | "" = "";
  /** The order that names the captioner. */
  private captioning = "";
  private readonly hostsDate = new ToldDate(() => performance.now(), CAPTION_DATE_READINGS);
  private refusedBy: Line | null = null;
  /** Until then no node is told who this is, and it takes no guest's place. */
  private joined = false;
  /** The host of its last visit. The next needs another run, and so another line. */
  private left: Line | null = null;
  private readonly seen = new SeenMessages();
  private admitted = false;
  /** It has closed its lines itself. */
  private isRedialling = false;
  private isSpeechHeld = false;
  private isThumbnailOnly = false;
  /** When its microphone last gave sound. Infinity until the first, and null while that is off. */
  private closings: string[] | undefined;
  private atTheDoor: AtTheDoor = { waiting: [] };
  private ticketInForce: string | undefined;
  private tracks = new Map<Track, { seal: FrameSeal; number: number; sentAt: number }>();
  /** Frames of speech since the host last answered. The next run skips as many numbers, so listeners know. */
  private unconfirmedSpeech: number | null = null;
  private readonly ownKeys: OwnKeys;
  private readonly unsent = new Unsent((messages) => this.author.satchel.keep({ messages }));
  private readonly ballots = new OwnBallots(
    (ballot) => this.author.vote(ballot),
    (ballots) => this.author.satchel.keep({ ballots }),
  );
  private readonly roomChat: RoomChat;
  private readonly whispers: Whispers;
  private rooms: OpenRooms | undefined;
  private chairs: string[] = [];
  private everybody: Member[] = [];
  private watched: Watched[] = [];
  private shed = new Set<string>();

  constructor(
    private readonly access: Access,
    private readonly identity: Identity,
  ) {
    super();
    const { invitation } = access;
    this.deadline = access.deadline;
    const meeting = toHex(deriveKey(invitation.secret, "tidemesh 1 page"));
    this.meetingId = Promise.resolve(meeting);
    this.seat = new Seat(meeting, () => this.giveWay());
    this.author = new Author(identity, invitation, recall("guestName") ?? t("Guest"));
    this.ownKeys = new OwnKeys(identity, invitation.secret);
    this.roomChat = new RoomChat(identity, (messages) => this.chat.raise(messages));
    this.whispers = new Whispers(
      identity,
      invitation.secret,
      (kind, fields) => this.author.pass(kind, fields),
      (word) => this.words.raise([word]),
    );
    this.inbox = new Inbox(invitation, (frame) => this.frame.raise(frame));
    this.field = new FieldLine(this.deadline);
    this.field.turned.listen(() => this.followFieldLine());
    this.relaying = new Relaying(meeting, this.inbox, () => this.hosts.answering);
    this.feeds = new Feeds(this.inbox, (line) => this.isFedBy(line));
    this.feeds.heard.listen(() => this.connected && this.heard.raise());
    this.dialling = new Dialling(invitation.doors);
    this.hosts = new Hosts(
      access.roaming,
      invitation.deadlineMs,
      invitation.doors.map((address) => ({ addresses: [address] })),
      (door, openOnly, waitMs) => this.dial(door, openOnly, waitMs),
    );
    this.followDeadline();
    this.deadline.changed.listen(() => this.followDeadline());
    this.deadline.extended.listen(() => this.followExtension());
    this.deputy = new Deputy(identity, invitation, () => this.hosts.answering, this.author.satchel);
    void this.linkId.then((link) => keepDoors(link, this.hosts));
    fallBackTo(invitation.webDoors ?? [], this.hosts);
    this.hosts.moved.listen((line) => this.moveTo(line));
    this.hosts.full.listen((line) => this.beRefusedBy(line));
    setInterval(() => this.tick(performance.now()), TICK_MS);
    setInterval(() => this.report(), STATUS_MS);
    setInterval(() => this.admitted && this.unsent.repeatNext(), REPEAT_MS);
    setInterval(() => this.admitted && this.ballots.repeat(performance.now()), REPEAT_MS);
    setInterval(() => this.keepSpareGoodbye(), SPARE_GOODBYE_MS);
    addEventListener("pagehide", () => {
      this.endStay(true);
      this.author.sendSpareCaption();
      this.hosts.host?.field.post.flush();
      this.hosts.host?.send(ask.depart());
    });
  }

  override get linkId(): Promise<string> {
    return sha256(utf8(this.access.invitation.text)).then(toHex);
  }

  get problem(): string {
    if (this.seat.isLost) return t(PROBLEMS.displaced);
    if (this.connected || this.hosts.host?.closed === false) return "";
    const now = performance.now();
    if (this.trouble && this.trouble !== PROBLEMS.lost) return t(this.trouble);
    const guess = now - this.seekingSince > COMPLAIN_AFTER_MS ? this.dialling.guess(this.hosts.isThin) : "";
    return this.dialling.fault(now) || (this.trouble && t(this.trouble)) || guess;
  }

  override get hasFoundMeeting(): boolean {
    return this.joined ? super.hasFoundMeeting : (this.hosts.host?.answers ?? false);
  }

  override setCamera(range: RateRange | null): void {
    this.author.setSignal("camera", range !== null);
    super.setCamera(range);
  }

  override setMicrophone(on: boolean): void {
    if (!on) this.hosts.host?.field.noteMuted();
    super.setMicrophone(on);
  }

  /** What a frozen page has not sent would pass for silence. So it leaves a gap in its frames' numbers. */
  noteListening(lostMs: number): void {
    if (lostMs === 0 || this.isSpeechHeld) return;
    const info = { track: "speech", codec: "opus", key: true, layer: 0, refersBack: 0 } as const;
    const silence = { ...info, capturedAt: performance.now(), data: new Uint8Array(OPUS_SILENCE) };
    const lost = Math.round(Math.min(lostMs, LONGEST_FREEZE_MS) / SILENCE_MS);
    // A latecomer sees a gap only between two frames.
    this.publish(silence);
    const own = this.tracks.get("speech");
    if (own) own.number += lost;
    if (this.unconfirmedSpeech !== null) this.unconfirmedSpeech += lost;
    this.publish(silence);
  }

  override openSpeechPort(): MessagePort {
    return this.inbox.openSpeechPort();
  }

  override watch(cameras: Watched[]): void {
    this.watched = cameras;
    super.watch(cameras);
    if (this.field.on) this.hosts.host?.field.ask();
  }

  override setName(name: string): void {
    if (name === this.author.name) return;
    remember("guestName", (this.author.name = name));
    const line = this.hosts.host ?? this.refusedBy;
    if (line && this.joined && line !== this.left) this.arriveAt(line);
  }

  /** Only the link that it came with or has made, unless that has been replaced. */
  override async requestInvitation(): Promise<void> {
    const text = await this.deputy.linkWith(this.ticketInForce);
    if (text) return this.invitation.raise(text);
    this.noteRefusal(RequestType.act, "a chair has replaced the link; ask them for the new one");
  }

  override requestAttendance = (): void =>
    void this.askHost(async ({ chair }) => {
      const pieces = await chair.ask("attendance");
      const [verdict] = new TextDecoder().decode(pieces.pop()).split(" ") as [Verdict];
      this.attendance.raise({ csv: new TextDecoder().decode(concat(pieces)), verdict });
    });

  async fetchMinutes(action: Action): Promise<Minutes | null> {
    let minutes: Minutes | null = null;
    await this.askHost(async ({ chair }) => void (minutes = await askForMinutes(chair, action)));
    return minutes;
  }

  async act(action: Action): Promise<boolean> {
    if (action.do === "join") return this.join();
    if (action.do === "leave") return this.leave();
    // Every guest is, and one who signals has to be made known to all.
    if (action.do === "present") return true;
    if (this.seat.isLost && !("on" in action)) return false;
    if (action.do === "say") return this.unlessRefused(() => this.say(action));
    if (action.do === "whisper") return this.unlessRefused(async () => this.whisper(action));
    if (action.do === "room" && this.rooms) this.author.chooseRoom(this.rooms, action.room);
    if (action.do === "listen") this.author.chooseLanguage(action.language ?? "");
    if (action.do === "room" || action.do === "listen") return this.connected;
    if (action.do === "vote") return this.ballots.vote(performance.now(), action.question, action.choice);
    if (action.do === "caption") {
      if (companyOf(this.audience) !== MAIN_ROOM)
        return this.refuse("captions go to the whole meeting, so none can be written from a working group");
      if (this.captioning) this.author.caption(this.dated(action));
      return this.captioning !== "";
    }
    if (action.do === "screen") this.author.setSignal("screen_only", action.on && action.only);
    if (!("on" in action)) return this.askHost((host) => this.order(host, action));
    this.author.setSignal(action.do, action.on);
    return true;
  }

  override keepSpareCaption(action: CaptionAction | null): void {
    this.author.keepSpareCaption(action && this.captioning ? this.dated(action) : null);
  }

  publish(given: OwnFrame): void {
    if (!this.isForAudience(given)) return;
    const { track, capturedAt, ...content } = given;
    const line = this.hosts.host;
    const bridge = this.field.on ? line?.field : undefined;
    if ((bridge && track !== "speech") || (track === "video" && this.isThumbnailOnly)) return;
    if (track === "speech" && this.isSpeechHeld)
      return bridge?.say(bridge.dateFor(capturedAt), this.field.levelDb);
    const isSent = this.connected && line !== null;
    const skipped = track === "speech" ? this.countSpeech(isSent) : 0;
    if (!isSent) return;
    const { identity } = this;
    const stream = streamOf(line.greeting!.run, track);
    const own = this.tracks.get(track) ?? {
      seal: new FrameSeal(this.access.invitation.secret, identity.id, stream),
      number: skipped,
      sentAt: -Infinity,
    };
    const [now, number] = [performance.now(), own.number];
    const sentAt = bridge?.dateFor(capturedAt) ?? line.clock.nodeNow(now) + line.extensionMs;
    this.tracks.set(track, { seal: own.seal, number: number + 1, sentAt });
    if (this.ownKeys.audience(now) !== this.audience) return;
    const captureLead = bridge?.leadMs ?? now - capturedAt + line.extensionMs;
    const frame = { ...content, sentAt, sincePrevious: sentAt - own.sentAt, captureLead };
    void this.ownKeys
      .encrypt(now, track, number, frame)
      .then((encrypted) => own.seal.seal(identity, number, encrypted))
      .then((sealed) =>
        bridge
          ? bridge.say(sentAt, this.field.levelDb, { number, sealed })
          : line.publish(ask.publish(track, number, sealed)),
      );
  }

  override sendAboutFile(message: Bytes): void {
    if (this.connected) this.hosts.host?.sendAboutFile(message);
  }

  protected send(message: Bytes): void {
    if (this.connected) this.hosts.host?.request(message);
  }

  protected override handle(notice: Notice): void {
    if (notice.type === "status") return this.followHost(notice.status);
    if (notice.type === "captions") {
      this.captioning = notice.news.order;
      this.hostsDate.read(notice.news.now);
    }
    if (notice.type === "members") this.everybody = notice.members;
    if (notice.type === "meeting") this.followState(notice.state);
    if (notice.type === "meeting") this.ballots.follow(notice.state.votes ?? []);
    for (const { id, order, from, state, time } of notice.type === "chat" ? notice.messages : []) {
      this.seen.note(id, order);
      if (from === this.identity.id && state === "sent") this.unsent.forget(time);
    }
    if (notice.type === "words")
      for (const word of notice.words) if ("entry" in word) void this.whispers.take(word).catch(console.warn);
    if (notice.type === "chat" && notice.messages.some(({ sealed }) => sealed)) {
      this.chat.raise(notice.messages.filter(({ sealed }) => !sealed));
      return this.roomChat.take(notice.messages.filter(({ sealed }) => sealed));
    }
    // These would be frames that nobody here has checked, or an order to reload.
    if (notice.type !== "frame" && notice.type !== "refused" && notice.type !== "words") super.handle(notice);
  }

  private async say({ text, file, audience }: Extract<Action, { do: "say" }>): Promise<boolean> {
    const company = companyOf(this.audience);
    if ((audience ?? company) !== company)
      return this.refuse(
        "you are in another room now, so that was not sent; send it again if it is meant for this one",
      );
    if (company === MAIN_ROOM) return this.post(this.author.say(text, this.seen.toName(), file), !file);
    if (file)
      return this.refuse("files go to the whole meeting, so they can be sent only from the main room");
    const readers = this.rooms?.people.map(({ id }) => id) ?? [];
    const parts = await this.roomChat.enclose(company, readers, asTyped(text, true));
    const last = this.seen.toName().slice(0, 1);
    const taken = parts.map((part) => this.post(this.author.say("", last, undefined, part), true));
    return (await Promise.all(taken)).every(Boolean);
  }

  /** A file's bytes go with the page, and its message must not come without them. */
  private post({ stamp, signed, send }: ReturnType<Author["say"]>, outlastsPage: boolean): Promise<boolean> {
    if (outlastsPage) void signed.then((bytes) => this.unsent.keep(stamp, toHex(bytes)));
    return this.unsent.say(stamp, send);
  }

  private whisper(action: Whisper): boolean {
    const to = "who" in action ? [action.who] : this.chairs.filter((id) => id !== this.identity.id);
    if (to.length === 0) return this.refuse("no other chair is here");
    void this.whispers.send(to, !("who" in action), action.text);
    return true;
  }

  private refuse(reason: string): false {
    this.noteRefusal(RequestType.act, reason);
    return false;
  }

  private async unlessRefused(work: () => Promise<boolean>): Promise<boolean> {
    try {
      return this.connected && (await work());
    } catch (failure) {
      if (failure instanceof Refusal) return this.refuse(failure.message);
      throw failure;
    }
  }

  private dated(action: CaptionAction): DatedCaption {
    return { ...action, order: this.captioning, time: this.hostsDate.now() - action.ago_ms };
  }

  private tick(now: number): void {
    const { hosts, field } = this;
    if (hosts.host) this.deadline.followMeeting(hosts.host.deadlineMs ?? this.access.invitation.deadlineMs);
    const isFed = (line: Line | null): line is Line => !!line && !line.closed && this.isFedBy(line);
    this.relaying.follow(
      this.connected && !field.on ? hosts.host : null,
      [hosts.host, hosts.former].filter(isFed),
    );
    this.feeds.review();
    if (this.seat.isLost) return;
    for (const line of field.on ? hosts.answering : []) line.field.tick(now);
    hosts.tick(now, field.on ? hosts.host?.field.isSpeaking : this.tracks.size > 0, field.on);
  }

  private followDeadline(): void {
    this.hosts.setDeadline(this.deadline.ms);
    this.inbox.setDeadline(this.deadline);
  }

  /** A run has one extension from first to last, so that no frame can overtake its label. */
  private followExtension(): void {
    const { hosts } = this;
    if (this.deadline.extensionMs > 0) this.field.turn(false);
    this.isRedialling ||= this.connected;
    for (const line of [this.joined ? hosts.host : null, hosts.former, this.refusedBy]) line?.close();
    for (const line of hosts.answering) line.followExtension();
  }

  /** A line that has been a field line stays one. */
  private followFieldLine(): void {
    this.author.setSignal("bridged", this.field.on);
    this.isRedialling = !this.field.on && this.connected;
    for (const line of this.field.on ? [] : this.hosts.answering) line.close();
    if (this.field.on) this.deadline.extend(0);
  }

  /** Returns the count before this frame. It begins with the first that a visit sends. */
  private countSpeech(isSent: boolean): number {
    if (isSent) this.unconfirmedSpeech ??= 0;
    return this.unconfirmedSpeech === null ? 0 : this.unconfirmedSpeech++;
  }

  private async askHost(work: (host: Line) => Promise<void>): Promise<boolean> {
    const { host } = this.hosts;
    if (!this.connected || !host) return false;
    try {
      await work(host);
      return true;
    } catch (failure) {
      this.noteRefusal(RequestType.act, reasonOf(failure));
      return false;
    }
  }

  private async order(host: Line, action: Action): Promise<void> {
    const ticket = await this.deputy.order(host, action, this.atTheDoor);
    // The state that says so may be a moment behind.
    if (action.do === "new_link") this.ticketInForce = ticket;
  }

  private dial(door: Door, openOnly: boolean, waitMs: number): Line | null {
    const { hosts, field } = this;
    const attempt = this.dialling.next(door, performance.now(), hosts.isThin);
    [attempt.waitMs, field.pace.dialsAt] = [waitMs, performance.now() + waitMs];
    hosts.host?.field.makeRoom();
    return Association.ifAllowed(() =>
      this.listenTo(new Line(this.access, door, attempt, openOnly, () => hosts.isThin, field.pace)),
    );
  }

  private isFedBy(line: Line): boolean {
    return this.joined && line !== this.left && (line === this.hosts.host || line === this.hosts.former);
  }

  private listenTo(line: Line): Line {
    const isHost = () => line === this.hosts.host && line !== this.left;
    const isKey = ({ type }: Told): boolean => type === "sourceKey";
    line.told.listen((told) => (isHost() || (this.isFedBy(line) && isKey(told))) && this.take(line, told));
    line.notice.listen((notice) => isHost() && this.handle(notice));
    line.field.heard.listen(() => isHost() && this.connected && this.heard.raise());
    line.field.mixed.listen((mixed) => isHost() && this.field.take(mixed));
    line.field.still.listen((still) => isHost() && this.field.still.raise(still));
    return line;
  }

  private take(line: Line, told: Told): void {
    if (this.connected) this.heard.raise();
    if (told.type === "pong" && this.tracks.has("speech")) this.unconfirmedSpeech = 0;
    switch (told.type) {
      case "drawKey":
        return void this.ownKeys
          .draw(performance.now(), line.greeting!.run, told.draw)
          .then((key) => line.send(ask.ownKey(key)));
      case "ownOrders":
        return this.author.keepOrders(told.entries);
      case "sourceKey":
        return this.inbox.addKey(told.source, told.key);
      case "target":
        this.setThumbnailOnly(told.thumbnailOnly);
        this.frameSizeLimit.raise(told.mostBytes);
        this.target.raise(told.kbps);
        return this.frameRateLimit.raise(told.perSecond);
      case "keyWanted":
        return this.keyFrameWanted.raise(told.size);
      case "holdSpeech":
        this.isSpeechHeld = told.held;
        return;
      case "receipt":
        if (!this.unsent.takeReceipt(told.refusal)) return;
        this.author.noteRefusal();
        return this.noteRefusal(RequestType.act, told.refusal);
      case "answer":
        if (told.verdict === "taken_in") return this.settleIn();
        this.hosts.giveUp();
    }
  }

  private setThumbnailOnly(on: boolean): void {
    if (on !== this.isThumbnailOnly) this.thumbnailOnly.raise((this.isThumbnailOnly = on));
  }

  private giveWay(): void {
    if (!this.joined) return this.seat.forgetLoss();
    this.hosts.giveUp();
    this.hosts.former?.close();
    this.refusedBy?.close();
    this.moveTo(null);
    this.unsent.giveUp();
    this.displaced.raise();
  }

  private moveTo(line: Line | null): void {
    this.seekingSince = performance.now();
    this.unsent.loseHost();
    this.tracks.clear();
    this.ownKeys.clear();
    this.trouble = this.joined && !this.isRedialling ? PROBLEMS.lost : "";
    this.isRedialling &&= !line;
    this.admitted = this.connected = this.isSpeechHeld = false;
    this.setThumbnailOnly(false);
    this.refusedBy = null;
    this.closed.raise();
    if (!line) return;
    if (this.joined) {
      this.arriveAt(line);
      // It saves a round trip not to wait for the answer.
      return this.author.inTurn(async () => line.request(request.watch(this.watched)));
    }
    this.author.repeatGoodbye(line);
    // It is told what a lobby shows.
    line.request(request.followMeeting());
  }

  private arriveAt(line: Line): void {
    this.feeds.open(line);
    this.author.arrive(line);
  }

  private join(): boolean {
    if (this.joined) return true;
    this.joined = true;
    void this.seat.take();
    this.author.goodbyes.saySpare();
    const { messages = [], ballots = [] } = this.author.satchel.belongings;
    for (const { stamp, signed } of messages)
      this.unsent.restore(stamp, signed, () => this.author.handIn(fromHex(signed)));
    this.ballots.restore(ballots);
    const line = this.hosts.host;
    if (line && line !== this.left) this.arriveAt(line);
    return true;
  }

  /** But not that of a tab which has taken its place. */
  private endStay(wasStopped: boolean): void {
    const { author, closings } = this;
    if (this.joined && !this.seat.isLost) author.goodbyes.say(author.draftGoodbye(wasStopped, closings));
  }

  private keepSpareGoodbye(): void {
    const { author, closings } = this;
    if (this.joined && !this.seat.isLost) author.goodbyes.keepSpare(author.draftGoodbye(true, closings));
  }

  private leave(): boolean {
    const line = this.hosts.host ?? this.refusedBy;
    this.endStay(false);
    this.joined = false;
    this.seat.forgetLoss();
    this.unconfirmedSpeech = null;
    this.author.leave(line);
    this.author.inTurn(async () => line?.field.post.flush());
    this.moveTo(null);
    this.left = line;
    setTimeout(() => line?.close(), GOODBYE_MS);
    return true;
  }

  /** Its refusal goes into the meeting's log, where the chairs see it. */
  private beRefusedBy(line: Line): void {
    this.trouble = this.joined ? PROBLEMS.full : PROBLEMS.fullForLobby;
    if (this.joined && line !== this.refusedBy && line !== this.left) this.arriveAt((this.refusedBy = line));
  }

  private settleIn(): void {
    if (this.connected || !this.joined) return;
    this.connected = true;
    this.author.showTicket();
    this.author.setSignal("bridged", this.field.on);
    this.followMeeting();
    this.opened.raise();
  }

  private followState({
    standing,
    hands,
    ticket,
    waiting,
    counts,
    closings = [],
    votes,
    rooms,
    people,
  }: MeetingState): void {
    if (standing === "admitted") this.rooms = rooms;
    if (standing === "admitted") this.chairs = people.filter(({ chair }) => chair).map(({ id }) => id);
    this.atTheDoor = { waiting, counts };
    const isIn = this.joined && this.connected && standing === "admitted";
    if (isIn && String(closings) !== String(this.closings)) {
      this.closings = closings;
      this.keepSpareGoodbye();
    }
    this.ticketInForce = ticket ?? this.ticketInForce;
    const admitted = standing === "admitted";
    if (admitted) this.author.followHand(hands.includes(this.identity.id));
    if (admitted && !this.admitted) {
      this.author.restate();
      this.deputy.showUnconfirmed(this.hosts.host!);
      this.unsent.repeatAll();
    }
    if (admitted) this.deputy.followVotes(this.hosts.host!, votes ?? []);
    this.admitted = admitted;
  }

  private followHost({ streams, date }: Status): void {
    if (date) this.author.followDate(date);
    this.shed = new Set();
    for (const { source, track, state, framesPlayed } of streams) {
      if (state === "shed") this.shed.add(`${source} ${track}`);
      else this.inbox.noteSpoken(source, framesPlayed);
    }
  }

  private report(): void {
    const { id } = this.identity;
    const now = performance.now();
    const { shed } = this;
    const streams = this.everybody.flatMap(({ id: source, camera, microphone }) => {
      const speech = microphone ? [this.inbox.statusOf(source, "speech", now)] : [];
      const video =
        camera && this.watched.some((each) => each.source === source)
          ? [this.inbox.statusOf(source, this.inbox.sizeOf(source), now)]
          : [];
      for (const voice of shed.has(`${source} speech`) ? speech : []) voice.state = "shed";
      for (const picture of shed.has(`${source} video`) ? video : []) picture.state = "shed";
      for (const stream of [...speech, ...video]) stream.deadlineRestsOn = "host";
      return source === id ? [] : [...speech, ...video];
    });
    this.inbox.expectOnly(streams.filter(({ state }) => state !== "shed"));
    const line = this.connected ? this.hosts.host : null;
    // On a thin line it takes long to find a host, and none is nearer.
    const timed =
      (this.joined ? line : this.hosts.host) ?? (this.hosts.isThin ? this.hosts.answering[0] : null);
    this.status.raise({
      id,
      name: recall("guestName") ?? "",
      joined: this.joined ? this.connected : this.hasFoundMeeting,
      reach: "unknown",
      deadlineMs: this.deadline.ms,
      links: Number(this.connected),
      capKbps: null,
      capacityKbps: 0,
      uploadKbps: 0,
      streamsRelayed: 0,
      streams: this.field.on && line ? [this.field.status(line.greeting!.host, line.rttMs)] : streams,
      guest: {
        host: line?.greeting!.host ?? "",
        rttMs: timed?.rttMs ?? 0,
        distanceMs: this.hosts.distanceMs,
        forged: this.inbox.forged,
        cutOff: line?.company.cutOff,
      },
    });
  }
}
