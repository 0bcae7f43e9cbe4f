"""Probes of thin lines. They wait for a rate or a state to be reached, and do not say how soon."""
import contextlib
import json
import select
import struct
import subprocess
import threading
import time

import wire
from probes_paths import behind_a_strict_router
from room import given, need, probe, soon


def take_part(r, name, films=True, speaks=False):
    """Until the probe ends, the node films at its target, with a thumbnail, and watches everybody. Returns the count of what it played, by track."""
    link, over, played = r.link(name), threading.Event(), [0, 0, 0]
    link.send(wire.WATCH_TILES, b"\1")
    link.send(wire.SET_THUMBNAIL, struct.pack("<I", 50))
    link.send(wire.SET_CAMERA, struct.pack("<?II", films, 100, 400))
    link.send(wire.SET_MICROPHONE, bytes([speaks]))

    def run():
        target, due = 0, time.monotonic()
        with link, contextlib.suppress(OSError):
            while not over.is_set():
                if time.monotonic() >= due:
                    due = max(due + 0.04, time.monotonic() - 0.2)
                    for track, size in ((wire.VIDEO, 5 * target), (wire.THUMBNAIL, 250 * bool(target)), (wire.SPEECH, 160 * speaks)):
                        if size:
                            link.send(wire.PUBLISH, struct.pack("<B?BBHqq", track, True, 0, 0, 0, 0, wire.clock()) + bytes(size))
                link.flush()
                if select.select([link], [], [], max(0, due - time.monotonic()))[0]:
                    link.read()
                for kind, fields in link.notices():
                    if kind == wire.TARGET:
                        target = int.from_bytes(fields, "little")
                    elif kind == wire.FRAME:
                        played[wire.track_of(wire.split_stream(fields, 32)[0])] += 1

    threading.Thread(target=run, daemon=True).start()
    r.afterwards.callback(over.set)
    return played


def status(r, name):
    with r.link(name) as link:
        return json.loads(link.ask(wire.GET_STATUS, wire.STATUS))


@probe
def thin_uplink(r):
    """A camera with 1.2 Mbit/s is watched by five."""
    r.gather("bcdef")
    with r.link("b") as link:
        link.send(wire.SET_CAP, struct.pack("<?I", True, 1200))
        link.ask(wire.GET_STATUS, wire.STATUS)
    take_part(r, "b")
    viewers = [take_part(r, name, films=False) for name in "acdef"]
    time.sleep(10)
    given(all(played[wire.VIDEO] for played in viewers), "they do not watch")
    need(soon(lambda: status(r, "b")["target_kbps"] == 400, 30), f"its target stays at {status(r, 'b')['target_kbps']} kbit/s")


@probe
def thin_downlink(r):
    """Four cameras send 400 kbit/s each to one whose downlink carries 700, with 200 ms of buffer. One of them speaks."""
    behind_a_strict_router(r, "e")
    r.gather("bcde")
    for name in "abcd":
        take_part(r, name, speaks=name == "a")
    played = take_part(r, "e", films=False)
    given(soon(lambda: played[wire.SPEECH] > 50 and played[wire.VIDEO] > 200), "nothing is played")
    given(subprocess.run("tc qdisc add dev to-e root tbf rate 700kbit burst 3200 latency 200ms", shell=True).returncode == 0, "tc")

    def goes_on():
        before = played.copy()
        time.sleep(4)
        return played[wire.SPEECH] - before[wire.SPEECH] >= 98 and sum(played) - played[wire.SPEECH] > sum(before) - before[wire.SPEECH]

    time.sleep(5)
    need(soon(goes_on, 40), "speech, or every picture, does not come back")
    need(status(r, "e")["line"]["down_kbps"], "the node does not say that its downlink is short")
