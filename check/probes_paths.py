"""Probes of paths: lopsided ones, ones that break for a moment, ones through strict routers, and ones whose address changes."""
import contextlib
import json
import mmap
import os
import select
import signal
import struct
import subprocess
import time
from pathlib import Path

import wire
from meeting import MAP_BYTES, RULES, WIDTH
from probes_meeting import film, ivf_frames
from room import given, need, probe, soon
from wire import DEADLINE, MS


def wide_area(r):
    """Sends all datagrams through wan.cpp. Returns its table: the delays, and then the losses."""
    with open("wan.map", "w+b") as file:
        file.truncate(MAP_BYTES)
        table = memoryview(mmap.mmap(file.fileno(), 0)).cast("i")
    r.filter("wan", RULES)
    r.others.append(subprocess.Popen([r.build("wan.cpp"), "carry", "wan.map", "wan.json", str(wire.clock())], stdout=subprocess.PIPE))
    given(r.others[-1].stdout.readline() == b"ready\n", "no forwarder")
    return table


def allowances(r, source, viewers, seconds):
    """The source films. Returns, for each viewer, how long after its handing in each frame that came might still be played."""
    with contextlib.ExitStack() as stack:
        camera, links = stack.enter_context(r.link(source)), {stack.enter_context(r.link(name)): name for name in viewers}
        camera.ask(wire.SET_CAMERA, wire.TARGET, struct.pack("<?II", True, 100, 400))
        for link in links:
            link.ask(wire.WATCH, wire.WELCOME, b"\1")
        found = {name: [] for name in viewers}
        for _ in range(30 * seconds):
            camera.send(wire.PUBLISH, struct.pack("<B?BBHqqq", 0, True, 0, 0, 0, 0, now := wire.clock(), now) + b"x" * 500)
            camera.expect(wire.PUBLISHED, wire.REFUSED)
            time.sleep(1 / 30)
            for link in select.select(list(links), [], [], 0)[0]:
                link.read()
                for fields in (fields for kind, fields in link.notices() if kind == wire.FRAME):
                    play_by, handed_at = struct.unpack_from("<qq", fields, 61)
                    found[links[link]].append(play_by - handed_at)
        return found


def over_lopsided_paths(r, *flags, wrong_clocks):
    """The way from a to b takes 90 ms, and to c 160 ms. Each way back takes 10 ms. Wrong clocks are as a time daemon would set them there."""
    table = wide_area(r)
    for viewer, (name, there) in enumerate((("b", 90 * MS), ("c", 160 * MS)), 1):
        table[viewer], table[viewer * WIDTH] = there, 10 * MS
        if wrong_clocks:
            r.machine(name, ahead_us=(10 * MS - there) // 2)
    table[WIDTH + 2], table[2 * WIDTH + 1] = 80 * MS, 10 * MS
    r.gather("bc", *flags)
    found = allowances(r, "a", "bc", 15)
    late = {name: f"{sum(time > DEADLINE for time in times)} of {len(times)}, by up to {(max(times) - DEADLINE) // MS} ms"
            for name, times in found.items() if times and max(times) > DEADLINE}
    need(not late, f"frames may be played after their deadline: {late}")
    given(found["b"], "no frame came")


@probe
def lopsided(r):
    over_lopsided_paths(r, wrong_clocks=False)


@probe
def lopsided_proved(r):
    over_lopsided_paths(r, "--prove-deadline", wrong_clocks=True)


@probe
def lopsided_blind(r):
    """docs/promises.md shows that no design can hold this and play far frames too. The brief's promise has no such exception."""
    over_lopsided_paths(r, wrong_clocks=True)


@probe
def references(r):
    """The path breaks for 0.3 s now and then. In this film every frame but a key frame refers to the one before it."""
    film(12)
    r.gather("b")
    with open("in.ivf") as source, open("out.ivf", "w") as sink:
        watcher, sender = r.spawn("b", "watch", "a", "--ivf", stdout=sink), r.spawn("a", "publish", "--ivf", stdin=source)
    for _ in range(4):
        time.sleep(2.2)
        mend = r.lose(100)
        time.sleep(0.3)
        mend()
    given(sender.wait(30) == 0, "publish")
    watcher.send_signal(signal.SIGINT)
    watcher.wait(10)
    sent, got = list(ivf_frames("in.ivf")), list(ivf_frames("out.ivf"))
    follows = set(zip(sent, sent[1:]))
    after_gaps = [pair[1] for pair in zip([None, *got], got) if pair not in follows]
    need(not any(frame[0] & 1 for frame in after_gaps), "`watch` gives a frame whose reference is missing")
    given(len(after_gaps) > 1, "no frame was lost")


@probe
def dns_door(r):
    """The host comes back at another address, and its name follows it."""
    hosts = Path("hosts")
    hosts.write_text("198.18.0.1 call.example.org\n")
    given(subprocess.run(["mount", "--bind", hosts, "/etc/hosts"]).returncode == 0, "mount")
    r.afterwards.callback(subprocess.run, ["umount", "/etc/hosts"])
    r.gather("", "--door", "call.example.org:7400")
    r.stop("a", how=signal.SIGINT)
    r.start("b", "join", r.invitation)
    time.sleep(2)
    hosts.write_text("198.18.0.99 call.example.org\n")
    r.spawn("a", "host", "--listen", "198.18.0.99:7400", "--advertise", "198.18.0.99:7400", "--no-page", "--no-port-mapping")
    given(soon(lambda: r.run("a", "status")[0] == 0), "no restart")
    r.start("c", "join", r.invitation)
    joined = lambda name: json.loads(r.run(name, "status", "--json")[1])["joined"] and r.view(name)["title"] == "call"
    need(soon(lambda: joined("c"), 20), "the link does not lead to the new address")
    need(soon(lambda: joined("b"), 90), "one who was already knocking never finds the new address")


def behind_a_strict_router(r, name):
    """Gives the node a home of its own, whose router draws a new port for each peer: a symmetric NAT."""
    def namespace():
        r.others.append(subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 600"], stdout=subprocess.PIPE))
        r.others[-1].stdout.readline()
        return r.others[-1].pid

    n, router, home = ord(name) - 96, namespace(), namespace()
    forward = "echo 1 >/proc/sys/net/ipv4/ip_forward"
    nat = "add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; }; add rule ip nat out oif wan masquerade fully-random"
    for pid, script in (
            (os.getpid(), f"{forward}; ip link add to-{name} up type veth peer wan netns {router}; ip addr add 198.19.{n}.1/24 dev to-{name}"),
            (router, f"{forward}; ip addr add 198.19.{n}.2/24 dev wan; ip link set wan up; ip route add default via 198.19.{n}.1; "
                     f"ip link add lan up type veth peer eth0 netns {home}; ip addr add 192.168.{n}.1/24 dev lan; nft '{nat}'"),
            (home, f"ip link set lo up; ip addr add 192.168.{n}.2/24 dev eth0; ip link set eth0 up; ip route add default via 192.168.{n}.1")):
        given(subprocess.run(["nsenter", "-n", "-t", str(pid), "sh", "-ec", script]).returncode == 0, "the router")
    r.afterwards.callback(subprocess.run, ["ip", "link", "delete", f"to-{name}"], stderr=subprocess.DEVNULL)
    r.homes[name] = ["nsenter", "-n", "-t", str(home)]


@probe
def strict_routers(r):
    """Two members can be reached, and two are behind symmetric NATs. Those two must see each other, also after a crash."""
    for name in "cd":
        behind_a_strict_router(r, name)
    r.gather("bcd")
    reach = lambda: [json.loads(r.run(name, "status", "--json")[1])["reach"] for name in "cd"]
    for when in ("at first", "after a crash"):
        need(soon(lambda: allowances(r, "c", "d", 3)["d"], 20), f"{when}, no frame passes between two members behind strict routers")
        need(soon(lambda: reach() == ["symmetric"] * 2, 20), f"{when}, they take their routers for {reach()}")
        r.spawn("d", "chat", when)
        need(soon(lambda: when in r.chat("c")), f"{when}, their chat does not arrive")
        r.stop("c")
        r.start("c", "join")
        need(r.stands("c", "admitted"), "a member behind a strict router cannot come back")


@probe
def strict_receipts(r):
    """Two of four have no direct path between them. A message must still be called sent, once the three others have saved it."""
    for name in "cd":
        behind_a_strict_router(r, name)
    r.gather("bcd")
    r.spawn("d", "chat", "far and wide")
    given(soon(lambda: all(b"far and wide" in log.read_bytes() for log in Path().glob("?/store/meeting-*.history"))), "it is not saved everywhere")
    states = lambda: [json.loads(line)["state"] for line in r.run("d", "chat", "--json")[1].splitlines()]
    need(soon(lambda: states() == ["sent"], 30), f"30 s after all had saved the message, its state is {states()}")


@probe
def netcheck(r):
    behind_a_strict_router(r, "a")
    said = r.spawn("a", "netcheck", stdout=subprocess.PIPE).communicate(timeout=60)[0].decode()
    need("Nobody outside your own network can reach" in said, f"behind a router that opens no port, it says {said!r}")
