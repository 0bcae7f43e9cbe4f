"""Power cuts for a state folder whose node runs with machine.cpp, which keeps what was really synced in FOLDER.disk/."""
import shutil
from pathlib import Path


def settle(name):
    """Takes all that is in the folder now to be on the disk."""
    disk, listing = Path(f"{name}.disk"), ""
    shutil.rmtree(disk, ignore_errors=True)
    disk.mkdir()
    (disk / "top").write_text("store" if Path(name, "store").exists() else "")
    for file in Path(name).glob("store/*"):
        inode = file.stat().st_ino
        (disk / f"pin-{inode}").hardlink_to(file)
        (disk / f"data-{inode}").write_bytes(file.read_bytes())
        listing += f"{inode} {file.name}\n"
    (disk / "names").write_text(listing)


def lose_unsynced(name):
    """The node must be dead. Each file is replaced whole, since a client may be reading it."""
    folder, disk = Path(name, "store"), Path(f"{name}.disk")
    read = lambda part: (disk / part).read_bytes() if (disk / part).exists() else b""
    kept = {file: read(f"data-{inode}") for inode, file in (line.split(" ", 1) for line in read("names").decode().splitlines())}
    for file in folder.glob("*"):
        if file.name not in kept:
            file.unlink()
    for file, data in kept.items():
        (draft := disk / "restored").touch(0o600)
        draft.write_bytes(data)
        draft.replace(folder / file)
    if not read("top"):
        shutil.rmtree(folder, ignore_errors=True)
    settle(name)
