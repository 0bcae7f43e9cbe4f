// Runs in a guest's page before its own script, and logs what far_call.py judges: each frame that an encoder gave,
// each that a decoder was given, and what the page showed. A frame is known by its CRC-32.
/* global window, document, Storage, setInterval, VideoDecoder, Worker */
{
  const log = (window.witnessed = []);

  // As a user may choose. Otherwise what is watched would depend on who speaks, and on how busy the machine is.
  const chosen = { view: '"gallery"', fitsComputer: "false" };
  Storage.prototype.getItem = new Proxy(Storage.prototype.getItem, {
    apply: (getItem, store, [key]) => getItem.call(store, key) ?? chosen[key] ?? null,
  });

  function crc(bytes) {
    let sum = -1;
    for (const byte of bytes) {
      sum ^= byte;
      for (let bit = 0; bit < 8; bit++) sum = (sum >>> 1) ^ (sum & 1 ? 0xedb88320 : 0);
    }
    return ~sum >>> 0;
  }

  // A chunk is dated as it is made, which is before the player's last look at its clock.
  function watchDecoder(Decoder, chunkName, tell) {
    const [made, { decode }] = [new WeakMap(), Decoder.prototype];
    globalThis[chunkName] = new Proxy(globalThis[chunkName], {
      construct(Chunk, [init]) {
        // A frame of VP9 comes with an index of six bytes.
        const isIndexed = Decoder.name === "VideoDecoder" && init.data.at(-1) === 0xd8 && init.data.at(-6) === 0xd8;
        const chunk = new Chunk(init);
        made.set(chunk, ["played", Date.now(), crc(isIndexed ? init.data.subarray(0, -6) : init.data)]);
        return chunk;
      },
    });
    Decoder.prototype.decode = function (chunk) {
      tell(made.get(chunk));
      decode.call(this, chunk);
    };
  }
  watchDecoder(VideoDecoder, "EncodedVideoChunk", (row) => log.push(row));
  const inWorker = `;{${crc};(${watchDecoder})(AudioDecoder, "EncodedAudioChunk", (played) => postMessage({ played }))}`;
  window.Worker = new Proxy(Worker, {
    construct(Thread, [address, options]) {
      if (!address.includes("AudioDecoder")) return new Thread(address, options);
      const worker = new Thread(address + encodeURIComponent(inWorker), options);
      worker.addEventListener("message", (event) => {
        if (!event.data.played) return;
        log.push(event.data.played);
        event.stopImmediatePropagation();
      });
      return worker;
    },
  });

  // A frame is dated once the page has taken it, which is after it was handed in.
  let encoders = 0;
  for (const [name, track] of Object.entries({ VideoEncoder: "video", AudioEncoder: "speech" }))
    window[name] = new Proxy(window[name], {
      construct(Encoder, [{ output, error }]) {
        const stream = `${track} ${++encoders}`;
        const noting = (chunk, details) => {
          // A reload would lose the log of what was sent just before it.
          if (window.isReloading) return;
          const bytes = new Uint8Array(chunk.byteLength);
          chunk.copyTo(bytes);
          look();
          output(chunk, details);
          log.push(["sent", Date.now(), crc(bytes), stream]);
        };
        return new Encoder({ output: noting, error });
      },
    });

  let shown;
  function look() {
    const labels = [...document.querySelectorAll(".far:not([hidden])")].map(({ textContent, parentElement }) => [
      parentElement.querySelector("span").textContent,
      Number(/\d+/.exec(textContent)?.[0] ?? 0),
    ]);
    const room = /Room (\d+)/.exec(document.querySelector("#room-chip:not([hidden])")?.textContent ?? "")?.[1];
    const view = [Number(room ?? 0), Number(document.getElementById("extension")?.value ?? 0), labels];
    if (shown !== (shown = JSON.stringify(view))) log.push(["shown", Date.now(), ...view]);
  }
  setInterval(look, 20);
}
