declare global {
  interface Window {
    odd: {
      /** Another program has them. */
      busy: boolean;
      /** All but the default ones are. */
      unplugged: boolean;
      /** A camera that is red on its left and blue on its right, and a note on the second of two channels. */
      drawn: boolean;
      frame: object;
      sampleRate: number;
      hertz: number;
      encodes: boolean;
      /** The kinds of codec that the browser lacks: "software", "video" or "audio". */
      lacks: string[];
      asked: number;
      opened: MediaStreamTrack[];
    };
  }
}

/** Runs in the page. Devices then misbehave as `window.odd` says. */
export function installOddDevices(): void {
  if (!isSecureContext) return; // a blank tab
  const flags = { busy: false, unplugged: false, drawn: false, encodes: true };
  const odd = (window.odd = {
    ...flags,
    lacks: [] as string[],
    frame: {},
    sampleRate: 48_000,
    hertz: 500,
    asked: 0,
    opened: [] as MediaStreamTrack[],
  });

  function feed<Piece extends VideoFrame | AudioData>(
    kind: "video" | "audio",
    everyMs: number,
    make: () => Piece,
  ) {
    const track = new MediaStreamTrackGenerator<Piece>({ kind });
    const writer = track.writable.getWriter();
    const timer = setInterval(() => writer.write(make()).catch(() => clearInterval(timer)), everyMs);
    return new MediaStream([track]);
  }

  const pen = new OffscreenCanvas(640, 360).getContext("2d")!;
  function picture(): VideoFrame {
    ["red", "blue"].forEach((fillStyle, half) =>
      Object.assign(pen, { fillStyle }).fillRect(320 * half, 0, 320, 360),
    );
    return new VideoFrame(pen.canvas, { timestamp: performance.now() * 1000, ...odd.frame });
  }

  let soundMs = 0;
  function sound(): AudioData {
    const { sampleRate, hertz } = odd;
    soundMs = Math.max(soundMs, performance.now() - 200);
    const ms = 10 * Math.max(1, Math.round((performance.now() - soundMs) / 10));
    const numberOfFrames = (sampleRate * ms) / 1000;
    const note = (i: number) => 0.5 * Math.sin(2 * Math.PI * hertz * (i / sampleRate));
    const data = Float32Array.from({ length: 2 * numberOfFrames }, (_, i) =>
      i < numberOfFrames ? 0 : note(i),
    );
    const timestamp = 1000 * (soundMs += ms);
    return new AudioData({
      format: "f32-planar",
      sampleRate,
      numberOfFrames,
      numberOfChannels: 2,
      timestamp,
      data,
    });
  }

  navigator.mediaDevices.getUserMedia = async (wish) => {
    odd.asked++;
    if (odd.busy) throw new DOMException("", "NotReadableError");
    if (odd.drawn) return wish!.video ? feed("video", 66, picture) : feed("audio", 20, sound);
    const gone = odd.unplugged && JSON.parse(JSON.stringify(wish).replace(/"exact":"\w+"/, '"exact":"gone"'));
    const stream = await MediaDevices.prototype.getUserMedia.call(navigator.mediaDevices, gone || wish);
    odd.opened.push(...stream.getTracks());
    return stream;
  };

  for (const { prototype } of [VideoEncoder, VideoDecoder, AudioEncoder]) {
    const configure = prototype.configure as (config: object) => void;
    prototype.configure = function (config: { codec: string; hardwareAcceleration?: string }) {
      const kinds = [
        config.codec === "opus" ? "audio" : "video",
        config.hardwareAcceleration?.replace("prefer-", ""),
      ];
      configure.call(
        this,
        odd.lacks.some((kind) => kinds.includes(kind)) ? { ...config, codec: "none" } : config,
      );
    };
  }

  const { encode } = VideoEncoder.prototype;
  VideoEncoder.prototype.encode = function (...given) {
    if (!odd.encodes) throw new DOMException("", "DataError");
    encode.apply(this, given);
  };
}
