// Calls into C++ that is built for WebAssembly: see cmake/wasm.cmake and web/wasm/exports.h.

interface Runtime {
  memory: WebAssembly.Memory;
  _initialize(): void;
  resize_input(size: number): number;
  output_start(): number;
  output_size(): number;
}

/** The C library asks for files only to report a broken invariant. */
const noSystem = new Proxy({}, { get: () => brokenInvariant });

function brokenInvariant(): never {
  throw new Error("a broken invariant in WebAssembly");
}

/** One instance of a module, with a memory of its own. `Calls` are the functions that it exports. */
export class Wasm<Calls> {
  private constructor(readonly calls: Calls & Runtime) {}

  static async load<Calls>(bytes: Uint8Array<ArrayBuffer>): Promise<Wasm<Calls>> {
    const { instance } = await WebAssembly.instantiate(bytes, { wasi_snapshot_preview1: noSystem });
    const calls = instance.exports as unknown as Calls & Runtime;
    calls._initialize();
    return new Wasm(calls);
  }

  /** Sets the input of the next call. */
  give(bytes: Uint8Array): Calls {
    const start = this.calls.resize_input(bytes.length);
    new Uint8Array(this.calls.memory.buffer).set(bytes, start);
    return this.calls;
  }

  /** A copy of the last call's output. */
  take(): Uint8Array<ArrayBuffer> {
    const { calls } = this;
    return new Uint8Array(calls.memory.buffer, calls.output_start(), calls.output_size()).slice();
  }
}
