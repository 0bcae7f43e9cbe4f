// A camera and a microphone that say what time it is, and an audience that reads it back.
// The functions here run in the page, so each stands alone. All browsers share this machine's wall clock.

/** When a picture or a beep was made, and when it reached the screen or the loudspeaker. */
export interface Sighting {
  made: number;
  shown: number;
}

declare global {
  interface Window {
    /** By the place of the picture in the page. */
    pictures: Sighting[][];
    beeps: Sighting[];
  }
}

/** Stands in for getUserMedia: a busy scene under a bar code of the time, and a hum with a beep each second. */
export function installStudio(talks: boolean): void {
  function everyTick(periodMs: number, make: (tick: number) => void): void {
    let next = Math.ceil(Date.now() / periodMs);
    setInterval(() => {
      while (next * periodMs <= Date.now()) make(next++);
    }, 2);
  }

  function camera(): MediaStreamTrack {
    const track = new MediaStreamTrackGenerator<VideoFrame>({ kind: "video" });
    const writer = track.writable.getWriter();
    const pen = new OffscreenCanvas(640, 360).getContext("2d", { alpha: false })!;
    everyTick(1000 / 30, (tick) => {
      pen.fillStyle = "#678";
      pen.fillRect(0, 0, 640, 360);
      for (let i = 0; i < 24; i++) {
        pen.fillStyle = `hsl(${i * 47} 40% 55%)`;
        pen.beginPath();
        pen.arc(320 + 280 * Math.sin(tick / 90 + i * 2), 200 + 130 * Math.cos(tick / 70 + i * 5), 30, 0, 7);
        pen.fill();
      }
      // Sixteen bits of the tick, and under them their opposites as a check.
      for (let cell = 0; cell < 32; cell++) {
        pen.fillStyle = (tick % 65536 >> cell % 16) % 2 === cell >> 4 ? "#000" : "#fff";
        pen.fillRect((cell % 16) * 40, (cell >> 4) * 20, 40, 20);
      }
      void writer.write(
        new VideoFrame(pen.canvas, { timestamp: ((tick * 1000) / 30 - performance.timeOrigin) * 1000 }),
      );
    });
    return track;
  }

  function microphone(): MediaStreamTrack {
    const track = new MediaStreamTrackGenerator<AudioData>({ kind: "audio" });
    const writer = track.writable.getWriter();
    everyTick(10, (tick) => {
      const volume = !talks ? 0 : (tick - 1) % 100 < 10 ? 0.8 : 0.06;
      const data = Float32Array.from({ length: 480 }, (_, i) => volume * Math.sin((2 * Math.PI * i) / 48));
      const timestamp = ((tick - 1) * 10 - performance.timeOrigin) * 1000;
      void writer.write(
        new AudioData({
          format: "f32",
          sampleRate: 48_000,
          numberOfFrames: 480,
          numberOfChannels: 1,
          timestamp,
          data,
        }),
      );
    });
    return track;
  }

  navigator.mediaDevices.getUserMedia = async (wanted) =>
    new MediaStream([...(wanted?.video ? [camera()] : []), ...(wanted?.audio ? [microphone()] : [])]);
}

/** Reads the bar codes of the elements that `selector` finds, after every refresh of the display. */
export function watchPictures(selector: string): void {
  const REFRESH_MS = 1000 / 60;
  const pen = new OffscreenCanvas(64, 36).getContext("2d", { willReadFrequently: true })!;
  window.pictures = [];
  // With only video moving, Chromium refreshes 30 times a second, and reading at that rate misses frames.
  const blinker = document.body.appendChild(document.createElement("div"));
  Object.assign(blinker.style, { position: "fixed", inset: "0 auto auto 0", padding: "2px" });

  function readTick(picture: CanvasImageSource): number | null {
    pen.drawImage(picture, 0, 0, 64, 36);
    const { data } = pen.getImageData(0, 0, 64, 4);
    const bit = (cell: number, row: number) => Number(data[4 * (row * 64 + cell * 4 + 2) + 1]! > 128);
    const cells = Array.from({ length: 16 }, (_, cell) => cell);
    return cells.every((cell) => bit(cell, 0) !== bit(cell, 3))
      ? cells.reduce((sum, cell) => sum + (bit(cell, 0) << cell), 0)
      : null;
  }

  function read(): void {
    const now = Date.now();
    blinker.style.background = `hsl(${now % 360} 50% 50%)`;
    const tickNow = Math.floor((now * 30) / 1000);
    document.querySelectorAll<HTMLVideoElement>(selector).forEach((picture, place) => {
      const tick = readTick(picture);
      if (tick === null) return;
      const made = ((tickNow - ((tickNow - tick) % 65536)) * 1000) / 30;
      const seen = (window.pictures[place] ??= []);
      // What is painted now is seen at the next refresh.
      if (made !== seen.at(-1)?.made) seen.push({ made, shown: now + REFRESH_MS });
    });
    requestAnimationFrame(() => setTimeout(read));
  }
  read();
}

/** Notes when each beep leaves the loudspeaker. It follows the page to any new context. */
export function listenForBeeps(): void {
  const detector = `registerProcessor("beeps", class extends AudioWorkletProcessor {
    last = 0;
    process([[samples = []]]) {
      if (!samples.some((sample) => sample > 0.4)) return true;
      if (currentTime - this.last > 0.3) this.port.postMessage(currentTime);
      this.last = currentTime;
      return true;
    }
  })`;
  async function listenAt(ear: AnalyserNode): Promise<void> {
    const context = ear.context as AudioContext;
    await context.audioWorklet.addModule(
      URL.createObjectURL(new Blob([detector], { type: "text/javascript" })),
    );
    const node = new AudioWorkletNode(context, "beeps", { numberOfOutputs: 0 });
    ear.connect(node);
    node.port.onmessage = ({ data: seconds }) => {
      const { contextTime, performanceTime } = context.getOutputTimestamp();
      const shown = Date.now() - performance.now() + performanceTime! + (seconds - contextTime!) * 1000;
      window.beeps.push({ made: Math.floor(shown / 1000) * 1000, shown });
    };
  }
  let heard: AnalyserNode | undefined;
  window.beeps = [];
  setInterval(() => window.ear !== heard && void listenAt((heard = window.ear!)), 100);
}
