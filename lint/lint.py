"""Lints the files that version 0.2.0 did not have: see lint/README.md. Run it from the project's root."""

import argparse
import os
import re
import subprocess
import sys
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from new_files import language_of, new_files, record_moves

LINT = Path(__file__).resolve().parent
BUILD = Path("build-lint")
PAGE = Path("web/src")
# Clang alone warns of these: one inside libstdc++ 12's std::stable_sort, and one in templates that capture `this`.
UNWANTED_WARNINGS = ["--extra-arg=-Wno-deprecated-declarations", "--extra-arg=-Wno-unused-lambda-capture"]
CLANG_TIDY = ["clang-tidy-19", "-p", str(BUILD), "--quiet", *UNWANTED_WARNINGS]

Command = list[str]


def command(words: str, files: Sequence[Path]) -> list[Command]:
    return [[*words.split(), *map(str, files)]] if files else []


def cpp_commands(files: list[Path]) -> list[Command]:
    """A header is checked with the source of its name if there is one, since parsing takes most of the time."""
    # Windows' own headers are not here, and WebAssembly's do not compile for this machine.
    portable = [file for file in files if not {"windows", "isa-l"} & set(file.parts)]
    units = [file for file in portable if file.suffix == ".cpp" or file.with_suffix(".cpp") not in portable]
    if units:
        configure = ["cmake", "-S", ".", "-B", str(BUILD), "-G", "Ninja", "-DTIDEMESH_UNITY=OFF"]
        subprocess.run([*configure, "--log-level=WARNING"], stdout=subprocess.DEVNULL, check=True)
    commands = command("clang-format --dry-run --Werror", files)
    for unit in units:
        header = unit.with_suffix(".h")
        shown = f"/{re.escape(str(header))}$" if header in files else "^$"
        commands.append([*CLANG_TIDY, f"--header-filter={shown}", str(unit)])
    return commands


def is_test(file: Path) -> bool:
    return file.stem.endswith("_test") or file.stem.startswith("test_")


def python_commands(files: list[Path]) -> list[Command]:
    commands = [["node", str(LINT / "ruff.js"), *map(str, files)]] if files else []
    # Each folder is a program of its own, and two may have a module of the same name.
    # They run at once, and mypy can crash on a cache that another is writing.
    for file in files:
        if not is_test(file):
            cache = f"--cache-dir=build-lint/mypy/{file}"
            commands.append(["mypy", "--config-file", str(LINT / "mypy.ini"), cache, str(file)])
    return commands


def script_commands(files: list[Path]) -> list[Command]:
    eslint = [str(LINT / "node_modules/.bin/eslint"), "--config", str(LINT / "eslint.config.js"), "--max-warnings=0"]
    return [[*eslint, *map(str, files)]] if files else []


def cycle_commands(files: list[Path]) -> list[Command]:
    """Imports of types count too. The whole page is read, since a cycle may close in an older file."""
    madge = [str(LINT / "node_modules/.bin/madge"), "--circular", "--no-spinner", "--extensions", "ts", str(PAGE)]
    return [madge] if any(file.is_relative_to(PAGE) for file in files) else []


def commands_for(files: list[Path]) -> list[Command]:
    def written_in(language: str) -> list[Path]:
        return [file for file in files if language_of(file) == language]

    return [
        *script_commands(written_in("script")),
        *cycle_commands(files),
        *cpp_commands(written_in("c++")),
        *python_commands(written_in("python")),
        *command("shellcheck --external-sources --source-path=SCRIPTDIR", written_in("shell")),
    ]


def passes(words: Command) -> bool:
    done = subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    if done.returncode != 0:
        findings = re.sub(r"(?m)^\d+ (warning|error).* generated\.\n", "", done.stdout)
        print(f"==> {Path(words[0]).name}\n{findings}", flush=True)
    return done.returncode == 0


def main() -> int:
    parser = argparse.ArgumentParser(prog="./dev lint", description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, metavar="PATH", help="only the new files among or under these")
    parser.add_argument("--list", action="store_true", help="only name the files")
    parser.add_argument("--record-moves", action="store_true", help="tell the list of older files of their new names")
    options = parser.parse_args()
    if missing := [str(path) for path in options.paths if not path.exists()]:
        parser.error(f"there is no {', '.join(missing)}; paths begin at the project's root")
    if options.record_moves:
        record_moves()
        return 0
    wanted = [path.resolve() for path in options.paths or [Path()]]
    files = [file for file in new_files() if any(file.resolve().is_relative_to(path) for path in wanted)]
    if options.list:
        print(*files, sep="\n")
        return 0
    with ThreadPoolExecutor(int(os.environ.get("JOBS") or len(os.sched_getaffinity(0)))) as pool:
        failures = list(pool.map(passes, commands_for(files))).count(False)
    print(f"Linted {len(files)} new files: {f'{failures} checks failed' if failures else 'no findings'}.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
