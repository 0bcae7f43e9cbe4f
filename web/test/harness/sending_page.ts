// Runs in a browser: a guest that sends given frames through the product's own connection, with no encoder.

import { Deadline } from "../../src/far/deadline";
import { fingerprintsOf } from "../../src/guest/certificate";
import { GuestConnection } from "../../src/guest/connection";
import { parseInvitation } from "../../src/guest/invitation";
import { Identity } from "../../src/guest/keys";
import { loadRoaming } from "../../src/guest/roaming";

export interface Shot {
  /** In base 64, or else the number of bytes. */
  data: string | number;
  key: boolean;
}
export interface Script {
  link: string;
  /** They repeat. Each is sent with the camera's number and its own at its end, as by `Cameras`. */
  shots: Shot[];
  camera: number;
  kbps: number;
}

const [FPS, KEY_FRAME_EVERY] = [30, 60];

export function everyFrame(shoot: (number: number) => void): void {
  const began = performance.now();
  const next = (number: number): void => {
    shoot(number);
    setTimeout(next, began + ((number + 1) * 1000) / FPS - performance.now(), number + 1);
  };
  next(0);
}

const sending = {
  /** The date of each frame. */
  sentAt: [] as number[],
  /** As its host has last said. Under a lower target, the frames before each key frame are left out. */
  targetKbps: 0,
  frameBytes: 0,

  /** Returns the guest's id. */
  async start({ link, shots, camera, kbps }: Script): Promise<string> {
    const invitation = parseInvitation(link)!;
    const identity = await Identity.of(crypto.getRandomValues(new Uint8Array(32)));
    const [fingerprints, roaming] = [await fingerprintsOf(invitation.secret), await loadRoaming()];
    const deadline = new Deadline(invitation.deadlineMs);
    const node = new GuestConnection({ invitation, fingerprints, roaming, deadline }, identity);
    node.target.listen((target) => (sending.targetKbps = target));
    node.frameSizeLimit.listen((bytes) => (sending.frameBytes = bytes));
    node.opened.listen(() => node.setCamera({ minKbps: kbps / 4, maxKbps: kbps }));
    await node.act({ do: "join" });
    const pictures = shots.map(({ data }) =>
      typeof data === "number"
        ? new Uint8Array(data)
        : Uint8Array.from(atob(data), (each) => each.charCodeAt(0)),
    );
    let sinceKey = 0;
    everyFrame((number) => {
      const [picture, { key }] = [pictures[number % shots.length]!, shots[number % shots.length]!];
      const data = new Uint8Array(picture.length + 8);
      data.set(picture);
      const label = new DataView(data.buffer, picture.length);
      label.setUint32(0, camera);
      label.setUint32(4, number);
      const capturedAt = performance.now();
      sending.sentAt.push(Date.now());
      sinceKey = key ? 0 : sinceKey + 1;
      if (sinceKey >= (KEY_FRAME_EVERY * sending.targetKbps) / kbps) return;
      node.publish({
        track: "video",
        codec: "vp8",
        key,
        layer: 0,
        refersBack: Number(!key),
        capturedAt,
        data,
      });
    });
    return identity.id;
  },
};

declare global {
  interface Window {
    sending: typeof sending;
  }
}
window.sending = sending;
