import { fromHex, toHex, utf8 } from "../node/bytes";
import { NodeClock, readClocks, type Reading } from "../node/clock";
import { type Notice, readNotices } from "../node/messages";
import type { PeerId } from "../node/model";
import { Signal } from "../signal";
import type { Attempt } from "./dialling";
import type { Invitation } from "./invitation";
import { type Bytes, deriveKey, isSignedBy, macOf } from "./keys";
import { ask, type Company, type Door, type Greeting, NoticeStream, readTold, type Told } from "./messages";
import { type Order, readOrder } from "./orders";
import { RoundTrip } from "./round_trip";
import type { Word } from "./witnesses";

// Two machines' clocks, each up to 1,000 ppm out.
const MAX_DRIFT = 2000e-6;
const PINGS_KEPT = 64;
const MOST_WORDS = 64;
// Over twice what the longest rolls have. An honest node sends a handful.
const MOST_GROUNDS = 4096;
const LONGEST_GROUND_BYTES = 1300;
const MAX_MESSAGE_BYTES = 263_000;
// Frames that would wait behind this much are late anyway.
const MAX_UNSENT_BYTES = 100_000;

/** What it takes to reach any node of one meeting. */
export interface Access {
  invitation: Invitation;
  fingerprint: Uint8Array;
}

/**
 * The answer that a signalling server would have brought. UDP comes first, and TCP serves where that is blocked.
 *
 * A host may be a DNS name, which a browser is free to ignore (RFC 8839, 5.1), and Firefox does. A page has no
 * resolver of its own, and to ask one on the web would bring in a server. So the page names the cause, and
 * remembers the addresses that it has learnt.
 */
function describeHost(
  { invitation, fingerprint }: Access,
  { addresses, tcpOnly }: Attempt,
  { run = 0, via = [] }: Door,
  mid: string,
): string {
  const target = via.length > 0 ? run.toString(16).padStart(8, "0") : "";
  const candidates = addresses.flatMap(([host, port], i) => [
    ...(tcpOnly ? [] : [`a=candidate:${2 * i} 1 udp ${2130706431 - i} ${host} ${port} typ host`]),
    `a=candidate:${2 * i + 1} 1 tcp ${1015021823 - i} ${host} ${port} typ host tcptype passive`,
  ]);
  return [
    "v=0",
    "o=- 1 1 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    "a=ice-lite",
    `a=group:BUNDLE ${mid}`,
    "m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
    "c=IN IP4 0.0.0.0",
    `a=mid:${mid}`,
    `a=ice-ufrag:${toHex(crypto.getRandomValues(new Uint8Array(8)))}${target}`,
    `a=ice-pwd:${toHex(deriveKey(invitation.secret, "tidemesh 1 ice"))}`,
    `a=fingerprint:sha-256 ${toHex(fingerprint).toUpperCase().match(/../g)!.join(":")}`,
    "a=setup:passive",
    "a=sctp-port:5000",
    `a=max-message-size:${MAX_MESSAGE_BYTES}`,
    ...candidates,
    ...via.map(([host, port], i) => `a=candidate:via${i} 1 udp ${2130706000 - i} ${host} ${port} typ host`),
    "a=end-of-candidates",
    "",
  ].join("\r\n");
}

/** Data channels to one node, and what pinging it shows: its clock, its distance and its price. */
export class Line {
  readonly told = new Signal<Told>();
  readonly notice = new Signal<Notice>();
  readonly clock = new NodeClock(MAX_DRIFT);
  readonly dialledAt = performance.now();
  greeting: Greeting | null = null;
  /** Of this page's own certificate. */
  fingerprint: Uint8Array = new Uint8Array();
  /** The node's, once it has proved it. */
  key: PeerId = "";
  company: Company = { reached: 0, cutOff: false, lacking: false };
  readonly words: Word[] = [];
  readonly orders: Order[] = [];
  /** When it last answered. What comes unasked does not show that the way there works. */
  heardAt = this.dialledAt;
  /** The same by the wall clock, which also runs while a phone sleeps. */
  heardDate = Date.now();
  /** Pings sent since then. */
  unanswered = 0;
  /** Infinite if it has no room. */
  priceMs = Infinity;
  /** The earliest that an entry should bear. */
  stamp = 0;
  closed = false;

  private readonly peer = new RTCPeerConnection();
  private readonly reliable: RTCDataChannel;
  private readonly timely: RTCDataChannel;
  private readonly api: RTCDataChannel;
  private readonly notices = new NoticeStream();
  private readonly pings = new Map<number, Reading>();
  private readonly roundTrip = new RoundTrip();
  private nextPing = 0;
  private proving = false;
  private grounds = 0;
  /** A word waits for the signatures of the grounds that came before it. */
  private reading: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly access: Access,
    readonly door: Door,
    private readonly attempt: Attempt,
  ) {
    const { deadlineMs } = access.invitation;
    const tell = (bytes: Bytes) => this.take(readTold(bytes));
    this.reliable = this.open({ id: 0 }, tell);
    this.timely = this.open({ id: 1, ordered: false, maxPacketLifeTime: Math.ceil(deadlineMs) }, tell);
    this.api = this.open({ id: 2 }, (bytes) => {
      for (const whole of this.notices.add(bytes))
        for (const notice of readNotices(whole)) this.notice.raise(notice);
    });
    this.reliable.onopen = () => {
      // All else waits behind this, so a path that drops large packets fails now, and not in the call.
      this.send(ask.padding());
      this.greet();
      this.send(ask.challenge());
    };
    this.reliable.onclose = () => this.close();
    this.peer.oniceconnectionstatechange = () => {
      attempt.reached ||= ["connected", "completed"].includes(this.peer.iceConnectionState);
    };
    this.peer.onicecandidate = ({ candidate }) => {
      attempt.hasNoSource = candidate ? false : (attempt.hasNoSource ?? true);
    };
    this.dial().catch(() => this.close());
  }

  get rttMs(): number {
    return this.roundTrip.ms;
  }

  get answers(): boolean {
    return !this.closed && this.key !== "" && this.company.reached > 0 && this.rttMs < Infinity;
  }

  /** A guest takes the host where this is least: see src/guest/room.h. */
  get cost(): number {
    return this.answers ? this.rttMs + this.priceMs : Infinity;
  }

  send(message: Bytes): void {
    if (this.reliable.readyState === "open") this.reliable.send(message);
  }

  /** It is sent again for one deadline at most. */
  sendTimely(message: Bytes): void {
    const { timely } = this;
    if (
      timely.readyState === "open" &&
      timely.bufferedAmount < MAX_UNSENT_BYTES &&
      message.length <= this.peer.sctp!.maxMessageSize
    )
      timely.send(message);
  }

  request(message: Bytes): void {
    if (this.api.readyState === "open") this.api.send(message);
  }

  /** Each answer brings other doors. */
  greet(): void {
    this.send(
      ask.hello(macOf(deriveKey(this.access.invitation.secret, "tidemesh 1 guest"), this.fingerprint)),
    );
  }

  ping(): void {
    if (!this.greeting) return;
    this.pings.delete(this.nextPing - PINGS_KEPT);
    this.pings.set(this.nextPing, readClocks());
    this.sendTimely(ask.ping(this.nextPing++));
    this.unanswered++;
  }

  inquire(about: PeerId): void {
    this.sendTimely(ask.inquire(about));
  }

  close(): void {
    this.closed = true;
    this.peer.close();
  }

  private open(options: RTCDataChannelInit, take: (bytes: Bytes) => void): RTCDataChannel {
    const channel = this.peer.createDataChannel("", { ...options, negotiated: true });
    channel.binaryType = "arraybuffer";
    channel.onmessage = ({ data }) => {
      if (!this.closed) take(new Uint8Array(data));
    };
    return channel;
  }

  private async dial(): Promise<void> {
    await this.peer.setLocalDescription();
    const { sdp } = this.peer.localDescription!;
    this.fingerprint = fromHex(sdp.match(/a=fingerprint:sha-256 (\S+)/)![1]!.replace(/:/g, ""));
    const answer = describeHost(this.access, this.attempt, this.door, sdp.match(/a=mid:(\S+)/)![1]!);
    await this.peer.setRemoteDescription({ type: "answer", sdp: answer });
  }

  /** No node can get another to sign this connection: that would take the key of this page's certificate. */
  private async check(signature: Bytes): Promise<void> {
    if (!this.greeting || this.proving) return;
    this.proving = true;
    const { host } = this.greeting;
    if (await isSignedBy(host, signature, utf8("tidemesh 1 host"), this.fingerprint)) this.key = host;
    else this.close();
  }

  private takeGround(ground: Bytes): void {
    if (++this.grounds > MOST_GROUNDS || ground.length > LONGEST_GROUND_BYTES) return this.close();
    this.reading = this.reading
      .then(() => readOrder(ground, this.access.invitation.secret))
      .then((order) => order && this.orders.push(order))
      .catch(() => this.close());
  }

  private take(told: Told | null): void {
    if (told?.type === "greeting" || told?.type === "pong")
      [this.heardAt, this.heardDate, this.unanswered] = [performance.now(), Date.now(), 0];
    if (told?.type === "company") this.company = told.company;
    if (told?.type === "proof") void this.check(told.signature);
    if (told?.type === "ground") this.takeGround(told.ground);
    if (told?.type === "word")
      void this.reading.then(() => this.words.length < MOST_WORDS && this.words.push(told.word));
    if (told?.type === "greeting") {
      this.attempt.greetedAt ??= this.heardAt;
      this.greeting = { ...(this.greeting ?? told.greeting), doors: told.greeting.doors };
      this.ping();
    }
    const asked = told?.type === "pong" && this.pings.get(told.number);
    if (asked) {
      this.roundTrip.add(this.heardAt - asked.page, this.heardAt);
      [this.priceMs, this.stamp] = [told.priceMs, told.stamp];
      this.clock.learn(asked, told.now, this.heardAt);
    }
    if (told) this.told.raise(told);
  }
}
