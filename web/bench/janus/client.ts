// A plain WebRTC client of the video room: one connection to publish, and one for all that it watches.

import type { Page } from "playwright-core";
import { type Path, withoutCandidates } from "./path";
import { attach, ROOM } from "./server";

export async function publish(page: Page, path: Path, id: number): Promise<void> {
  const connection = await page.evaluateHandle(async () => {
    const connection = new RTCPeerConnection();
    const stream = await navigator.mediaDevices.getUserMedia({ video: true, audio: true });
    for (const track of stream.getTracks()) {
      const sendEncodings = [{ maxBitrate: track.kind === "video" ? 400_000 : 32_000 }];
      const { sender } = connection.addTransceiver(track, {
        direction: "sendonly",
        streams: [stream],
        sendEncodings,
      });
      // Tidemesh's page keeps its size at this rate too.
      if (track.kind === "video")
        await sender.setParameters({
          ...sender.getParameters(),
          degradationPreference: "maintain-resolution",
        });
    }
    await connection.setLocalDescription();
    return connection;
  });
  const offer = withoutCandidates(await connection.evaluate(({ localDescription }) => localDescription!.sdp));
  const room = await attach();
  const answer = await room(
    { request: "joinandconfigure", ptype: "publisher", room: ROOM, id },
    { type: "offer", sdp: offer },
  );
  await connection.evaluate(
    (self, sdp) => self.setRemoteDescription({ type: "answer", sdp }),
    await path.interpose(answer.sdp),
  );
  await page.waitForFunction((self) => self.connectionState === "connected", connection);
}

export async function subscribe(page: Page, path: Path, feeds: number[]): Promise<void> {
  const room = await attach();
  const offer = await room({
    request: "join",
    ptype: "subscriber",
    room: ROOM,
    streams: feeds.map((feed) => ({ feed })),
  });
  const answer = await page.evaluate(
    async (sdp) => {
      const connection = new RTCPeerConnection();
      connection.ontrack = ({ track }) => {
        const player = Object.assign(document.createElement(track.kind), {
          autoplay: true,
          srcObject: new MediaStream([track]),
        });
        document.body.append(Object.assign(player, { connection, width: 600 }));
      };
      await connection.setRemoteDescription({ type: "offer", sdp });
      await connection.setLocalDescription();
      return connection.localDescription!.sdp;
    },
    await path.interpose(offer.sdp),
  );
  await room({ request: "start" }, { type: "answer", sdp: withoutCandidates(answer) });
}
