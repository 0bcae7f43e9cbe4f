// The answers that a signalling server would have brought to this page's offers.

import { fromHex, toHex } from "../node/bytes";

export const UDP_PRIORITY = 2130706431;
// Chromium sends no more, whatever it is told. Frames and files are cut far smaller.
const MAX_MESSAGE_BYTES = 262_144;

/** The other end of a connection. */
export interface End {
  ufrag: string;
  password: string;
  /** Of the certificates that it may show. */
  fingerprints: Uint8Array[];
  /** It begins the DTLS handshake. */
  begins: boolean;
}

export const attributeIn = (sdp: string, name: string): string => sdp.match(`a=${name}(\\S+)`)![1]!;

export const fingerprintIn = (sdp: string): Uint8Array =>
  fromHex(attributeIn(sdp, "fingerprint:sha-256 ").replace(/:/g, ""));

/** The two lists are further lines, for the data channels' section and for the whole session. */
export function answerTo(
  offer: string,
  end: End,
  ofSection: string[] = [],
  ofSession: string[] = [],
): RTCSessionDescriptionInit {
  const mid = attributeIn(offer, "mid:");
  const lines = [
    "v=0",
    "o=- 1 1 IN IP4 0.0.0.0",
    "s=-",
    "t=0 0",
    ...ofSession,
    `a=group:BUNDLE ${mid}`,
    "m=application 9 UDP/DTLS/SCTP webrtc-datachannel",
    "c=IN IP4 0.0.0.0",
    `a=mid:${mid}`,
    `a=ice-ufrag:${end.ufrag}`,
    `a=ice-pwd:${end.password}`,
    ...end.fingerprints.map(
      (each) => `a=fingerprint:sha-256 ${toHex(each).toUpperCase().match(/../g)!.join(":")}`,
    ),
    `a=setup:${end.begins ? "active" : "passive"}`,
    "a=sctp-port:5000",
    `a=max-message-size:${MAX_MESSAGE_BYTES}`,
    ...ofSection,
    "",
  ];
  return { type: "answer", sdp: lines.join("\r\n") };
}
