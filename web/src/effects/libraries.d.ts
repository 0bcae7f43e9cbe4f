// What effects/effects.cmake gives the bundler, and as much of it as the page uses.

declare module "effect-ids" {
  const ids: Record<"quiet.js" | "quiet.wasm" | "blur.js" | "blur.wasm" | "blur.model", string>;
  export default ids;
}

declare module "litert-runtime" {
  const makeRuntime: unknown;
  export default makeRuntime;
}

declare module "litert" {
  export class Tensor {
    constructor(data: Float32Array, shape: number[]);
    toTypedArray(): Float32Array;
    delete(): void;
  }
  export interface CompiledModel {
    run(inputs: Tensor[]): Promise<Tensor[]>;
  }
  export function loadLiteRt(path: string): Promise<unknown>;
  export function loadAndCompile(model: Uint8Array, options: { accelerator: "wasm" }): Promise<CompiledModel>;
}
