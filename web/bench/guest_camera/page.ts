// Runs in a browser for ../guest_camera.ts, and adds the rival carrier: RTP, with encoded transforms.

import { everyFrame, type Shot } from "../../test/harness/sending_page";

/** A frame's number, and how long it took. */
export type Arrival = [number: number, ms: number];

// Both ends of RTP. A frame keeps the header that its depacketizer reads, and ends in its number and date.
const TRANSFORM = `
  onrtctransform = async ({ transformer: { readable, writable, options: shots } }) => {
    const [reader, writer] = [readable.getReader(), writable.getWriter()];
    for (let number = 0; ; number++) {
      const { value: frame } = await reader.read();
      const now = performance.timeOrigin + performance.now();
      if (!shots) {
        const [sent, at] = new Float64Array(frame.data.slice(-16));
        postMessage([sent, now - at]);
      } else {
        const data = new Uint8Array(Math.max(frame.data.byteLength + 16, shots[number % shots.length].data));
        data.set(new Uint8Array(frame.data));
        data.set(new Uint8Array(Float64Array.of(number, now).buffer), data.length - 16);
        frame.data = data.buffer;
        postMessage([number, 0]);
      }
      writer.write(frame);
    }
  };`;

function transform(part: RTCRtpSender | RTCRtpReceiver, shots: Shot[] | null): void {
  const worker = new Worker(URL.createObjectURL(new Blob([TRANSFORM], { type: "text/javascript" })));
  worker.onmessage = ({ data }) =>
    shots ? (window.sending.sentAt[data[0]] = Date.now()) : trial.arrivals.push(data);
  part.transform = new RTCRtpScriptTransform(worker, shots);
}

async function described(peer: RTCPeerConnection): Promise<string> {
  await peer.setLocalDescription();
  await new Promise((resume) => setTimeout(resume, 500));
  return peer.localDescription!.sdp;
}

let sender: RTCPeerConnection;

const trial = {
  arrivals: [] as Arrival[],

  /** A tiny canvas makes the browser's encoder tick, and each of its frames is padded to a shot's size. */
  async offerRtp(shots: Shot[]): Promise<string> {
    const canvas = Object.assign(document.body.appendChild(document.createElement("canvas")), {
      width: 64,
      height: 64,
    });
    const pen = canvas.getContext("2d")!;
    everyFrame((number) => ((pen.fillStyle = `hsl(${number},50%,50%)`), pen.fillRect(0, 0, 64, 64)));
    sender = new RTCPeerConnection();
    const options: RTCRtpTransceiverInit = { direction: "sendonly", sendEncodings: [{ maxBitrate: 5e6 }] };
    transform(sender.addTransceiver(canvas.captureStream().getVideoTracks()[0]!, options).sender, shots);
    return described(sender);
  },

  async answerRtp(sdp: string): Promise<string> {
    const peer = new RTCPeerConnection();
    peer.ontrack = ({ receiver }) => transform(receiver, null);
    await peer.setRemoteDescription({ type: "offer", sdp });
    return described(peer);
  },

  acceptRtp: (sdp: string): Promise<void> => sender.setRemoteDescription({ type: "answer", sdp }),
};

declare global {
  interface Window {
    trial: typeof trial;
  }
}
window.trial = trial;
