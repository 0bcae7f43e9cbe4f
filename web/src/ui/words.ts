// What the page says about the state of things, in words for someone who is not an engineer.

import { hasReachedMeeting } from "../capture/company";
import type { Meeting } from "../meeting";
import type { PeerId, Status, StreamState } from "../node/model";
import type { PictureState } from "../play/video_player";
import type { ScreenState } from "../screen/player";
import { list, t } from "../words";

export const rate = (kbps: number): string =>
  kbps < 1000 ? `${Math.round(kbps)} kbit/s` : t("{rate} Mbit/s", { rate: Number((kbps / 1000).toFixed(1)) });

/** A few words for a tile that is not showing a live picture; none for one that is. */
export function tileNote(picture: PictureState | ScreenState, stream: StreamState | undefined): string {
  if (picture === "live" || picture === "sharp" || picture === "blurred") return "";
  if (picture === "unplayable") return t("This browser cannot show this video");
  if (stream === "shed") return t("Off: not enough bandwidth");
  if (stream === "too_far") return t("Too far away for the deadline");
  if (stream === "unreachable") return t("Cannot be reached");
  return {
    waiting: t("Connecting…"),
    partial: t("Some of the screen is still on its way"),
    held: t("Picture held: a frame was lost"),
    stalled: t("Picture held: nothing is arriving"),
  }[picture];
}

/** The same for the user's own. */
export function ownTileNote({ own, state, status, node }: Meeting): string {
  if (!node.inTouch) return t("Not sent: not connected");
  if (own.targetKbps !== 0) return "";
  if (state.line.includes(status!.id)) return t("Not sent: waiting for a place");
  return own.isSettled ? t("Not sent: the meeting has no room") : "";
}

export function describeConnection({ joined, links, reach }: Status): string {
  if (!joined) return t("Tidemesh has not reached anybody in the meeting yet. It keeps trying.");
  if (links === 0) return t("Nobody else is connected yet.");
  const reachable = {
    unknown: "",
    open: t("Others can reach you directly."),
    cone: t("You are behind a router, which most others can get through."),
    symmetric: t("You are behind a strict router, so some people reach you through a relay."),
  }[reach];
  return (
    t("Linked to {n} other computer.|Linked to {n} other computers.", { n: links }) +
    (reachable && ` ${reachable}`)
  );
}

/** Nodes of different versions cannot link. The terminal says the same: see src/daemon/cli/wording.cpp. */
export function describeOtherVersions({ joined, counters }: Status): string {
  if (counters?.newerVersionGreetings)
    return joined
      ? t("Somebody with a newer version of Tidemesh could not get in. The members must upgrade.")
      : t("This meeting runs a newer version of Tidemesh. Upgrade yours to get in.");
  if (!counters?.olderVersionGreetings) return "";
  return joined
    ? t("Somebody with an older version of Tidemesh was refused. Tell them to upgrade.")
    : t("This meeting runs an older version of Tidemesh. Ask its members to upgrade.");
}

/** What the node has found out about its line, and who shares it. */
export function describeLine(
  { id, line, site = [], siteGateway }: Status,
  name: (id: PeerId) => string,
): string {
  const sentences: string[] = [];
  if (line?.upKbps) sentences.push(t("Your line carries {rate} upward.", { rate: rate(line.upKbps) }));
  if (line?.downKbps)
    sentences.push(
      t("Only {rate} comes down, so some video may be left out.", { rate: rate(line.downKbps) }),
    );
  if (line?.busyUp || line?.busyDown)
    sentences.push(
      t(
        line.busyUp
          ? "Another upload is filling it, so you pass on less."
          : "Another download is filling it, so you pass on less.",
      ),
    );
  if (site.length > 0 && siteGateway) {
    sentences.push(
      t("You share a line with {names}.", { names: list(site.map(name).sort()) }),
      siteGateway === id
        ? t("Your computer brings the meeting in for all of you.")
        : t("{name}’s computer brings the meeting in for all of you.", { name: name(siteGateway) }),
    );
  }
  return sentences.join(" ");
}

export function describeHost(meeting: Meeting): string {
  const { host, rttMs, forged } = meeting.status!.guest!;
  if (!host) return t("You are a guest, and no member's computer has taken you in yet.");
  const whose = meeting.person(host)
    ? t("{name}’s computer", { name: meeting.nameOf(host) })
    : t("A member’s computer");
  if (meeting.node.isBridged)
    return t("You are a guest. {whose}, {ms} ms away, is your bridge to the meeting.", {
      whose,
      ms: Math.round(rttMs),
    });
  const checks =
    forged > 0
      ? t("{n} frame failed, and none of those was played|{n} frames failed, and none of those was played", {
          n: forged,
        })
      : t("none has failed");
  return t(
    "You are a guest. {whose}, {ms} ms away, brings you the meeting. Every frame’s signature is checked here; {checks}.",
    { whose, ms: Math.round(rttMs), checks },
  );
}

/** A node keeps somewhat under its cap, so only a capacity well below it tells of the line. */
const heldByCap = ({ capKbps, capacityKbps }: Status) => capKbps !== null && capacityKbps > 0.6 * capKbps;

export function describeUpload(status: Status): string {
  const { uploadKbps, capKbps, capacityKbps, streamsRelayed } = status;
  const cap = capKbps === null ? t("with no cap") : t("of your {rate} cap", { rate: rate(capKbps) });
  const relaying =
    streamsRelayed > 0
      ? t(
          "That includes {n} stream that you bring in for people near you.|That includes {n} streams that you bring in for people near you.",
          { n: streamsRelayed },
        )
      : t("That includes whatever you pass on for others.");
  const slower =
    capKbps !== null && !heldByCap(status)
      ? t("Your line seems to carry only {rate}.", { rate: rate(capacityKbps) })
      : "";
  return `${t("You upload {rate} {cap}.", { rate: rate(uploadKbps), cap })} ${relaying} ${slower}`.trimEnd();
}

// Below this, a page of text takes more than ten seconds to become sharp.
const SLOW_SCREEN_KBPS = 150;

/** Why the user's camera or screen does not get through as it should; nothing if it does. */
export function ownVideoTrouble({ own, state, status, node }: Meeting): string {
  if (!status || !node.inTouch || own.targetKbps === null) return "";
  const what = t(own.sharing ? "screen" : "camera");
  const place = state.counts?.aheadInLine ?? state.line.indexOf(status.id);
  if (place >= 0)
    return t("All {places} camera places are taken. You are number {place} in the line.", {
      places: state.places ?? 0,
      place: place + 1,
    });
  if (own.sharing?.failed) return t("Your screen is not getting through: this browser cannot encode it.");
  if (!hasReachedMeeting(status, state.people))
    return t("Your {what} is not getting through: Tidemesh has not reached the meeting.", { what });
  if (own.cameraFailed) return t("Your camera is not getting through: this browser cannot encode it.");
  if (!own.isSettled) return "";
  if (own.preview && own.shares.camera > 0 && own.sent.camera.kbps(performance.now()) === 0)
    return t("Your camera is on, but gives no picture. Choose another under Devices.");

  // The target is the lower of what this uplink and what the viewers' relays can bear.
  const why =
    status.guest || (status.uploadKbps < 0.5 * status.capacityKbps && status.capacityKbps > 1000)
      ? t("the meeting is short of upload. Fewer cameras would help")
      : heldByCap(status)
        ? t("your upload cap of {rate} leaves too little room. Raise it in Health", {
            rate: rate(status.capKbps!),
          })
        : t("your line carries only {rate} upward", { rate: rate(status.capacityKbps) });
  if (own.targetKbps === 0) return t("Your {what} is not getting through: {why}.", { what, why });
  const slow = own.sharing && own.shares.screen < SLOW_SCREEN_KBPS;
  return slow ? t("Your screen gets through slowly, so text stays blurred for a while: {why}.", { why }) : "";
}

/** The buttons tell only of this tab. This tells of all else that the node is sending. */
export function sentFromElsewhere({ node, status, self }: Meeting): string {
  if (!node.connected || !status) return "";
  const { othersCamera, othersMicrophone } = status;
  const on = [
    othersCamera && !(self?.screen && self.screenOnly) && t("camera"),
    othersMicrophone && t("microphone"),
    othersCamera && self?.screen && t("screen"),
  ].flatMap((what) => what || []);
  if (on.length === 0) return "";
  return t(
    "Another tab or program on this computer is sending your {what} to the meeting. Close it to stop that.",
    { what: list(on) },
  );
}

export function describeOwnVideo(meeting: Meeting): string {
  const { camera, screen, targetKbps, sent, isSettled } = meeting.own;
  if (meeting.status?.othersCamera) return sentFromElsewhere(meeting);
  if (!camera.track && !screen.track) return t("Your camera is off.");
  if (targetKbps === null || !isSettled) return t("Your video is starting.");
  const now = performance.now();
  const goesOut = (what: string, kbps: number) =>
    kbps > 0 ? t("Your {what} goes out at {rate}.", { what, rate: rate(kbps) }) : "";
  const sentences = [goesOut(t("video"), sent.camera.kbps(now)), goesOut(t("screen"), sent.screen.kbps(now))];
  return [...sentences, ownVideoTrouble(meeting)].join(" ").trim();
}
