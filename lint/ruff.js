// ruff.js FILE...: Ruff's WebAssembly build, which its makers publish on npm, has no command line of its own.
import { readFileSync } from "node:fs";
import process from "node:process";
import ruff from "@astral-sh/ruff-wasm-nodejs";

const settings = {
  "line-length": 120,
  "target-version": "py311",
  lint: {
    // Mistakes, likely bugs and outdated forms. Ruff's rules of taste are left out.
    select: ["E", "F", "W", "B", "PLE", "PLW", "UP", "RUF006", "RUF100"],
    // The checkers name lambdas, call them in the loop that makes them, read exit codes themselves, rebind a
    // loop's variable, and zip lists of unequal length.
    ignore: ["E731", "B023", "PLW1510", "PLW2901", "B905"],
  },
};

const workspace = new ruff.Workspace(settings, ruff.PositionEncoding.Utf32);
for (const file of process.argv.slice(2)) {
  for (const { code, message, start_location: at } of workspace.check(readFileSync(file, "utf8"))) {
    process.stdout.write(`${file}:${at.row}:${at.column}: ${code} ${message}\n`);
    process.exitCode = 1;
  }
}
