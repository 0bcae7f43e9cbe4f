// What the page says about the state of things, in words for someone who is not an engineer.

import { hasReachedMeeting } from "../capture/company";
import type { Meeting } from "../meeting";
import type { PeerId, Status, StreamState } from "../node/model";
import type { PictureState } from "../play/video_player";
import type { ScreenState } from "../screen/player";

export const count = (n: number, one: string, many = `${one}s`): string =>
  `${n.toLocaleString("en")} ${n === 1 ? one : many}`;

export const rate = (kbps: number): string =>
  kbps < 1000 ? `${Math.round(kbps)} kbit/s` : `${Number((kbps / 1000).toFixed(1))} Mbit/s`;

/** A few words for a tile that is not showing a live picture; none for one that is. */
export function tileNote(picture: PictureState | ScreenState, stream: StreamState | undefined): string {
  if (picture === "live" || picture === "sharp" || picture === "blurred") return "";
  if (picture === "unplayable") return "This browser cannot show this video";
  if (stream === "shed") return "Off: not enough bandwidth";
  if (stream === "too_far") return "Too far away for the deadline";
  if (stream === "unreachable") return "Cannot be reached";
  return {
    waiting: "Connecting…",
    partial: "Some of the screen is still on its way",
    held: "Picture held: a frame was lost",
    stalled: "Picture held: nothing is arriving",
  }[picture];
}

/** The same for the user's own. */
export function ownTileNote({ own, state, status, node }: Meeting): string {
  if (!node.inTouch) return "Not sent: not connected";
  if (own.targetKbps !== 0) return "";
  if (state.line.includes(status!.id)) return "Not sent: waiting for a place";
  return own.isSettled ? "Not sent: the meeting has no room" : "";
}

export function describeConnection({ joined, links, reach }: Status): string {
  if (!joined) return "Tidemesh has not reached anybody in the meeting yet. It keeps trying.";
  if (links === 0) return "Nobody else is connected yet.";
  const reachable = {
    unknown: "",
    open: " Others can reach you directly.",
    cone: " You are behind a router, which most others can get through.",
    symmetric: " You are behind a strict router, so some people reach you through a relay.",
  }[reach];
  return `Linked to ${count(links, "other computer")}.${reachable}`;
}

/** Nodes of different versions cannot link. The terminal says the same: see src/daemon/wording.cpp. */
export function describeOtherVersions({ joined, counters }: Status): string {
  if (counters?.newerVersionGreetings)
    return joined
      ? "Somebody with a newer version of Tidemesh could not get in. The members must upgrade."
      : "This meeting runs a newer version of Tidemesh. Upgrade yours to get in.";
  if (!counters?.olderVersionGreetings) return "";
  return joined
    ? "Somebody with an older version of Tidemesh was refused. Tell them to upgrade."
    : "This meeting runs an older version of Tidemesh. Ask its members to upgrade.";
}

/** What the node has found out about its line, and who shares it. */
export function describeLine(
  { id, line, site = [], siteGateway }: Status,
  name: (id: PeerId) => string,
): string {
  const sentences: string[] = [];
  if (line?.upKbps) sentences.push(`Your line carries ${rate(line.upKbps)} upward.`);
  if (line?.downKbps)
    sentences.push(`Only ${rate(line.downKbps)} comes down, so some video may be left out.`);
  if (line?.busyUp || line?.busyDown)
    sentences.push(`Another ${line.busyUp ? "upload" : "download"} is filling it, so you pass on less.`);
  if (site.length > 0 && siteGateway) {
    const whose = siteGateway === id ? "Your" : `${name(siteGateway)}’s`;
    const others = new Intl.ListFormat("en").format(site.map(name).sort());
    sentences.push(
      `You share a line with ${others}. ${whose} computer brings the meeting in for all of you.`,
    );
  }
  return sentences.join(" ");
}

export function describeHost(meeting: Meeting): string {
  const { host, rttMs, forged } = meeting.status!.guest!;
  if (!host) return "You are a guest, and no member's computer has taken you in yet.";
  const whose = `${meeting.person(host) ? meeting.nameOf(host) : "A member"}’s computer`;
  const checks =
    forged > 0 ? `${count(forged, "frame")} failed, and none of those was played` : "none has failed";
  return `You are a guest. ${whose}, ${Math.round(rttMs)} ms away, brings you the meeting. Every frame’s signature is checked here; ${checks}.`;
}

/** A node keeps somewhat under its cap, so only a capacity well below it tells of the line. */
const heldByCap = ({ capKbps, capacityKbps }: Status) => capKbps !== null && capacityKbps > 0.6 * capKbps;

export function describeUpload(status: Status): string {
  const { uploadKbps, capKbps, capacityKbps, streamsRelayed } = status;
  const cap = capKbps === null ? "with no cap" : `of your ${rate(capKbps)} cap`;
  const relaying =
    streamsRelayed > 0
      ? `That includes ${count(streamsRelayed, "stream")} that you bring in for people near you.`
      : "That includes whatever you pass on for others.";
  const slower =
    capKbps !== null && !heldByCap(status) ? ` Your line seems to carry only ${rate(capacityKbps)}.` : "";
  return `You upload ${rate(uploadKbps)} ${cap}. ${relaying}${slower}`;
}

// Below this, a page of text takes more than ten seconds to become sharp.
const SLOW_SCREEN_KBPS = 150;

/** Why the user's camera or screen does not get through as it should; nothing if it does. */
export function ownVideoTrouble({ own, state, status, node }: Meeting): string {
  if (!status || !node.inTouch || own.targetKbps === null) return "";
  const what = own.sharing ? "screen" : "camera";
  const place = state.counts?.aheadInLine ?? state.line.indexOf(status.id);
  if (place >= 0)
    return `All ${state.places} camera places are taken. You are number ${place + 1} in the line.`;
  if (own.sharing?.failed) return "Your screen is not getting through: this browser cannot encode it.";
  if (!hasReachedMeeting(status, state.people))
    return `Your ${what} is not getting through: Tidemesh has not reached the meeting.`;
  if (!own.isSettled) return "";
  if (own.camera.track && own.shares.camera > 0 && own.sent.camera.kbps(performance.now()) === 0)
    return "Your camera is on, but gives no picture. Choose another under Devices.";

  // The target is the lower of what this uplink and what the viewers' relays can bear.
  const why =
    status.guest || (status.uploadKbps < 0.5 * status.capacityKbps && status.capacityKbps > 1000)
      ? "the meeting is short of upload. Fewer cameras would help"
      : heldByCap(status)
        ? `your upload cap of ${rate(status.capKbps!)} leaves too little room. Raise it in Health`
        : `your line carries only ${rate(status.capacityKbps)} upward`;
  if (own.targetKbps === 0) return `Your ${what} is not getting through: ${why}.`;
  const slow = own.sharing && own.shares.screen < SLOW_SCREEN_KBPS;
  return slow ? `Your screen gets through slowly, so text stays blurred for a while: ${why}.` : "";
}

/** The buttons tell only of this tab. This tells of all else that the node is sending. */
export function sentFromElsewhere({ node, status, self }: Meeting): string {
  if (!node.connected || !status) return "";
  const { othersCamera, othersMicrophone } = status;
  const on = Object.entries({
    camera: othersCamera && !(self?.screen && self.screenOnly),
    microphone: othersMicrophone,
    screen: othersCamera && self?.screen,
  }).flatMap(([what, isOn]) => (isOn ? what : []));
  if (on.length === 0) return "";
  return `Another tab or program on this computer is sending your ${new Intl.ListFormat("en").format(on)} to the meeting. Close it to stop that.`;
}

export function describeOwnVideo(meeting: Meeting): string {
  const { camera, screen, targetKbps, sent, isSettled } = meeting.own;
  if (meeting.status?.othersCamera) return sentFromElsewhere(meeting);
  if (!camera.track && !screen.track) return "Your camera is off.";
  if (targetKbps === null || !isSettled) return "Your video is starting.";
  const now = performance.now();
  const goesOut = (what: string, kbps: number) => (kbps > 0 ? `Your ${what} goes out at ${rate(kbps)}.` : "");
  const sentences = [goesOut("video", sent.camera.kbps(now)), goesOut("screen", sent.screen.kbps(now))];
  return [...sentences, ownVideoTrouble(meeting)].join(" ").trim();
}
