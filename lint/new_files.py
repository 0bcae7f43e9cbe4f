"""Which files are new, and in what language. It needs no git history: lint/older-files.txt names the rest."""

import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

OLDER_FILES = Path("lint/older-files.txt")
OLDER_COMMIT = "5079439d"
LANGUAGES = {".cpp": "c++", ".h": "c++", ".py": "python", ".ts": "script", ".js": "script", ".sh": "shell"}


def language_of(file: Path) -> str | None:
    if file.suffix:
        return LANGUAGES.get(file.suffix)
    with file.open("rb") as content:
        interpreter = re.match(rb"#!.*\b(?:(python)3?|(?:ba)?sh)\b", content.readline(200))
    return None if not interpreter else "python" if interpreter[1] else "shell"


def is_generated(folder: Path) -> bool:
    at_top = folder.parent == Path()
    hidden = folder.name.startswith(".") and folder.name != ".ci"
    return hidden or folder.name == "node_modules" or (at_top and re.fullmatch("build(-.*)?", folder.name) is not None)


def source_files() -> Iterator[Path]:
    for folder, subfolders, names in os.walk("."):
        subfolders[:] = [name for name in subfolders if not is_generated(Path(folder, name))]
        files = (Path(folder, name) for name in names)
        yield from (file for file in files if file.is_file() and language_of(file))


def new_files() -> list[Path]:
    """An older file that has moved to another folder under its own name is still older."""
    older = {Path(line) for line in OLDER_FILES.read_text().splitlines() if not line.startswith("#")}
    moved_names = {file.name for file in older if not file.exists()}
    return sorted(file for file in source_files() if file not in older and file.name not in moved_names)


def record_moves() -> None:
    """Gives the older files the paths to which git has seen them move, and strikes out those that are gone."""
    diff = ["git", "diff", "--name-status", "--find-renames", "-l0", "--diff-filter=R", OLDER_COMMIT]
    renames = [line.split("\t") for line in subprocess.check_output(diff, text=True).splitlines()]
    heading, *listed = OLDER_FILES.read_text().splitlines()
    paths = {*listed, *(to for _, _, to in renames if language_of(Path(to)))}
    OLDER_FILES.write_text("\n".join([heading, *sorted(path for path in paths if Path(path).exists())]) + "\n")
