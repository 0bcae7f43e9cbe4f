import { type Meeting, withoutReplaced } from "../meeting";
import type { Tone } from "../news";
import type { Status } from "../node/model";
import { type Label, t } from "../words";
import { byId, element, List, nameElement, setAttribute, setHidden, setText } from "./dom";
import { describeBasis, describeMisses, explainStream } from "./stream_words";
import { isTooFar, judge, type Quality, type Source, sourcesOf } from "./verdict";
import { describeConnection, describeHost, describeLine, describeOwnVideo, describeUpload } from "./words";

/** The worst first. */
const QUALITIES: [Quality, Label, Tone | ""][] = [
  ["lost", "Not coming through", "bad"],
  ["broken", "Breaking up", "warn"],
  ["rough", "A few gaps", "warn"],
  ["clear", "Clear", "good"],
  ["quiet", "Silent", ""],
];
const rankOf = ({ quality }: Source) =>
  QUALITIES.findIndex(([each]) => each === quality.speech || each === quality.video);

/** How well one person is coming through. */
class Row {
  private readonly name = nameElement("span");
  private readonly quality = element("span", "quality");
  private readonly detail = element("p", "quiet");
  readonly root = element("li", "reception", element("div", "", this.name, this.quality), this.detail);

  constructor(private readonly meeting: Meeting) {}

  update(source: Source): void {
    const { id, streams, tooBusy, dropped } = source;
    const [, words, tone] = QUALITIES[rankOf(source)]!;
    const coming = withoutReplaced(streams);
    const sentences = [
      ...coming.map((stream) => explainStream(stream, this.meeting.status!.deadlineMs)),
      describeMisses("speech", source.speech),
      describeMisses("video", source.video),
      coming.length < streams.length ? t("Shown less sharp, to fit your download.") : "",
      tooBusy
        ? t(
            "This device was too busy to play {n} frame in time.|This device was too busy to play {n} frames in time.",
            { n: dropped },
          )
        : "",
      this.describeDelay(source),
    ];
    setText(
      this.name,
      streams[0]?.bridged ? t("The meeting, bridged") : (this.meeting.person(id)?.name ?? t("Somebody")),
    );
    setText(this.quality, t(tooBusy && tone === "good" ? "A few gaps" : words));
    setText(this.detail, sentences.filter(Boolean).join(" "));
    setAttribute(this.root, "data-tone", tooBusy && tone === "good" ? "warn" : tone);
  }

  private describeDelay({ id, streams }: Source): string {
    const [timeline, now] = [this.meeting.players.of(id)?.timeline, performance.now()];
    const speech = timeline?.speechDelay(now);
    const ms = speech ?? timeline?.pictureDelay(now);
    const networkMs = Math.round(Math.max(...streams.map(({ delayMs }) => delayMs)));
    const what = t(speech ? "voice" : "picture");
    return ms && !streams[0]?.bridged
      ? t("Their {what} takes {ms} ms, of which {networkMs} ms in the network.", {
          what,
          ms: Math.round(ms),
          networkMs,
        })
      : "";
  }
}

/** How the meeting is going for this user, and why. */
export class Health {
  private readonly cap = byId<HTMLInputElement>("cap");
  private readonly rows = new List<Source>(byId("health-list"), () => new Row(this.meeting));
  private shownCapKbps: number | null = null;

  constructor(private readonly meeting: Meeting) {
    byId("cap-form").addEventListener("submit", (event) => {
      event.preventDefault();
      meeting.node.setCap(this.cap.value === "" ? null : this.cap.valueAsNumber * 1000);
    });
  }

  update(): void {
    const { meeting } = this;
    const { tone, text, detail } = judge(meeting, performance.now());
    setAttribute(byId("health-verdict"), "data-tone", tone);
    setText(byId("health-verdict-title"), text);
    setText(byId("health-verdict-detail"), detail);
    // What a node said before it fell silent is no longer so.
    const status = meeting.node.inTouch ? meeting.status : null;
    setHidden(byId("health-figures"), !status);
    const hasNoHost = meeting.status?.guest?.host === "";
    if (!status) return setText(byId("health-connection"), hasNoHost ? describeHost(meeting) : "");

    setText(byId("health-connection"), status.guest ? describeHost(meeting) : describeConnection(status));
    setText(
      byId("health-line"),
      describeLine(status, (id) => meeting.nameOf(id)),
    );
    setText(byId("health-camera"), describeOwnVideo(meeting));
    this.updateUpload(status);
    this.updateSources(status);
  }

  private updateSources(status: Status): void {
    const places = new Map(this.meeting.people.map(({ id }, place) => [id, place]));
    const placeOf = ({ id }: Source) => places.get(id) ?? places.size;
    // By name, but for those who are in real trouble: a row must not jump at every pause or lost frame.
    const trouble = (source: Source) => Math.min(rankOf(source), 2);
    const sources = sourcesOf(this.meeting).sort(
      (a, b) => trouble(a) - trouble(b) || placeOf(a) - placeOf(b),
    );
    this.rows.show(isTooFar(status) ? [] : sources);
    const none = isTooFar(status)
      ? t("Nothing.")
      : t("Nobody else has a microphone on, or a camera that is in sight.");
    setText(byId("health-none"), sources.length > 0 && !isTooFar(status) ? "" : none);
    const playing = status.streams.filter(({ state }) => state === "playing" || state === "thinned");
    setText(
      byId("health-deadline"),
      this.meeting.node.isBridged
        ? t("The deadline holds as far as the bridge. You take its word for who has said what.")
        : t(
            "Whatever takes longer than {ms} ms to reach you is left out, so that the call never lags. {basis}",
            {
              ms: status.deadlineMs,
              basis: describeBasis(playing),
            },
          ),
    );
  }

  private updateUpload(status: Status): void {
    setText(byId("health-upload"), describeUpload(status));
    const share = Math.min(1, status.uploadKbps / (status.capKbps ?? status.capacityKbps));
    byId("health-upload-share").style.setProperty("--share", String(share || 0));
    // Only a change of the cap itself may overwrite what the user is typing.
    if (status.capKbps === this.shownCapKbps) return;
    this.shownCapKbps = status.capKbps;
    this.cap.value = status.capKbps === null ? "" : String(status.capKbps / 1000);
  }
}
