#!/usr/bin/env python3
"""Measures the processor time that a crowd of callers costs `tidemesh phone` and its node.

Needs Debian's sip-tester, espeak-ng and ffmpeg, and kamailio unless ./dev has unpacked it.
It runs in a network of its own.
"""

import argparse
import os
import socket
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROVIDER = HERE.parents[1] / "web/test/harness/provider.cfg"
KEYS = "123456789*0#"
SETTLE_S = 20  # until the last prompt is over
SECONDS = 20
HELLO, WATCH, FRAME, MISSED = 1, 5, 4, 5  # see docs/api.md


def make_sound(folder: Path, pin: str, talks: bool) -> None:
    """Writes the PIN's tones as A-law, and then unbroken speech or silence."""
    tones = "+".join(
        f"between(t,{1 + 0.3 * place},{1.15 + 0.3 * place})*0.2*"
        f"(sin(2*PI*{(697, 770, 852, 941)[KEYS.index(key) // 3]}*t)"
        f"+sin(2*PI*{(1209, 1336, 1477)[KEYS.index(key) % 3]}*t))"
        for place, key in enumerate(pin)
    )
    words = "the northern road is open again and two lorries of water will leave before noon"
    subprocess.run(["espeak-ng", "-w", folder / "words.wav", words], check=True)
    graph = (
        f"aevalsrc='{tones}':s=8000:d=5[pin];"
        f"[0]aresample=8000,volume={0.5 if talks else 0}[rest];[pin][rest]concat=v=0:a=1"
    )
    command = ["ffmpeg", "-v", "error", "-stream_loop", "60", "-i", "words.wav", "-filter_complex", graph]
    subprocess.run([*command, "sound.al"], cwd=folder, check=True)


def processor_seconds(pid: int) -> float:
    return sum(int(task.read_text().split()[0]) for task in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9


def listen(api_socket: Path) -> tuple[int, int]:
    """Returns how many frames of speech a client of that node plays, and how many it misses."""
    played = missed = 0
    with socket.socket(socket.AF_UNIX) as node, node.makefile("rb") as notices, suppress(TimeoutError):
        node.settimeout(SECONDS)
        node.connect(str(api_socket))
        node.sendall(struct.pack("<IBHIB?", 3, HELLO, 1, 2, WATCH, False))
        until = time.monotonic() + SECONDS
        while time.monotonic() < until:
            notice = notices.read(int.from_bytes(notices.read(4), "little"))
            played += notice[0] == FRAME
            if notice[0] == MISSED:
                first, last = struct.unpack("<II", notice[-8:])
                missed += last - first + 1
    return played, missed


def wait_until(what: str, is_so: Callable[[], object]) -> None:
    give_up_at = time.monotonic() + 60
    while not is_so():
        if time.monotonic() > give_up_at:
            sys.exit(f"gave up waiting until {what}")
        time.sleep(0.2)


def kamailio(unpacked: Path) -> list[str | Path]:
    for libraries in unpacked.glob("usr/lib/*/kamailio"):
        return ["env", f"LD_LIBRARY_PATH={libraries}", unpacked / "usr/sbin/kamailio", "-L", libraries / "modules"]
    return ["/usr/sbin/kamailio"]


def measure(program: Path, callers: int, talkers: int, scratch: Path, running: ExitStack) -> None:
    def start(name: str, *command: str | Path) -> int:
        (scratch / name).mkdir(exist_ok=True, mode=0o700)
        log = running.enter_context((scratch / f"{name}.log").open("w"))
        child = subprocess.Popen(command, cwd=scratch / name, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        running.enter_context(child)
        running.callback(child.terminate)
        return child.pid

    def ask(node: str, *command: str) -> str:
        flags = ["--state", str(scratch / node)]
        return subprocess.run([program, *command, *flags], capture_output=True, text=True, check=False).stdout

    def has_said(name: str, words: str, times: int = 1) -> None:
        wait_until(f"{name} says '{words}'", lambda: (scratch / f"{name}.log").read_text().count(words) >= times)

    local = ["--state", ".", "--listen", "127.0.0.1:0", "--no-port-mapping", "--no-page", "--cap-kbps", "20000"]
    start("provider", *kamailio(program.parent / "tools/kamailio"), "-DD", "-f", PROVIDER, "-Y", scratch)
    node = start("node", program, "host", *local)
    wait_until("the node is up", lambda: ask("node", "invite"))
    start("listener", program, "join", ask("node", "invite").strip(), *local)
    bridge = start("bridge", program, "phone", "100@127.0.0.1", "--transport", "udp", "--state", scratch / "node")
    has_said("bridge", "taking the calls")
    for port, name, count in ((6000, "talkers", talkers), (8000, "others", callers - talkers)):
        if count == 0:
            continue
        (scratch / name).mkdir()
        make_sound(scratch / name, "".join(ask("node", "pin").split()), name == "talkers")
        flags = f"-s 100 -i 127.0.0.1 -m {count} -l {count} -mp {port} -nostdin"
        start(name, "sipp", "-sf", HERE / "caller.xml", *flags.split(), "127.0.0.1")
    has_said("bridge", "has keyed in the PIN", callers)
    time.sleep(SETTLE_S)

    def read() -> list[float]:
        return [time.monotonic(), processor_seconds(bridge), processor_seconds(node)]

    before = read()
    played, missed = listen(scratch / "listener/api.sock")
    took, in_bridge, in_node = (now - then for now, then in zip(read(), before, strict=True))
    listed = ask("listener", "attendance").count("Tel. ")
    print(
        f"{listed} callers in the attendance, {talkers} talking: the bridge takes {in_bridge / took:.3f} "
        f"of a core and its node {in_node / took:.3f}. Another member played {played / took:.0f} frames "
        f"a second, and missed {missed:.0f} in all."
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="such as build/tidemesh")
    parser.add_argument("--callers", type=int, default=50)
    parser.add_argument("--talkers", type=int, default=50, help="how many of them never stop talking")
    options = parser.parse_args()
    if "IN_OWN_NETWORK" not in os.environ:
        os.environ.update(IN_OWN_NETWORK="1", TIDEMESH_SIP_PASSWORD="correct horse")
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as running:
        talkers = min(options.talkers, options.callers)
        measure(options.program.resolve(), options.callers, talkers, Path(scratch), running)


if __name__ == "__main__":
    main()
